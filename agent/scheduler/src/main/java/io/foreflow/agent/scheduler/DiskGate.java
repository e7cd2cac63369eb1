package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.SchedulerSettings.Alone;
import io.foreflow.common.model.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one disk takes another stream. It keeps as few streams flowing as will keep the
 * disk busy, so that the most urgent get it, and opens more only for a more urgent fetch or while the network holds the
 * others back.
 */
final class DiskGate {
    /** Carries out the gate's decisions. */
    interface Valve {
        /**
         * The disk can take another stream, and this fetch is next if one is due. Returns whether anything has changed:
         * that a stream was {@linkplain DiskGate#run begun}, or the fetch {@linkplain DiskQueue#remove withdrawn}.
         */
        boolean use(int disk, @Nullable Read waiter, long nowNanos);

        /** The fetch's effective priority, or whether it yields, may have changed. */
        void adjust(Read read);
    }

    /** A stream crawls if it sends less than this many of the smallest large fetches, or 4 MB by default. */
    static final int CRAWL_FETCHES_PER_SECOND = 4;

    /** Even a disk with too many streams gives this part of its rate. */
    private static final double COLLAPSED_SHARE = 0.25;

    /** Where loads share the disk they hold nobody up, but one that nobody wants any more cannot be called back. */
    private static final long SHARED_LOAD_MAX_NANOS = 4_000_000_000L;

    /** For how long a fetch waits behind streams that are not using the disk. */
    private static final long UNUSED_NANOS = 2_000_000_000L;

    final DiskQueue queue;
    /** Most urgent first, as of the last decision. */
    private final List<DiskStream> running = new ArrayList<>();

    final DiskProfile profile;
    final KernelQueue kernel;
    final int disk;
    private final DiskMeter meter;
    private final Stalls stalls;
    private final Pacing pacing;
    private final Valve valve;
    private final boolean firstCome;
    /** A limit that was told is never exceeded. */
    private final boolean mayOverfill;

    /** The kernel takes loads one after the other, so together they are one stream. */
    private final boolean queuesLoads;

    /** Enough for one stream beside the slow readers, so that they cannot idle a disk that has learnt a low limit. */
    private int placesPastSlowReaders;

    /** Kept for requests that will come to this disk after other blocks. See {@link BundleAdmission}. */
    int reservedPlaces;

    private int loads;
    private long loadingBytes;
    private long activeNanos;

    /** When the disk last gave something. */
    private long gaveNanos;

    /** After this long in which nothing moves, one more stream is tried. It doubles, since the disk may be hung. */
    private long silenceNanos = UNUSED_NANOS;
    /** Something has happened since the last decision. */
    boolean undecided;
    /** A load has failed since the last tick, and so would the next. */
    boolean loadFailed;

    /** See {@link ShortRuns#judge}. */
    boolean isTight;

    private int overdueTicks;

    DiskGate(
            int disk,
            SchedulerSettings settings,
            double nicBytesPerSecond,
            HostScheduler.Actions actions,
            Valve valve) {
        this.queuesLoads = actions.queuesLoads();
        this.kernel = new KernelQueue(settings.largeFetch().bytes(), () -> actions.deviceBytes(disk));
        this.disk = disk;
        this.profile = new DiskProfile(
                settings.streamsPerDisk(),
                nicBytesPerSecond,
                settings.largeFetch().bytes());
        this.meter = new DiskMeter(profile);
        this.firstCome = settings.alone() == Alone.PLAIN;
        this.mayOverfill = settings.streamsPerDisk().isEmpty();
        this.stalls = new Stalls(
                firstCome ? 1 : CRAWL_FETCHES_PER_SECOND * settings.largeFetch().bytes(), !mayOverfill);
        this.valve = valve;
        this.queue = new DiskQueue(profile, settings.largeFetch().bytes(), firstCome);
        this.pacing = new Pacing(running, stalls, valve);
    }

