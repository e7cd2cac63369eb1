package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.DiskMeter.Regime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reads have one disk. It keeps as few streams flowing as will keep the disk busy, so that the
 * most urgent get it, and opens more only for a more urgent read or while the network holds the others back. Behind a
 * long block the less urgent streams yield, at a trickle, and take over the moment that it ends or is held back.
 */
final class DiskGate {
    /** Carries out the gate's decisions. */
    interface Valve {
        /** The read's effective priority, or whether it yields, may have changed. */
        void adjust(Read read);

        /** The stream that serves a waiter whose turn has come. Any but itself has had it {@linkplain #passOver passed over}. */
        Read streamFor(Read read, long nowNanos);

        void open(Read read);
    }

    /** Well inside frameworks' timeouts, with time left for the streams in the way to finish. */
    private static final long WAIT_MAX_NANOS = 46_000_000_000L;

    /**
     * Hadoop fails a fetch after 180 s without a byte, so even a collapsed disk is better then. Spark needs a whole
     * chunk, which a collapsed disk delivers later still, so its fetches keep their turn.
     */
    static final long HOLD_MAX_NANOS = 160_000_000_000L;

    /** A trickle does not count with Spark, so a read stops yielding with half of those 120 s left. */
    private static final long YIELD_MAX_NANOS = 60_000_000_000L;

    /** A braked read is held this long, unless so much waits at its disk that holding it would risk the limit above. */
    private static final long BRAKE_MAX_NANOS = 32_000_000_000L;

    private static final long BRAKE_QUEUE_MAX_NANOS = 10_000_000_000L;

    /** Stopping and starting a stream takes a moment, which only a long block repays. */
    private static final double WORTH_YIELDING_NANOS = 500_000_000;

    /**
     * A whole tier that is shut out falls overdue at once, and then shuts out the others for as long as its queue. So it
     * gets one turn in this many, from when it has less than twice the queue's time left.
     */
    private static final int LOWER_TIER_TURNS = 3;

    private static final long OVERDUE_RANK = -1;

    /** In order of arrival. */
    final List<Read> waiting = new ArrayList<>();
    /** Most urgent first, as of the last decision. */
    final List<Read> running = new ArrayList<>();

    final DiskProfile profile;
    private final DiskMeter meter;
    private final Valve valve;
    private final boolean firstCome;
    /** A limit that was told is never exceeded. */
    private final boolean mayOverfill;

    private long turns;

    long waitingBytes;
    long holdMaxNanos;
    /** This disk's part of the host's link, if every disk's queue were to drain together. */
    double linkBytesPerSecond = Double.POSITIVE_INFINITY;
    /** Something has happened since the last decision. */
    boolean dirty;

    DiskGate(Optional<Integer> toldLimit, double nicBytesPerSecond, boolean firstCome, Valve valve) {
        this.profile = new DiskProfile(toldLimit, nicBytesPerSecond);
        this.meter = new DiskMeter(profile);
        this.firstCome = firstCome;
        this.mayOverfill = toldLimit.isEmpty();
        this.valve = valve;
    }

    void enqueue(Read read, long nowNanos) {
        read.stage = Read.Stage.WAITING;
        read.readyNanos = nowNanos;
        read.activeNanos = nowNanos;
        waiting.add(read);
        waitingBytes += read.sizeBytes;
    }

    void run(Read read, long nowNanos) {
        if (read.stage == Read.Stage.WAITING) {
            stopWaiting(read);
        } else {
            read.readyNanos = nowNanos;
            read.activeNanos = nowNanos;
        }
        read.stage = Read.Stage.RUNNING;
        read.markNanos = nowNanos;
        read.markRemainingBytes = read.remainingBytes;
        running.add(read);
    }

    /** Returns whether there is something to decide. */
    boolean progressed(Read read, long bytes, long nowNanos) {
        if (bytes > 0) {
            read.remainingBytes -= bytes;
            read.activeNanos = nowNanos;
            if (read.stage == Read.Stage.RUNNING) {
                meter.progressed(bytes, nowNanos);
            }
        }
        return profile.isCurious(running.size()) && meter.isRipe();
    }

    void heldBack(Read read, boolean held) {
        read.held = held;
        if (held) {
            meter.streamHeldBack();
        }
    }

