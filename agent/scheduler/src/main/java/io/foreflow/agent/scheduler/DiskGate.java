package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.SchedulerSettings.Alone;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one disk takes another stream, and which fetch is next. It keeps as few streams flowing as will keep the
 * disk busy, so that the most urgent get it, and opens more only for a more urgent fetch or while the network holds the
 * others back. Behind a long block the less urgent streams yield, at a trickle, and take over the moment that it ends
 * or is held back.
 */
final class DiskGate {
    /** Carries out the gate's decisions. */
    interface Valve {
        /**
         * The disk can take another stream, and this fetch is next if one is due. Returns whether anything has changed:
         * that a stream was {@linkplain DiskGate#run begun}, or the fetch {@linkplain DiskGate#withdraw withdrawn}.
         */
        boolean use(int disk, @Nullable Read waiter, long nowNanos);

        /** The fetch's effective priority, or whether it yields, may have changed. */
        void adjust(Read read);
    }

    /** A brake holds nothing while so much waits at the disk that the fetch could become overdue. */
    private static final long BRAKE_QUEUE_MAX_NANOS = 10_000_000_000L;

    /** Stopping and starting a stream takes a moment, which only a long block repays. */
    private static final double WORTH_YIELDING_NANOS = 500_000_000;

    /**
     * A whole tier that is shut out falls overdue at once, and then shuts out the others for as long as its queue. So it
     * gets one turn in this many, from when it has less than twice the queue's time left.
     */
    private static final int LOWER_TIER_TURNS = 3;

    /** A stream crawls if it sends less than this many of the smallest large fetches, or 4 MB by default. */
    private static final int CRAWL_FETCHES_PER_SECOND = 4;

    private static final long OVERDUE_RANK = -1;
    private static final Comparator<DiskStream> BY_EFFECTIVE_RANK =
            (one, other) -> Long.compare(one.effectiveRank, other.effectiveRank);

    /** In order of arrival. */
    final List<Read> waiting = new ArrayList<>();
    /** Most urgent first, as of the last decision. */
    private final List<DiskStream> running = new ArrayList<>();

    final DiskProfile profile;
    private final int disk;
    private final DiskMeter meter;
    private final Stalls stalls;
    private final Valve valve;
    private final boolean firstCome;
    /** A limit that was told is never exceeded. */
    private final boolean mayOverfill;

    /** The kernel takes loads one after the other, so together they are one stream. */
    private final boolean queuesLoads;

    private long turns;
    long waitingBytes;
    /** This disk's part of the host's link, if every disk's queue were to drain together. */
    private double linkBytesPerSecond = Double.POSITIVE_INFINITY;

    private long activeNanos;
    /** Something has happened since the last decision. */
    boolean undecided;
    /** A load has failed since the last tick, and so would the next. */
    boolean loadFailed;

    DiskGate(int disk, SchedulerSettings settings, double nicBytesPerSecond, boolean queuesLoads, Valve valve) {
        this.queuesLoads = queuesLoads;
        this.disk = disk;
        this.profile = new DiskProfile(
                settings.streamsPerDisk(),
                nicBytesPerSecond,
                settings.largeFetch().bytes());
        this.meter = new DiskMeter(profile);
        this.firstCome = settings.alone() == Alone.PLAIN;
        this.mayOverfill = settings.streamsPerDisk().isEmpty();
        this.stalls = new Stalls(
                firstCome ? 1 : CRAWL_FETCHES_PER_SECOND * settings.largeFetch().bytes());
        this.valve = valve;
    }

    void enqueue(Read read) {
        int at = waiting.size();
        while (at > 0 && waiting.get(at - 1).arrivedNanos - read.arrivedNanos > 0) {
            at--;
        }
        waiting.add(at, read);
        waitingBytes += read.sizeBytes;
    }

    void withdraw(Read read) {
        waiting.remove(read);
        waitingBytes -= read.sizeBytes;
    }

    void run(DiskStream stream, long nowNanos) {
        turns++;
        activeNanos = nowNanos;
        running.add(stream);
        if (stream instanceof Read read) {
            Stalls.mark(read, nowNanos);
        }
    }

    /** Returns whether there is something to decide. */
    boolean progressed(Read read, long bytes, long nowNanos) {
        if (bytes <= 0) {
            return false;
        }
        activeNanos = nowNanos;
        boolean resumed = stalls.progressed(read, nowNanos);
        if (resumed) {
            running.add(read);
        }
        return meter.progressed(bytes, nowNanos) || resumed;
    }

