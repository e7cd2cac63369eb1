package io.foreflow.agent.scheduler.dispatch;

import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.cache.BlockCache;
import io.foreflow.agent.scheduler.cache.Evictions;
import io.foreflow.agent.scheduler.gangs.Gangs;
import io.foreflow.agent.scheduler.gangs.Lap;
import io.foreflow.agent.scheduler.gangs.RunShapes;
import io.foreflow.agent.scheduler.inventory.Inventory;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import io.foreflow.agent.scheduler.order.Guide;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.requests.Request;
import io.foreflow.agent.scheduler.requests.Requests;
import io.foreflow.agent.scheduler.requests.Waiting;
import io.foreflow.common.model.Block;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a disk reads next. It keeps nothing: each decision follows from what waits, what memory is free, and what the
 * kernel has. docs/internals/scheduler.md states the rules.
 */
final class Turns {
    /** What has come of asking. */
    enum Result {
        BEGUN,
        /** Nothing can begin before one of this disk's own events. */
        RESTING,
        /** Something could if memory or a connection came free. */
        BLOCKED
    }

    /** How much is read with a request's own block. */
    private enum Reach {
        ASKED,
        SHORT,
        WHOLE
    }

    /** This part of the memory is left for requests that could be sent at once, and so free it again at once. */
    private static final double NEXT_SHARE = 0.05;

    /** Blocks of reducers that have not started may always have this part, since leaving them out costs seeks. */
    private static final double EARLY_SHARE = 0.4;

    /** And with all else they may fill this part. */
    private static final double GUESS_SHARE = 0.8;

    /** A disk that is ahead of the host's others leaves them up to this part for earlier gangs. */
    private static final double EARLIER_SHARE = 0.3;

    /** Blocks that may wait long for their readers are read only while less than this part is taken. */
    private static final double AMPLE_SHARE = 0.5;

    /** With memory for fewer seeks' worth of bytes, runs are too short to pay. */
    private static final int MEMORY_SEEKS_MIN = 4;

    /** A longer block is read while it is sent. */
    private static final int WHOLE_SEEKS_MAX = 16;

    /** A run that is this long still keeps a disk reading for most of its time. */
    private static final int LATE_RUN_SEEKS = 6;

    /** While a disk serves in order of arrival, more urgent requests that cost no more than so much get this part of its time. */
    private static final double PASS_SHARE = 0.2;

    private static final double PASS_SECONDS_MAX = 4;

    /** Serving longer blocks out of turn for quiet connections made the mean job up to 14% slower. */
    private static final int QUIET_SEEKS_MAX = 2;

    /** A search for a quiet connection that finds none is repeated after this. The time between may be made up for. */
    private static final long QUIET_LOOK_NANOS = 250_000_000;

    /** A job that the operator's rules put first may pass a request for this much longer. */
    private static final double TIER_SECONDS = 10;

    private static final double BESIDE_SECONDS = 5;

    /** A run is not given up sooner for a more urgent request, which bounds the time that is lost to seeks. */
    private static final long RUN_MIN_NANOS = 100_000_000;

    /** Long blocks that have begun take no turns, so no late one begins beside them while the kernel has this much. */
    private static final double KERNEL_SECONDS_MAX = 1;

    /** After so many loads in a row that needed no disk, no request waits for a gang. */
    private static final int CACHED_LOADS = 8;

    /** A shuffle skips the queue until it has cost this many seeks, and while the kernel has fewer reads. */
    private static final int FIRST_SEEKS = 8;

    private static final long LATE_RANK = -1;

    private final BlockCache cache;
    private final Inventory inventory;
    private final Guide guide;
    private final Evictions evictions;
    private final Requests requests;
    private final Gangs gangs;
    private final RunShapes shapes;
    private final Loads loads;
    private final Windows windows;
    private final SchedulerSettings settings;
    private final long seekBytes;

    /** A request that could have been sent has found no memory since this was last cleared. */
    boolean isMemoryWanted;

    Turns(
            SchedulerSettings settings,
            BlockCache cache,
            Inventory inventory,
            Guide guide,
            Evictions evictions,
            Requests requests,
            Gangs gangs,
            RunShapes shapes,
            Loads loads,
            Windows windows) {
        this.settings = settings;
        this.cache = cache;
        this.inventory = inventory;
        this.guide = guide;
        this.evictions = evictions;
        this.requests = requests;
        this.gangs = gangs;
        this.shapes = shapes;
        this.loads = loads;
        this.windows = windows;
        seekBytes = settings.largeFetch().bytes();
    }

