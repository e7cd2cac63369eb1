package io.foreflow.controller.jobs;

import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.SavedLog;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.RunLogChange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the runs of one saved log. That can take minutes, and the next leader may not have the file. So a replica that is deposed
 * meanwhile offers it the rest.
 */
final class Restorer {
    private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);

    private static final long LOOK_MILLIS = 100;
    private static final int LOOKS_PER_OFFER = 10;

    /** A leader of 0.4.0 takes no offer. */
    private static final int LOOKS_MAX = 600;

    /** Of the longest patterns, so many fit an entry of the replicated log. */
    private static final int LIFTED_PER_CHANGE = 200;

    private final Foresight foresight;
    private final JobWatch.Leader leader;
    private final Followers.Store store;

    Restorer(Foresight foresight, JobWatch.Leader leader, Followers.Store store) {
        this.foresight = foresight;
        this.leader = leader;
        this.store = store;
    }

    /** Lifts those of the orders that keep any of the saved runs out. Blocks. */
    void lift(List<Forgetting> orders, SavedLog saved, String source) {
        Set<String> patterns = orders.isEmpty() ? Set.of() : saved.patternsKeptOutBy(orders);
        boolean isLifted = store.commitAll(() -> Optional.of(RunLogChange.newBuilder()
                        .addAllLiftedPatterns(patterns.stream()
                                .filter(foresight::hasForgotten)
                                .limit(LIFTED_PER_CHANGE)
                                .toList())
                        .build())
                .filter(change -> change.getLiftedPatternsCount() > 0));
        if (isLifted) {
            patterns.forEach(pattern ->
                    LOG.info("Lifted the order to forget '{}', since {} was added and has its runs", pattern, source));
        }
    }

    /** Blocks, and returns whether all is stored. {@code deposed} runs whenever it finds that this replica does not lead. */
    boolean restore(SavedLog saved, String source, Runnable deposed) {
        Supplier<Optional<RunLogChange>> news = foresight.newsInSaved(saved);
        Optional<RunLogChange> offered = Optional.empty();
        for (int looks = 0; !(leader.leads() && store.commitAll(news)); looks++) {
            deposed.run();
            Optional<RunLogChange> next = news.get();
            if (next.isEmpty()) {
                break;
            }
            looks = next.equals(offered) ? looks : 0;
            offered = next;
            if (looks % LOOKS_PER_OFFER == 0) {
                leader.offer(next.get());
            }
            if (looks == LOOKS_MAX || !rest()) {
                LOG.warn("Only part of {} is stored. Have it in the leader's jobs.sources to store the rest", source);
                return false;
            }
        }
        if (!saved.runs().isEmpty()) {
            tellOf(saved, source);
        }
        return true;
    }

    private void tellOf(SavedLog saved, String source) {
        Set<String> patterns = saved.patternsKeptOutBy(foresight.runs().rest().getForgettingsList());
        if (patterns.isEmpty()) {
            LOG.info("The runs of {} are stored", source);
        } else {
            LOG.warn(
                    "The runs of {} are stored, except those that {} order(s) to forget cover, such as '{}'."
                            + " To undo those, take it out of the leader's jobs.sources and add it again, with no restart",
                    source,
                    patterns.size(),
                    patterns.iterator().next());
        }
    }

    private static boolean rest() {
        try {
            TimeUnit.MILLISECONDS.sleep(LOOK_MILLIS);
            return true;
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