    void heldBack(Read read, boolean heldBack, long nowNanos) {
        read.heldBack = heldBack;
        if (heldBack) {
            meter.streamHeldBack(nowNanos);
        }
    }

    /** @param wasRead whether the disk gave all of its bytes */
    void ended(DiskStream stream, boolean wasRead, long nowNanos) {
        activeNanos = nowNanos;
        if (running.remove(stream)) {
            meter.ended(stream, wasRead, measuredStreams(), nowNanos);
        } else if (stream instanceof Read read) {
            stalls.ended(read);
        }
    }

    void tick(double linkShareBytesPerSecond, long nowNanos) {
        linkBytesPerSecond = linkShareBytesPerSecond;
        loadFailed = false;
        stalls.takeFrom(running, waiting, profile.limit(), nowNanos);
    }

    /** Whether nothing has begun, moved or ended for a long time. */
    boolean isStuck(long nowNanos) {
        return nowNanos - activeNanos > Deadlines.OVERDUE_NANOS;
    }

    long loadingBytes() {
        long bytes = 0;
        for (int i = 0; i < running.size(); i++) {
            bytes += running.get(i) instanceof CacheRead load ? load.sizeBytes : 0;
        }
        return bytes;
    }

    /** Whether there is a place for a stream that no fetch waits for, and no fetch is using the disk. */
    boolean hasSpareTurn() {
        return !any(stream -> stream instanceof Read && !stream.heldBack) && running.size() < places(true);
    }

    void forEachRead(Consumer<Read> action) {
        for (DiskStream stream : running) {
            if (stream instanceof Read read) {
                action.accept(read);
            }
        }
        stalls.forEach(action);
        waiting.forEach(action);
    }

    int streams() {
        return running.size();
    }

    DiskStatus status(long remainingBytes) {
        return new DiskStatus(
                disk,
                running.size(),
                waiting.size(),
                profile.limit(),
                (long) profile.bytesPerSecond(),
                profile.seeks(),
                remainingBytes,
                meter.reads,
                meter.readBytes,
                meter.idleWithWorkNanos);
    }

    void decide(long nowNanos) {
        meter.account(loadingBytes(), any(stream -> stream instanceof Read), nowNanos);
        Read next = next(nowNanos);
        while ((next == null ? hasSpareTurn() : admits(next)) && valve.use(disk, next, nowNanos)) {
            next = next(nowNanos);
        }
        while (next != null && room(next) <= 0) {
            Read extra = stalls.takeExtraPlace(next, running, waiting);
            if (extra == null || !valve.use(disk, extra, nowNanos)) {
                break;
            }
            next = next(nowNanos);
        }
        if (next != null && mayOverfill && profile.isRoomy()) {
            admitUrgentBeyondLimit(nowNanos);
            next = next(nowNanos);
        }
        if (!firstCome) {
            pace(next != null && room(next) <= 0 ? next : null, nowNanos);
        }
        boolean saturated = any(stream -> !stream.heldBack && !(stream instanceof Read read && read.yielding));
        meter.enter(measuredStreams(), saturated, next != null, !waiting.isEmpty() && !isBusy());
        undecided = false;
    }

    /**
     * Streams that the network starves fill the gate and teach it nothing. On a disk that has shown no limit they do not
     * keep out more urgent reads, which the network will carry, and which therefore test the disk as well.
     */
    private void admitUrgentBeyondLimit(long nowNanos) {
        int limit = profile.limit();
        while (!waiting.isEmpty() && running.size() < 2 * limit) {
            Read best = Collections.min(waiting, Comparator.comparingLong(read -> read.rank));
            if (running.stream().filter(stream -> stream.rank <= best.rank).count() >= limit
                    || !valve.use(disk, best, nowNanos)) {
                return;
            }
        }
    }

