package io.foreflow.agent.scheduler.inventory;

import java.util.BitSet;

/**
 * Where in a shuffle reducers are being launched. Frameworks launch them in the order of their partitions, so there is
 * one front. A few gaps behind it are tasks on this host, which read the files themselves and which no log has placed.
 *
 * <p>But Spark keeps some tasks for a host that has much of their input, and launches those in an order of their own. If
 * they are few they run ahead of the front, as strays. If they are many the front skips them, and they come late.
 */
public final class Launches {
    /** The front has reached a partition if this part of those just before it has started. */
    private static final double REACHED_SHARE = 0.3;
    /** More gaps than this cannot all be tasks on this host. */
    private static final double SKIPPED_SHARE = 0.4;
    /** So many tasks make a sample. */
    private static final int SAMPLE_TASKS = 32;
    /** So many late or stray tasks are no accident. */
    private static final int PATTERN_TASKS = 3;

    /** A place in the shuffle now, at the last {@link #age}, and at the one before. */
    private static final class Mark {
        int now;
        int young;
        int old;

        void age() {
            old = young;
            young = now;
        }
    }

    public final long begunNanos;

    /** The partitions that tasks on this host read from the files themselves. */
    public final BitSet readHere = new BitSet();

    private final BitSet seen;
    private final BitSet sentEarlier;
    private final int earlierPartitions;
    private final Mark front = new Mark();
    /** Just behind the last late task. */
    private final Mark lateFront = new Mark();

    private int taskPartitions = 1;
    private int tasks;
    private int partitions;
    private int lateTasks;
    private int strayTasks;
    /** How many partitions had not started when the old front passed them. */
    private int gaps;

    /** @param sentEarlier the partitions whose reducers ran before this agent came. They count as launched. */
    public Launches(BitSet seen, BitSet sentEarlier, long begunNanos) {
        this.seen = seen;
        this.sentEarlier = sentEarlier;
        earlierPartitions = sentEarlier.cardinality();
        this.begunNanos = begunNanos;
    }

    /** Returns whether this is the first reducer that is more than a stray. */
    public boolean started(int first, int end) {
        taskPartitions = Math.max(taskPartitions, end - first);
        tasks++;
        partitions += end - first;
        boolean wasUnderWay = areUnderWay();
        if (first < front.old) {
            lateTasks++;
            lateFront.now = first;
        } else if (isCrowdedBefore(first)) {
            front.now = Math.max(front.now, end);
        } else if (!haveReached(first)) {
            strayTasks++;
        }
        return areUnderWay() && !wasUnderWay;
    }

    /** Call it about once a second. */
    public void age() {
        // An agent that started late has seen nothing of the beginning.
        int from = Math.min(front.young, Math.max(front.old, seen.nextSetBit(0)));
        gaps += front.young - from - launchedIn(from, front.young);
        front.age();
        lateFront.age();
    }

    public boolean areUnderWay() {
        return front.now > 0;
    }

    /** How many tasks have started besides the first, which alone says nothing of any others. */
    public int furtherTasks() {
        return Math.max(0, tasks + earlierPartitions / taskPartitions - 1);
    }

    /** About how many partitions those read. */
    public int furtherPartitions() {
        return Math.max(0, partitions + earlierPartitions - taskPartitions);
    }

    public int front() {
        return front.now;
    }

    public int oldFront() {
        return front.old;
    }

    /** Whether a reducer here is more than a stray. */
    public boolean haveReached(int partition) {
        // A stage's first tasks show themselves in any order.
        return partition <= SAMPLE_TASKS / 2 * taskPartitions || isCrowdedBefore(partition);
    }

    private boolean isCrowdedBefore(int partition) {
        int from = Math.max(0, partition - SAMPLE_TASKS * taskPartitions);
        return launchedIn(from, partition) >= REACHED_SHARE * (partition - from);
    }

    private int launchedIn(int first, int end) {
        BitSet launched = seen.get(first, end);
        launched.or(sentEarlier.get(first, end));
        return launched.cardinality();
    }

    /** Whether enough tasks have started this near before a stray to expect more just after it. */
    public boolean areDense(int partition, int reachPartitions) {
        return seen.get(Math.max(0, partition - reachPartitions), partition).cardinality()
                >= (PATTERN_TASKS - 1) * taskPartitions;
    }

    /** Whether strays are running ahead of the front. */
    public boolean haveStrays() {
        return strayTasks >= PATTERN_TASKS && !haveReached(seen.length() - 1);
    }

    /** Whether the gaps alone show that the front skips reducers. */
    private boolean skipMany() {
        return gaps > SKIPPED_SHARE * Math.max(front.old, SAMPLE_TASKS * taskPartitions);
    }

    public boolean skipSome() {
        return lateTasks >= PATTERN_TASKS || skipMany();
    }

    /** Whether the reducer of a partition that lies just before a started one may be running too. */
    public boolean mayBeRunning(int partition) {
        return seen.get(partition)
                || (partition >= front.old
                        && partition < Math.max(front.now, SAMPLE_TASKS * taskPartitions)
                        && !skipMany());
    }

    /** Whether its reducer is thought to run here, and has had time to read the files. */
    public boolean isPresumedRead(int partition) {
        return partition < (skipSome() ? Math.min(lateFront.old, lateFront.now) : front.old) && !seen.get(partition);
    }

    public boolean isSkipped(int partition) {
        return partition < front.young && !seen.get(partition);
    }
}