    Result take(Disk disk, long nowNanos) {
        cache.budget.spend(1L + disk.queue.reads() + Math.min(ServerStreams.LOOKS_MAX, disk.streams.count()));
        LocalShuffle shuffle = nextShuffle(disk);
        if (shuffle == null) {
            disk.queue.withdraw(disk.claim, false, nowNanos);
            return Result.RESTING;
        } else if (skipsQueue(disk, nowNanos)) {
            return Result.BEGUN;
        } else if (!disk.queue.ask(disk.claim, delayNanos(disk, shuffle, nowNanos), nowNanos)) {
            return Result.RESTING;
        }
        Result result = choose(disk, nowNanos);
        if (result != Result.BEGUN) {
            disk.queue.withdraw(disk.claim, disk.queue.reads() > 0, nowNanos);
        }
        return result;
    }

    /**
     * Like a table's short reads, a shuffle's first few wait for no turn and no room. Most find their blocks cached, and then do not
     * count. Returns whether it has begun one.
     */
    private boolean skipsQueue(Disk disk, long nowNanos) {
        Request request = disk.waiting.mostUrgent();
        return request != null
                && request.output.shuffle.diskBytes < FIRST_SEEKS * seekBytes
                && !request.large
                && disk.queue.reads() < FIRST_SEEKS
                && mayLoad(request)
                && !isLong(disk, request)
                && disk.waiting.slackSeconds(nowNanos) > 0
                && mayBegin(disk, request, nowNanos)
                && loadWhole(disk, request, Reach.WHOLE, nowNanos);
    }

    /** The one that the disk is likely to read for. Null if it has nothing to read. */
    private @Nullable LocalShuffle nextShuffle(Disk disk) {
        Request request = disk.waiting.mostUrgent();
        if (request != null) {
            return request.output.shuffle;
        }
        return disk.run != null ? disk.run.output.shuffle : gangs.nextShuffle(disk.number);
    }

    /** Half of a scan's delay, since its reducers hold memory on other hosts while they wait. */
    private long delayNanos(Disk disk, LocalShuffle shuffle, long nowNanos) {
        if (disk.cachedLoads >= CACHED_LOADS) {
            return DiskQueue.SEEMS_CACHED;
        }
        if (cache.slowDisks.include(disk.number)) {
            return DiskQueue.BEFORE_OTHERS;
        }
        return disk.waiting.slackSeconds(nowNanos) < 0 ? 0 : DiskQueue.delayNanos(shuffle.diskBytes) / 2;
    }

    private Result choose(Disk disk, long nowNanos) {
        Waiting waiting = disk.waiting;
        if (!hasRoom(disk, LATE_RANK, nowNanos)) {
            return Result.RESTING;
        }
        Request urgent = waiting.mostUrgent();
        double slackSeconds = waiting.slackSeconds(nowNanos);
        if (slackSeconds < TIER_SECONDS && isOfHigherTier(urgent, waiting.oldest())) {
            slackSeconds += TIER_SECONDS;
        }
        boolean isLate = slackSeconds < (urgent == null ? 0 : disk.queue.cost().secondsFor(1, urgent.sizeBytes));
        Request first = isLate ? waiting.oldest() : urgent;
        Run run = disk.run;
        boolean isInBlock = run != null && run.pieces != null;

        long firstRank = run != null && isInBlock ? run.rank : first == null ? 0 : first.course.rank;
        if ((isLate || isInBlock) && urgent != null && urgent.course.rank < firstRank && pass(disk, urgent, nowNanos)) {
            return Result.BEGUN;
        }
        if (first != null && serveQuiet(disk, first, isLate, nowNanos)) {
            return Result.BEGUN;
        }
        if (run != null) {
            boolean yields = first != null && (isLate || first.course.rank < run.rank) && run.rank != LATE_RANK;
            if (isInBlock || !yields || nowNanos - run.begunNanos < RUN_MIN_NANOS) {
                if (!hasRoom(disk, run.rank, nowNanos)) {
                    return Result.RESTING;
                }
                loads.continueRun(disk, run, nowNanos);
                return Result.BEGUN;
            }
            loads.endRun(disk);
        }

        Request request =
                first != null && mayBegin(disk, first, nowNanos) ? first : waiting.firstOn(requests::isFree, isLate);
        request = request == null ? null : pastSlowReaders(disk, request, nowNanos);
        long rank = request == null ? Long.MAX_VALUE : rankOf(disk, request, isLate, nowNanos);
        if (!hasRoom(disk, rank, nowNanos)) {
            return first == request ? Result.RESTING : Result.BLOCKED;
        }
        boolean readsAhead =
                readsAhead() && !(request != null && (isLate || request.isRetry() || disk.cachedLoads >= CACHED_LOADS));
        if (readsAhead && (readSingle(disk, request, nowNanos) || readGang(disk, request, nowNanos))) {
            return Result.BEGUN;
        } else if (request != null) {
            return serve(disk, request, isLate ? Reach.SHORT : Reach.WHOLE, nowNanos) ? Result.BEGUN : Result.BLOCKED;
        }
        return readsAhead && readGuess(disk, nowNanos) ? Result.BEGUN : Result.BLOCKED;
    }

