package io.foreflow.planner;

import io.foreflow.core.model.Steering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Ranks shuffles smallest first, and lifts the reducers that would otherwise end the night late. */
final class Ordering {
    static final double LIFT = Double.parseDouble(System.getProperty("lift", "0.4"));

    private static final int SHUFFLE_RANKS = 1 << 24;
    private static final int LIFTED_CLASS = 1;
    private static final int FIRST_SHUFFLE_CLASS = 2;

    private List<ShuffleState> ranked = List.of();

    /** For a shuffle whose transfers come before the next round. */
    void rankNewcomer(ShuffleState shuffle) {
        shuffle.ranked = true;
        shuffle.rank = rankOf(shuffle);
        shuffle.priority = FIRST_SHUFFLE_CLASS;
        for (ShuffleState other : ranked) {
            if (other.rank < shuffle.rank) {
                shuffle.priority = other.priority;
            }
        }
    }

    void rank(List<ShuffleState> shuffles, Backlog backlog) {
        ranked = new ArrayList<>(shuffles);
        for (ShuffleState shuffle : ranked) {
            shuffle.ranked = true;
            shuffle.rank = rankOf(shuffle);
        }
        ranked.sort(Comparator.comparingInt(shuffle -> shuffle.rank));
        int running = (int)
                ranked.stream().filter(shuffle -> !shuffle.reducers.isEmpty()).count();
        int ahead = 0;
        int classes = Steering.CLASSES - FIRST_SHUFFLE_CLASS;
        ranked.forEach(backlog::add);
        for (ShuffleState shuffle : ranked) {
            shuffle.priority =
                    FIRST_SHUFFLE_CLASS + Math.min(classes - 1, ahead * classes / Math.max(classes, running));
            ahead += shuffle.reducers.isEmpty() ? 0 : 1;
            for (ReducerState reducer : shuffle.reducers.values()) {
                double seconds = backlog.seconds(reducer);
                reducer.lifted = seconds > LIFT * backlog.longestSeconds();
                reducer.ownRank = (1023 - magnitude(reducer.remainingBytes)) << 12 | (reducer.index & 0xfff);
                reducer.ownPriority = LIFTED_CLASS;
            }
        }
    }

    private static int rankOf(ShuffleState shuffle) {
        return SHUFFLE_RANKS + (magnitude(shuffle.remainingBytes) << 12 | (shuffle.serial & 0xfff));
    }

    /** Steps of 9%, so that ranks change seldom. */
    private static int magnitude(long bytes) {
        return (int) (8 * Math.log1p((double) bytes) / Math.log(2));
    }
}
