package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.JobRun;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Keeps the {@link Routine} in step with the earlier nights. The last one serves while the next is learnt. Safe from any thread. */
final class Learner {
    /** So many runs are learnt in well under a second. */
    private static final int QUICK_RUNS = 20_000;

    /** Runs of the last night go on ending for hours, and change little. Learning those rests for this many times its length. */
    private static final int REST_FACTOR = 100;

    /** What a routine rests on, but for the content of the runs. */
    private record Basis(long night, int earlierRuns, List<JobRule> rules, long graphFingerprint) {}

    private record Learnt(Routine routine, Basis basis, PackedRuns runs, long atMillis, long tookMillis) {}

    private final RunLog log;
    private final Supplier<TaskGraph> graph;
    private final Nights nights;
    private final Supplier<List<JobRule>> rules;
    private final LongSupplier wallMillis;
    private volatile Learnt learnt;
    private volatile Basis lastSeen;

    Learner(
            RunLog log,
            Supplier<TaskGraph> graph,
            Nights nights,
            Supplier<List<JobRule>> rules,
            LongSupplier wallMillis) {
        this.log = log;
        this.graph = graph;
        this.nights = nights;
        this.rules = rules;
        this.wallMillis = wallMillis;
        lastSeen = new Basis(0, 0, List.of(), 0);
        learnt = new Learnt(routineOf(PackedRuns.EMPTY, lastSeen), lastSeen, PackedRuns.EMPTY, 0, 0);
    }

    /** It never waits. */
    Routine routine() {
        return learnt.routine;
    }

    boolean isQuick() {
        return basisOf(log.runs()).earlierRuns < QUICK_RUNS;
    }

    /** Whether a night has ended, runs have come or gone, or rules or the tasks' order have changed, and that is not learnt yet. */
    boolean isFarBehind() {
        return !basisOf(log.runs()).equals(learnt.basis);
    }

    /** Call it every few seconds. It waits while earlier nights are still being stored. */
    void learnIfWorthwhile() {
        Basis basis = basisOf(log.runs());
        boolean isSteady = basis.equals(lastSeen);
        lastSeen = basis;
        Learnt last = learnt;
        if (isSteady
                && (!basis.equals(last.basis)
                        || Math.abs(wallMillis.getAsLong() - last.atMillis) >= REST_FACTOR * last.tookMillis)) {
            learn();
        }
    }

    /** Does nothing if nothing has changed. */
    synchronized void learn() {
        long beganMillis = wallMillis.getAsLong();
        PackedRuns runs = log.runs();
        Basis basis = basisOf(runs);
        Learnt last = learnt;
        if (basis.equals(last.basis)
                && runs.missingFrom(last.runs, Long.MIN_VALUE, nights.firstMillisOf(basis.night))
                        .findAny()
                        .isEmpty()) {
            learnt = new Learnt(last.routine, basis, runs, last.atMillis, last.tookMillis);
            return;
        }
        Routine routine = routineOf(runs, basis);
        long nowMillis = wallMillis.getAsLong();
        learnt = new Learnt(routine, basis, runs, nowMillis, nowMillis - beganMillis);
    }

    private Basis basisOf(PackedRuns runs) {
        long night = nights.numberAt(wallMillis.getAsLong());
        return new Basis(
                night,
                runs.countBefore(nights.firstMillisOf(night)),
                rules.get().stream()
                        .filter(rule ->
                                rule.batch().isPresent() || !rule.after().isEmpty())
                        .toList(),
                graph.get().fingerprintBefore(nights.firstMillisOf(night)));
    }

    private Routine routineOf(PackedRuns runs, Basis basis) {
        List<JobRun> earlier = Retention.reachingRecent(runs.subList(0, basis.earlierRuns), nights, basis.night);
        LongLived longLived = new LongLived(earlier, basis.night, basis.rules, nights);
        Routine routine = new Routine(
                Retention.recent(earlier, nights, basis.night), longLived, basis.rules, nights, graph.get());
        routine.trim();
        return routine;
    }
}