    /** A shuffle whose slow readers have filled the server's places gives way to one whose readers may be fast. */
    private Request pastSlowReaders(Disk disk, Request request, long nowNanos) {
        if (!disk.streams.givesWay(request, nowNanos)) {
            return request;
        }
        return disk.waiting
                .firstOfEachShuffle()
                .filter(other -> !disk.streams.givesWay(other, nowNanos)
                        && !other.course.braked
                        && requests.isNext(other)
                        && !isOfHigherTier(request, other))
                .min(Comparator.comparingLong(other -> other.course.rank))
                .orElse(request);
    }

    private boolean isOfHigherTier(@Nullable Request one, @Nullable Request other) {
        return one != null && other != null && guide.tierOf(one.output.shuffle) < guide.tierOf(other.output.shuffle);
    }

    /** A long block takes a disk for good, so it goes beside earlier ones only once it has waited too long, and they will last. */
    private long rankOf(Disk disk, Request request, boolean isLate, long nowNanos) {
        if (!isLate) {
            return request.isRetry() && !isLong(disk, request) ? LATE_RANK : request.course.rank;
        }
        boolean goesBeside =
                request.ageSeconds(nowNanos) >= Waiting.LATE_SECONDS && disk.waiting.promisedSeconds() > BESIDE_SECONDS;
        return goesBeside || !isLong(disk, request) ? LATE_RANK : Long.MAX_VALUE;
    }

    /** A plain queue, as the lab compares, has only the limit that was set. */
    private boolean hasRoom(Disk disk, long rank, long nowNanos) {
        boolean countsStreams = settings.alone() != SchedulerSettings.Alone.PLAIN && disk.queue.mayCollapse();
        return !countsStreams ? disk.queue.hasRoom(rank, 0, 0) : disk.streams.leaveRoom(disk.queue, rank, nowNanos);
    }

    private boolean readsAhead() {
        return settings.readAhead() && !cache.seemsAllCached() && cache.capacityBytes() >= MEMORY_SEEKS_MIN * seekBytes;
    }

    private boolean isLong(Disk disk, Request request) {
        long wholeBytes = Math.min(WHOLE_SEEKS_MAX * seekBytes, Math.max(seekBytes, disk.queue.runBytes()));
        return request.sizeBytes > Math.min(wholeBytes, cache.capacityBytes() / 4) || !request.output.shuffle.live;
    }

    private boolean mayLoad(Request request) {
        return settings.readAhead() && request.isLoadable() && cache.capacityBytes() >= MEMORY_SEEKS_MIN * seekBytes;
    }

    /** Whether the request could be sent at once, or there is memory for it to wait in. */
    private boolean mayBegin(Disk disk, Request request, long nowNanos) {
        if (requests.isNext(request)) {
            return true;
        } else if (!mayLoad(request) || isMemoryWanted) {
            return false;
        } else if (isLong(disk, request)) {
            return request.large && windows.haveRoomFor(request, nowNanos);
        }
        return roomBytes(requests.isFarBehind(request.socket) ? AMPLE_SHARE : 1 - NEXT_SHARE) >= request.sizeBytes;
    }

