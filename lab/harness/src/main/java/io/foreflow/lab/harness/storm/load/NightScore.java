package io.foreflow.lab.harness.storm.load;

import io.foreflow.lab.harness.storm.outcome.Waits;
import io.foreflow.lab.harness.storm.workload.Night;
import java.util.Arrays;

/** How long each reducer has waited for the holders on one thread. It also has that thread's clock of the night. */
final class NightScore {
    enum Milestone {
        HEARD,
        PLACED,
        ACKNOWLEDGED
    }

    final Night night;

    private final int[] holders = new int[Night.SHUFFLES];
    private final Waits.Recorder[] recorders = new Waits.Recorder[Milestone.values().length];
    private long originNanos = System.nanoTime();

    NightScore(Night night) {
        this.night = night;
        Arrays.setAll(recorders, milestone -> new Waits.Recorder());
    }

    void startClock(long atNanos) {
        originNanos = atNanos;
    }

    long nightNanos(long nowNanos) {
        return nowNanos - originNanos;
    }

    void addHolder(int shuffle) {
        holders[shuffle]++;
    }

    /** Once for each holder, reducer and milestone. */
    void reached(Milestone milestone, int reducer, long nowNanos) {
        recorder(milestone).arrived(reducer, ageNanos(reducer, nowNanos));
    }

    boolean isHeardByAll(int reducer) {
        return recorder(Milestone.HEARD).arrivals(reducer) == holdersOf(Milestone.HEARD, reducer);
    }

    Waits finish(Milestone milestone, int reducers, long nowNanos) {
        return recorder(milestone)
                .finish(reducers, reducer -> holdersOf(milestone, reducer), reducer -> ageNanos(reducer, nowNanos));
    }

    private int holdersOf(Milestone milestone, int reducer) {
        int shuffle = night.start(reducer).shuffle();
        return milestone == Milestone.ACKNOWLEDGED && !Night.hasLargeBlocks(shuffle) ? 0 : holders[shuffle];
    }

    long ageNanos(int reducer, long nowNanos) {
        return nightNanos(nowNanos) - night.start(reducer).dueNanos();
    }

    private Waits.Recorder recorder(Milestone milestone) {
        return recorders[milestone.ordinal()];
    }
}