    void remove(Read read) {
        if (read.stage == Read.Stage.WAITING) {
            stopWaiting(read);
        } else if (running.remove(read)) {
            meter.readEnded();
        }
    }

    /** Takes out a waiter that will not need a stream of its own. */
    void passOver(Read read, long nowNanos) {
        noteHold(read, nowNanos);
        stopWaiting(read);
    }

    void noteHold(Read read, long nowNanos) {
        if (!read.isStaging()) {
            holdMaxNanos = Math.max(holdMaxNanos, nowNanos - read.activeNanos);
        }
    }

    private void stopWaiting(Read read) {
        waiting.remove(read);
        waitingBytes -= read.sizeBytes;
    }

    boolean isIdle() {
        return running.isEmpty() && waiting.isEmpty();
    }

    void decide(long nowNanos) {
        dirty = false;
        meter.account(nowNanos);
        if (mayOverfill) {
            letGoBeforeTimeouts(nowNanos);
        }
        Read next = next(nowNanos);
        while (next != null && admits(next)) {
            open(next, nowNanos);
            next = next(nowNanos);
        }
        if (next != null && mayOverfill && profile.isRoomy()) {
            admitUrgentBeyondLimit(nowNanos);
            next = next(nowNanos);
        }
        Read blocked = next != null && room(next) <= 0 ? next : null;
        if (!firstCome) {
            pace(blocked, nowNanos);
        }
        meter.enter(regime(), running.size(), next != null, nowNanos);
    }

    private void letGoBeforeTimeouts(long nowNanos) {
        for (int i = 0; i < waiting.size() && nowNanos - waiting.get(i).activeNanos >= HOLD_MAX_NANOS; ) {
            Read read = waiting.get(i);
            if (read.output.file.isKeptAliveByTrickle()) {
                read.overdue = true;
                open(read, nowNanos);
            } else {
                i++;
            }
        }
    }

    /**
     * Streams that the network starves fill the gate and teach it nothing. On a disk that has shown no limit they do not
     * keep out more urgent reads, which the network will carry, and which therefore test the disk as well.
     */
    private void admitUrgentBeyondLimit(long nowNanos) {
        int limit = profile.limit(true);
        while (!waiting.isEmpty() && running.size() < 2 * limit) {
            Read best = Collections.min(waiting, Comparator.comparingLong(read -> read.rank));
            if (running.stream().filter(read -> read.rank <= best.rank).count() >= limit) {
                return;
            }
            open(best, nowNanos);
        }
    }

    private void open(Read read, long nowNanos) {
        noteHold(read, nowNanos);
        turns++;
        Read stream = valve.streamFor(read, nowNanos);
        run(stream, nowNanos);
        valve.open(stream);
    }

    /** The most urgent waiter, or the oldest if otherwise one that came earlier could not start in time. */
    private @Nullable Read next(long nowNanos) {
        if (waiting.isEmpty()) {
            return null;
        }
        Read oldest = waiting.get(0);
        if (firstCome || oldest.overdue) {
            return oldest;
        }
        boolean mayBrake = queuedNanos() < BRAKE_QUEUE_MAX_NANOS;
        Read best = null;
        double waitNanos = 0;
        double bestOvertakenNanos = 0;
        long bytesAhead = 0;
        for (int i = 0; i < waiting.size(); i++) {
            Read read = waiting.get(i);
            long ageNanos = nowNanos - read.activeNanos;
            if ((best == null || read.rank < best.rank) && !(mayBrake && read.braked && ageNanos < BRAKE_MAX_NANOS)) {
                best = read;
                bestOvertakenNanos = i == 0 ? 0 : waitNanos + nanosFor(read.sizeBytes);
            }
            waitNanos = Math.max(waitNanos, (double) ageNanos + nanosFor(bytesAhead));
            bytesAhead += read.sizeBytes;
        }
        oldest.overdue = bestOvertakenNanos > WAIT_MAX_NANOS || (best == oldest && waitNanos > WAIT_MAX_NANOS);
        boolean lowerTiersTurn = best != null
                && oldest.tier() > best.tier()
                && turns % LOWER_TIER_TURNS == 0
                && (double) (nowNanos - oldest.activeNanos) + 2 * queuedNanos() > WAIT_MAX_NANOS;
        return oldest.overdue || lowerTiersTurn ? oldest : best;
    }