    /** What is left for work that may fill only this part of the memory. */
    private long roomBytes(double share) {
        return cache.freeBytes() - (long) ((1 - share) * cache.capacityBytes());
    }

    /** Serves a short request ahead of what its disk must do, if that takes no more than its share of the disk's time. */
    private boolean pass(Disk disk, Request request, long nowNanos) {
        double seconds = disk.queue.cost().secondsFor(2, request.sizeBytes);
        Request oldest = disk.waiting.oldest();
        boolean isPastMinute = oldest != null && oldest.ageSeconds(nowNanos) > Waiting.MINUTE_SECONDS;
        boolean passes = nowNanos - disk.passNanos >= 0
                && (!request.large || (seconds < PASS_SECONDS_MAX && !isPastMinute))
                && mayBegin(disk, request, nowNanos)
                && hasRoom(disk, request.course.rank, nowNanos)
                && serve(disk, request, Reach.ASKED, nowNanos);
        if (passes) {
            disk.passNanos = nowNanos + (long) (1e9 * seconds / PASS_SHARE);
        }
        return passes;
    }

    /**
     * Serves a small block out of turn if its connection has brought nothing for 4 s, while the disk works for a more urgent shuffle.
     * The first to wait may itself be kept out by that shuffle's gangs or long blocks.
     */
    private boolean serveQuiet(Disk disk, Request first, boolean isLate, long nowNanos) {
        if (settings.fixedStreams().isPresent() || nowNanos - disk.quietNanos < 0) {
            return false;
        }
        Request request = disk.waiting.anyHead(head -> head.sizeBytes <= QUIET_SEEKS_MAX * seekBytes
                && head.socket.quietNanos(nowNanos) >= HoldLimit.QUIET_NANOS
                && requests.isFree(head.socket)
                && (head == first
                        ? !isLate && mayLoad(head)
                        : head.output.shuffle != first.output.shuffle && head.course.rank > first.course.rank));
        if (request == null || !serve(disk, request, Reach.ASKED, nowNanos)) {
            disk.quietNanos = nowNanos + QUIET_LOOK_NANOS;
            return false;
        }
        disk.quietNanos = Math.max(disk.quietNanos, nowNanos - QUIET_LOOK_NANOS)
                + (long) (1e9 * disk.queue.cost().secondsFor(1, request.sizeBytes) / PASS_SHARE);
        return true;
    }

    private @Nullable Block absentOf(Request request) {
        LocalOutput output = request.output;
        if (cache.stateOf(output, request.firstPartition, request.endPartition) != BlockCache.State.ABSENT) {
            return null;
        }
        Block absent = cache.firstAbsent(output, request.firstPartition, request.endPartition);
        // Another fetch of the same block may have marked it done, and it would then be freed as soon as it arrived.
        cache.setDone(output, absent.firstPartition(), absent.endPartition(), false);
        return absent;
    }

    private boolean readSingle(Disk disk, @Nullable Request request, long nowNanos) {
        Gangs.Need need = gangs.nextOfSingles(disk.number, each -> {
            boolean isLocal = each.lap().purpose == Lap.Purpose.LOCAL_REDUCER;
            long rank = gangs.rankOf(each);
            return each.output().sizeBytes(each.partition()) <= roomBytes(isLocal ? 0.6 : 1 - NEXT_SHARE)
                    && (request == null || rank < request.course.rank + (isLocal ? 1 : 0));
        });
        if (need != null) {
            Block block = new Block(need.output().file, need.partition(), need.partition() + 1);
            loads.beginRun(disk, need.output(), block, gangs.rankOf(need), nowNanos);
        }
        return need != null;
    }

    private boolean readGang(Disk disk, @Nullable Request request, long nowNanos) {
        Gangs.Need need = gangs.nextOfGangs(disk.number);
        if (need == null || !gainsFromRuns(disk, need.output()) || (request != null && passes(request, need))) {
            return false;
        }
        Block range = slowRun(need, nowNanos);
        if (range == null) {
            range = doAllGangsFit() ? spareRun(need.output(), need.partition(), nowNanos) : runInTurn(need, nowNanos);
        }
        if (range == null) {
            return false;
        }
        long rank = Math.min(gangs.rankOf(need), request == null ? Long.MAX_VALUE : request.course.rank);
        loads.beginRun(disk, need.output(), range, rank, nowNanos);
        return true;
    }