    void run(DiskStream stream, long nowNanos) {
        queue.turns++;
        if (running.isEmpty()) {
            gaveNanos = nowNanos;
        } else if (isSilent(nowNanos)) {
            silenceNanos *= 2;
        }
        activeNanos = nowNanos;
        running.add(stream);
        if (stream instanceof Read read) {
            Stalls.mark(read, nowNanos);
        } else {
            loads++;
            loadingBytes += stream.sizeBytes;
            kernel.begun(nowNanos);
        }
    }

    /** Returns whether there is something to decide. */
    boolean progressed(Read read, long bytes, long nowNanos) {
        if (bytes <= 0) {
            return false;
        }
        gave(nowNanos);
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
        if (wasRead) {
            gave(nowNanos);
        }
        if (running.remove(stream)) {
            meter.ended(stream, wasRead, measuredStreams(), nowNanos);
        } else if (stream instanceof Read read) {
            stalls.ended(read);
        }
    }

    void loadEnded(CacheRead load, Load.Outcome outcome, long nowNanos) {
        loads--;
        loadingBytes -= load.sizeBytes;
        loadFailed |= outcome == Load.Outcome.FAILED;
        kernel.ended(load.sizeBytes, outcome, nowNanos);
        ended(load, outcome == Load.Outcome.FROM_DISK, nowNanos);
    }

    private void gave(long nowNanos) {
        activeNanos = nowNanos;
        gaveNanos = nowNanos;
        silenceNanos = UNUSED_NANOS;
    }

    void tick(double linkShareBytesPerSecond, long nowNanos) {
        queue.linkBytesPerSecond = linkShareBytesPerSecond;
        queue.flowingBytes = running.stream()
                .mapToLong(stream -> stream instanceof Read read && !read.heldBack ? read.remainingBytes() : 0)
                .sum();
        loadFailed = false;
        overdueTicks = Math.max(0, overdueTicks - 1);
        int slow = Stalls.heldBackBelow(COLLAPSED_SHARE * profile.bytesPerSecond(), running, nowNanos);
        placesPastSlowReaders = mayOverfill ? Math.min(slow + 1, DiskProfile.FIRST_LIMIT) : 0;
        stalls.takeFrom(running, queue, profile.limit(), nowNanos);
    }

    /** Whether nothing has begun, moved or ended for this long. */
    boolean hasStoodStill(long nanos, long nowNanos) {
        return nowNanos - activeNanos > nanos;
    }

    /** Whether an overdue fetch has waited here in the last second or two. More are likely to follow on its connection. */
    boolean wasOverdueLately() {
        return overdueTicks > 0;
    }

    long loadingBytes() {
        return loadingBytes;
    }

    int loads() {
        return loads;
    }

    boolean takesAnotherLoad() {
        return !queuesLoads || kernel.hasRoom(loads, loadingBytes);
    }

    long runBytes() {
        return queuesLoads ? kernel.runBytes() : Long.MAX_VALUE;
    }

    /** As much of a proposed range as may be read in one piece, which may be none. */
    @Nullable
    Block cut(@Nullable Block range) {
        if (range == null || queuesLoads) {
            return range == null ? null : kernel.cut(range);
        }
        return profile.nanosFor(range.sizeBytes(), 0) <= SHARED_LOAD_MAX_NANOS ? range : null;
    }

    /** Whether there is a place for a stream that no fetch waits for, and no fetch is using the disk. */
    boolean hasSpareTurn() {
        return !any(stream -> stream instanceof Read && !stream.heldBack) && takenPlaces() < places(true);
    }

    void forEachReleased(Consumer<Read> action) {
        for (DiskStream stream : running) {
            if (stream instanceof Read read) {
                action.accept(read);
            }
        }
        stalls.forEach(action);
    }

    int streams() {
        return running.size();
    }