    /** The time that the waiters need. */
    double queuedNanos() {
        return nanosFor(waitingBytes);
    }

    private double nanosFor(long bytes) {
        double rate = profile.bytesPerSecond();
        return (double) bytes * 1e9 / (rate > 0 ? Math.min(rate, linkBytesPerSecond) : linkBytesPerSecond);
    }

    private int room(Read next) {
        boolean busy = false;
        for (int i = 0; next.large && i < running.size(); i++) {
            busy |= !running.get(i).held;
        }
        return (busy ? profile.busyLimit() : profile.limit(next.large)) - running.size();
    }

    private boolean admits(Read next) {
        int room = room(next);
        if (room <= 0) {
            return false;
        }
        if (firstCome || !next.large || profile.isRoomy()) {
            return true;
        }
        int flowing = 0;
        int asUrgent = 0;
        for (int i = 0; i < running.size(); i++) {
            Read read = running.get(i);
            if (!read.held) {
                flowing++;
                asUrgent += rankOf(read) <= rankOf(next) ? 1 : 0;
            }
        }
        // A mere standby leaves the last place free for something more urgent.
        return asUrgent < profile.width()
                || (flowing < profile.flowingTarget() && (room > 1 || running.size() < 2 || !profile.isWidthKnown()));
    }

    private void pace(@Nullable Read blocked, long nowNanos) {
        for (int i = 0; i < running.size(); i++) {
            Read read = running.get(i);
            read.effectiveRank = rankOf(read);
            read.effectivePriority = priorityOf(read, nowNanos);
        }
        if (blocked != null) {
            makeWayFor(blocked, nowNanos);
        }
        sortRunning();
        int flowing = 0;
        for (int i = 0; i < running.size(); i++) {
            Read read = running.get(i);
            read.yielding = read.capBytesPerSecond > 0
                    && nowNanos - read.readyNanos < YIELD_MAX_NANOS
                    && flowing >= profile.width()
                    && profile.isWidthKnown();
            flowing += !read.held && isWorthYieldingTo(read) ? 1 : 0;
            valve.adjust(read);
        }
    }

    private boolean isWorthYieldingTo(Read read) {
        double rate = profile.bytesPerSecond();
        return rate > 0 && (double) read.sizeBytes * 1e9 >= WORTH_YIELDING_NANOS * rate && !profile.isRoomy();
    }

    /** Lends a waiter's urgency to the stream in its way that is nearest its end. Starved streams would lock the disk. */
    private void makeWayFor(Read blocked, long nowNanos) {
        Read nearest = null;
        for (int i = 0; i < running.size(); i++) {
            Read read = running.get(i);
            if (read.effectiveRank > rankOf(blocked)
                    && (nearest == null || read.remainingBytes < nearest.remainingBytes)) {
                nearest = read;
            }
        }
        if (nearest != null) {
            nearest.effectiveRank = rankOf(blocked);
            nearest.effectivePriority = Math.min(nearest.effectivePriority, priorityOf(blocked, nowNanos));
        }
    }

    /** Stable, so that of equals the one that is flowing keeps the disk. */
    private void sortRunning() {
        for (int i = 1; i < running.size(); i++) {
            Read read = running.get(i);
            int at = i;
            for (; at > 0 && running.get(at - 1).effectiveRank > read.effectiveRank; at--) {
                running.set(at, running.get(at - 1));
            }
            running.set(at, read);
        }
    }

    private Regime regime() {
        boolean saturated = false;
        for (int i = 0; i < running.size(); i++) {
            Read read = running.get(i);
            if (read.isStaging()) {
                return Regime.STAGING;
            } else if (!read.large) {
                return Regime.SMALL_READS;
            }
            saturated |= !read.held && !read.yielding;
        }
        return saturated ? Regime.SATURATED : Regime.SLACK;
    }

    private static long rankOf(Read read) {
        return read.overdue ? OVERDUE_RANK : read.rank;
    }

    /** Whatever has gone without payload for too long rises to the top class. */
    static int priorityOf(Read read, long nowNanos) {
        read.silent = nowNanos - read.activeNanos > WAIT_MAX_NANOS;
        return read.overdue || read.silent ? 0 : read.priority;
    }
}