    /** On flash a fetch loses nothing by waiting for its own block alone. */
    private boolean gainsFromRuns(Disk disk, LocalOutput output) {
        return disk.queue.seeks() || inventory.isReadByTasks(output.file);
    }

    /** Gangs take turns only because they do not all fit. A request that is in none has only its rank. */
    private boolean passes(Request request, Gangs.Need need) {
        LocalShuffle shuffle = need.lap().shuffle;
        if (guide.tierOf(request.output.shuffle) < guide.tierOf(shuffle)) {
            return true;
        }
        return request.course.rank < guide.rankOf(shuffle)
                && (!gangs.awaits(request.output, request.firstPartition)
                        || gangs.unreadBytes() + cache.heldBytes() - cache.earlyBytes() <= cache.capacityBytes());
    }

    /** Null unless the disk is slow, and the run fits in what is set aside for it. Guesses of other disks give way. */
    private @Nullable Block slowRun(Gangs.Need need, long nowNanos) {
        if (!cache.slowDisks.include(need.output().disk)) {
            return null;
        }
        long capacityBytes = cache.capacityBytes();
        Block range = shapes.ofSlowDisk(need.output(), need.partition());
        boolean fits = range.sizeBytes() <= cache.slowDisks.roomBytesOf(capacityBytes)
                && evictions.makeRoom(range.sizeBytes() + (long) (NEXT_SHARE * capacityBytes), 0, nowNanos);
        return fits ? range : null;
    }

    /** Null if it does not fit. */
    private @Nullable Block spareRun(LocalOutput output, int first, long nowNanos) {
        long nextBytes = (long) (NEXT_SHARE * cache.capacityBytes());
        Block range = shapes.spare(output, first, true);
        if (evictions.makeRoomFromSkipped(
                range.sizeBytes() + nextBytes, EARLY_SHARE, shapes.spare::betweenFronts, nowNanos)) {
            return range;
        }
        range = shapes.spare(output, first, false);
        return evictions.makeRoom(range.sizeBytes() + nextBytes, EARLY_SHARE, nowNanos) ? range : null;
    }

    /** Null if it does not fit beside what earlier gangs have yet to read. */
    private @Nullable Block runInTurn(Gangs.Need need, long nowNanos) {
        long capacityBytes = cache.capacityBytes();
        Block range = shapes.ofGang(need.output(), need.partition(), need.partition() + 1, mayGuess());
        long neededBytes = range.sizeBytes() + (long) (NEXT_SHARE * capacityBytes);
        long leftBytes = cache.freeBytes() - neededBytes;
        if (leftBytes >= 0 && leftBytes < EARLIER_SHARE * capacityBytes) {
            neededBytes += Math.min(leftBytes + 1, gangs.unreadBytesBefore(need));
        }
        return evictions.makeRoom(neededBytes, EARLY_SHARE, nowNanos) ? range : null;
    }

    /** Whether memory holds all that running reducers need. Blocks of those that have not started can be given up. */
    private boolean doAllGangsFit() {
        return gangs.runningBytes() + cache.heldBytes() - cache.earlyBytes() <= cache.capacityBytes();
    }

    private boolean mayGuess() {
        return cache.earlyBytes() < Math.max(EARLY_SHARE * cache.capacityBytes(), spareBytes());
    }

    /** The memory that blocks may have which no running reducer needs. */
    private double spareBytes() {
        return GUESS_SHARE * cache.capacityBytes() - gangs.unreadBytes() - cache.windowBytes();
    }

    private boolean readGuess(Disk disk, long nowNanos) {
        long slowBytes = cache.slowDisks.roomBytesOf(cache.capacityBytes());
        long roomBytes = cache.slowDisks.include(disk.number)
                ? slowBytes
                : (long) spareBytes() - cache.heldBytes() - Math.max(cache.headBytes(), slowBytes);
        Gangs.Need need = roomBytes > 0 ? gangs.nextGuess(disk.number) : null;
        if (need == null || !gainsFromRuns(disk, need.output())) {
            return false;
        }
        Block range;
        if (cache.slowDisks.include(disk.number)) {
            range = slowRun(need, nowNanos);
        } else if (shapes.spare.hasTwoFronts(need.lap().shuffle)) {
            return false;
        } else if (doAllGangsFit() && !need.lap().shuffle.seen.isEmpty()) {
            range = shapes.spare(need.output(), need.partition(), true);
        } else {
            range = shapes.ofGuess(need.output(), need.partition());
        }
        if (range == null || range.sizeBytes() > roomBytes) {
            return false;
        }
        loads.beginRun(disk, need.output(), range, Long.MAX_VALUE, nowNanos);
        return true;
    }