    /** The most urgent waiter, or the oldest if otherwise one that came earlier could not start in time. */
    @Nullable
    Read next(long nowNanos) {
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
            long ageNanos = nowNanos - read.arrivedNanos;
            boolean braked = mayBrake && read.braked && ageNanos < Deadlines.BRAKE_NANOS;
            if ((best == null || isMoreUrgent(read, best)) && !braked) {
                best = read;
                bestOvertakenNanos = i == 0 ? 0 : waitNanos + nanosFor(read.sizeBytes);
            }
            waitNanos = Math.max(waitNanos, (double) ageNanos + nanosFor(bytesAhead));
            bytesAhead += read.sizeBytes;
        }
        oldest.overdue = (best == oldest ? waitNanos : bestOvertakenNanos) > Deadlines.OVERDUE_NANOS;
        boolean lowerTiersTurn = best != null
                && oldest.tier() > best.tier()
                && turns % LOWER_TIER_TURNS == 0
                && (double) (nowNanos - oldest.arrivedNanos) + 2 * queuedNanos() > Deadlines.OVERDUE_NANOS;
        return oldest.overdue || lowerTiersTurn ? oldest : best;
    }

    /** Of equals, earlier reducers go first. They end sooner, and free their slots and what is held for them. */
    private static boolean isMoreUrgent(Read read, Read other) {
        return read.rank != other.rank ? read.rank < other.rank : read.firstPartition < other.firstPartition;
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
        return places(next.large) - running.size();
    }

    private int places(boolean forLargeRead) {
        return isBusy() ? profile.busyLimit(forLargeRead || any(stream -> stream.large)) : profile.limit();
    }

    private boolean admits(Read next) {
        int room = room(next);
        if (room <= 0) {
            return false;
        }
        if (firstCome || !next.large || !profile.seeks()) {
            return true;
        }
        int flowing = 0;
        int asUrgent = 0;
        for (int i = 0; i < running.size(); i++) {
            DiskStream stream = running.get(i);
            if (!stream.heldBack) {
                flowing++;
                asUrgent += rankOf(stream) <= rankOf(next) ? 1 : 0;
            }
        }
        // A mere standby leaves the last place free for something more urgent.
        return asUrgent < profile.width()
                || (flowing < profile.width() + 1 && (room > 1 || running.size() < 2 || !profile.isWidthKnown()));
    }

    private void pace(@Nullable Read blocked, long nowNanos) {
        for (int i = 0; i < running.size(); i++) {
            running.get(i).effectiveRank = rankOf(running.get(i));
            if (running.get(i) instanceof Read read) {
                read.effectivePriority = stalls.isSuspect(read) ? 0 : priorityOf(read, nowNanos);
            }
        }
        if (blocked != null) {
            makeWayFor(blocked, nowNanos);
        }
        // Stable, so that of equals the one that is flowing keeps the disk.
        running.sort(BY_EFFECTIVE_RANK);
        int flowing = 0;
        for (int i = 0; i < running.size(); i++) {
            DiskStream stream = running.get(i);
            if (stream instanceof Read read) {
                read.yielding = read.capBytesPerSecond > 0
                        && nowNanos - read.arrivedNanos < Deadlines.YIELD_NANOS
                        && flowing >= profile.width()
                        && profile.isWidthKnown();
                valve.adjust(read);
            }
            flowing += !stream.heldBack && isWorthYieldingTo(stream) ? 1 : 0;
        }
    }

    private boolean isWorthYieldingTo(DiskStream stream) {
        double rate = profile.bytesPerSecond();
        return rate > 0 && (double) stream.sizeBytes * 1e9 >= WORTH_YIELDING_NANOS * rate && !profile.isRoomy();
    }

    /** Lends a waiter's urgency to the fetch in its way that is nearest its end. Starved streams would lock the disk. */
    private void makeWayFor(Read blocked, long nowNanos) {
        Read nearest = null;
        for (int i = 0; i < running.size(); i++) {
            if (running.get(i) instanceof Read read
                    && read.effectiveRank > rankOf(blocked)
                    && (nearest == null || read.remainingBytes() < nearest.remainingBytes())) {
                nearest = read;
            }
        }
        if (nearest != null) {
            nearest.effectiveRank = rankOf(blocked);
            nearest.effectivePriority = Math.min(nearest.effectivePriority, priorityOf(blocked, nowNanos));
        }
    }

    private int measuredStreams() {
        int loads = 0;
        for (int i = 0; queuesLoads && i < running.size(); i++) {
            loads += running.get(i) instanceof CacheRead ? 1 : 0;
        }
        return running.size() - Math.max(0, loads - 1);
    }

    private boolean isBusy() {
        return any(stream -> !stream.heldBack);
    }

    private boolean any(Predicate<DiskStream> test) {
        for (int i = 0; i < running.size(); i++) {
            if (test.test(running.get(i))) {
                return true;
            }
        }
        return false;
    }

    private static long rankOf(DiskStream stream) {
        return stream instanceof Read read && read.overdue ? OVERDUE_RANK : stream.rank;
    }

    /** Whatever has gone without payload for too long rises to the top class, as does what is in its way. */
    static int priorityOf(Read read, long nowNanos) {
        read.silent = nowNanos - read.activeNanos > Deadlines.OVERDUE_NANOS
                || read.connection.holdsOverdue(nowNanos, nowNanos);
        return read.overdue || read.silent ? 0 : read.priority;
    }
}
