package io.foreflow.agent.scheduler;

import java.util.BitSet;

/**
 * What the gaps among a shuffle's started reducers mean. Frameworks launch reducers in the order of their partitions.
 * A few gaps are tasks on this host, which read the files themselves and which no log has placed. Many gaps are tasks
 * that Spark has skipped because they prefer a busy host, and will come back for.
 */
final class Launches {
    /** Launches have reached a partition if this part of those just before it has started. */
    private static final double REACHED_SHARE = 0.3;
    /** A larger part than this cannot all be tasks on this host. */
    private static final double SKIPPED_SHARE = 0.4;
    /** So many tasks make a sample. */
    private static final int SAMPLE_TASKS = 16;

    final long begunNanos;

    private final BitSet seen;
    private int taskPartitions = 1;
    private boolean underWay;
    /** How far launches had come at the last {@link #age}, and at the one before. */
    private int youngFront;

    private int oldFront;
    /** How many partitions had not started when the old front passed them. */
    private int gaps;

    Launches(BitSet seen, long begunNanos) {
        this.seen = seen;
        this.begunNanos = begunNanos;
    }

    /** Returns whether this is the first reducer that is more than a stray one. */
    boolean started(int first, int end) {
        taskPartitions = Math.max(taskPartitions, end - first);
        boolean isFirst = !underWay && haveReached(first);
        underWay |= isFirst;
        return isFirst;
    }

    boolean areUnderWay() {
        return underWay;
    }

    /** Whether a reducer here is more than a stray one. */
    boolean haveReached(int partition) {
        int from = partition - SAMPLE_TASKS * taskPartitions;
        return from <= 0 || seen.get(from, partition).cardinality() >= REACHED_SHARE * (partition - from);
    }

    /** Call it about once a second. */
    void age() {
        gaps += youngFront - oldFront - seen.get(oldFront, youngFront).cardinality();
        oldFront = youngFront;
        for (int end = seen.length(); end > youngFront; end = seen.previousSetBit(end - 2) + 1) {
            youngFront = haveReached(end - 1) ? end : youngFront;
        }
    }

    int oldFront() {
        return oldFront;
    }

    /** Whether Spark is launching reducers out of order. */
    boolean areOutOfOrder() {
        return gaps > SKIPPED_SHARE * Math.max(oldFront, 3 * SAMPLE_TASKS * taskPartitions);
    }

    /** Whether the reducer of a partition that lies just before a started one may be running too. */
    boolean mayBeRunning(int partition) {
        return seen.get(partition) || (partition >= oldFront && !areOutOfOrder());
    }

    /** Whether its reducer is thought to run here, and has had time to read the files. */
    boolean isPresumedRead(int partition) {
        return partition < oldFront && !seen.get(partition) && !areOutOfOrder();
    }

    boolean isSkipped(int partition) {
        return partition < youngFront && !seen.get(partition) && areOutOfOrder();
    }
}