    DiskStatus status(long remainingBytes) {
        return new DiskStatus(
                disk,
                running.size(),
                queue.reads.size(),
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
        Read next = queue.next(nowNanos);
        if (next != null && nowNanos - next.arrivedNanos > Deadlines.OVERDUE_NANOS) {
            overdueTicks = 2;
        }
        while ((next == null ? hasSpareTurn() : admits(next, nowNanos)) && valve.use(disk, next, nowNanos)) {
            next = queue.next(nowNanos);
        }
        while (next != null && room(next) <= 0 && reservedPlaces == 0) {
            Read extra = stalls.takeExtraPlace(next, running, queue);
            if (extra == null || !valve.use(disk, extra, nowNanos)) {
                break;
            }
            next = queue.next(nowNanos);
        }
        if (next != null && mayOverfill && profile.isRoomy()) {
            admitUrgentBeyondLimit(nowNanos);
            next = queue.next(nowNanos);
        }
        if (!firstCome) {
            pacing.update(next != null && room(next) <= 0 ? next : null, nowNanos);
        }
        boolean saturated = any(stream -> !stream.heldBack);
        meter.enter(measuredStreams(), saturated, next != null, !queue.reads.isEmpty() && !isBusy());
        undecided = false;
    }

    /**
     * Streams that the network starves fill the gate and teach it nothing. On a disk that has shown no limit they do not
     * keep out more urgent reads, which the network will carry, and which therefore test the disk as well.
     */
    private void admitUrgentBeyondLimit(long nowNanos) {
        int limit = profile.limit();
        for (Read best; running.size() < 2 * limit && (best = queue.mostUrgent()) != null; ) {
            long rank = best.rank;
            if (running.stream().filter(stream -> stream.rank <= rank).count() >= limit
                    || !valve.use(disk, best, nowNanos)) {
                return;
            }
        }
    }

    private int room(Read next) {
        // The request for which a place is kept may be reading another disk for minutes.
        boolean borrows = mayOverfill && running.isEmpty() && (next.keepsAlive || next.overdue);
        return borrows ? places(next.large) : places(next.large) - takenPlaces();
    }

    private int takenPlaces() {
        int taken = reservedPlaces;
        for (int i = 0; i < running.size(); i++) {
            taken += takesPlace(running.get(i)) ? 1 : 0;
        }
        return taken;
    }

    private boolean takesPlace(DiskStream stream) {
        return !standsStill(stream) && !(stream instanceof Read read && read.pastGate);
    }

    /** A fetch that stands still while the disk serves others waits for something else: its reader, or a hung disk. */
    private boolean standsStill(DiskStream stream) {
        return countsOnlyUse()
                && stream instanceof Read read
                && Math.min(gaveNanos - read.activeNanos, gaveNanos - read.releasedNanos) >= UNUSED_NANOS;
    }

    /** An emulated disk slows with every open stream, but one behind the page cache only with those that read. */
    private boolean countsOnlyUse() {
        return queuesLoads && mayOverfill;
    }

    private boolean isSilent(long nowNanos) {
        return countsOnlyUse() && nowNanos - activeNanos >= silenceNanos;
    }

    /** Whether the fetch has waited for long enough behind streams that all wait for their readers, or stand still. */
    private boolean waitsInVain(Read next, long nowNanos) {
        return countsOnlyUse()
                && nowNanos - next.arrivedNanos >= UNUSED_NANOS
                && loads == 0
                && (isSilent(nowNanos) || !any(stream -> takesPlace(stream) && !stream.heldBack));
    }

    private int places(boolean forLargeRead) {
        return isBusy()
                ? profile.busyLimit(forLargeRead || any(stream -> stream.large))
                : Math.max(profile.limit(), placesPastSlowReaders);
    }

    private boolean admits(Read next, long nowNanos) {
        if (waitsInVain(next, nowNanos)) {
            return true;
        }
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
            if (!stream.heldBack && takesPlace(stream)) {
                flowing++;
                asUrgent += Pacing.rankOf(stream) <= Pacing.rankOf(next) ? 1 : 0;
            }
        }
        // A mere standby leaves the last place free for something more urgent.
        return asUrgent < profile.width()
                || (flowing < profile.width() + 1 && (room > 1 || running.size() < 2 || !profile.isWidthKnown()));
    }

    private int measuredStreams() {
        int still = 0;
        for (int i = 0; queuesLoads && i < running.size(); i++) {
            still += standsStill(running.get(i)) ? 1 : 0;
        }
        return running.size() - still - (queuesLoads ? Math.max(0, loads - 1) : 0);
    }

    boolean isBusy() {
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
}