    /** Loads the request's block, or opens a window on it, or else leaves it to the server. */
    private boolean serve(Disk disk, Request request, Reach reach, long nowNanos) {
        boolean isBegun = false;
        if (mayLoad(request) && !isLong(disk, request)) {
            isBegun = loadWhole(disk, request, reach, nowNanos);
        } else if (mayLoad(request) && request.large) {
            if (reach == Reach.SHORT && disk.queue.queuedSeconds() >= KERNEL_SECONDS_MAX && disk.queue.reads() > 1) {
                return false;
            } else if (windows.haveRoomFor(request, nowNanos)) {
                windows.open(disk, request, nowNanos);
                isBegun = true;
            }
        }
        isMemoryWanted |= !isBegun && mayLoad(request);
        return isBegun || leaveToServer(disk, request, nowNanos);
    }

    private boolean loadWhole(Disk disk, Request request, Reach reach, long nowNanos) {
        LocalOutput output = request.output;
        Block absent = absentOf(request);
        if (absent == null) {
            requests.setStage(request, Request.Stage.UNKNOWN);
            return true;
        } else if (absent.sizeBytes() > cache.freeBytes()) {
            return false;
        }
        int first = absent.firstPartition();
        int end = absent.endPartition();
        long maxBytes = Math.min(shapes.runMaxBytes(output), cache.freeBytes());
        Block range = null;
        if (reach == Reach.ASKED) {
            range = shapes.around(output, first, end, Math.min(maxBytes, seekBytes / 8), false);
        } else if (!gainsFromRuns(disk, output) || disk.cachedLoads >= CACHED_LOADS) {
            range = shapes.around(output, first, end, maxBytes, false);
        } else if (reach == Reach.SHORT) {
            boolean isSwamped = disk.waiting.seconds() > Waiting.MINUTE_SECONDS
                    || request.ageSeconds(nowNanos) > Waiting.LATE_SECONDS;
            range = shapes.around(
                    output,
                    first,
                    end,
                    Math.min(maxBytes, LATE_RUN_SEEKS * seekBytes),
                    isSwamped && roomBytes(1 - NEXT_SHARE) > maxBytes);
        } else if (shapes.isInGang(output.shuffle, first) && doAllGangsFit()) {
            range = shapes.spare(output, first, true);
            range = range.sizeBytes() <= roomBytes(1 - EARLIER_SHARE) ? range : null;
        }
        if (range == null) {
            // The fetch waits for the whole run, which only a queue repays.
            range = shapes.around(
                    output,
                    first,
                    end,
                    disk.waiting.size() > 1 ? maxBytes : Math.min(maxBytes, seekBytes / 8),
                    roomBytes(AMPLE_SHARE) > 0);
        }
        loads.beginRun(disk, output, range, reach == Reach.WHOLE ? request.course.rank : LATE_RANK, nowNanos);
        return true;
    }

    /** With no memory to help, the agent only keeps the server's streams few. */
    private boolean leaveToServer(Disk disk, Request request, long nowNanos) {
        boolean isLoading = disk.readsInKernel > 0;
        boolean hasPlace = settings.fixedStreams().isPresent()
                ? disk.streams.admittedCount() + (isLoading ? 1 : 0)
                        < settings.fixedStreams().get()
                : !disk.queue.mayCollapse() || disk.streams.admit(request, isLoading, nowNanos);
        if (!hasPlace || !requests.isNext(request)) {
            return false;
        }
        disk.addStream(request, true);
        disk.waiting.promise(request.remainingBytes());
        if (request.output.shuffle.live) {
            cache.setDone(request.output, request.firstPartition, request.endPartition, true);
        }
        requests.setStage(request, Request.Stage.LEFT_TO_SERVER);
        return true;
    }
}
