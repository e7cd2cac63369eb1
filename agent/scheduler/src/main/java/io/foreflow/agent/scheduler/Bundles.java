package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.readahead.Memory;
import io.foreflow.common.model.Block;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gates requests for several blocks, such as Hadoop's. Once such a request is released, the server walks from disk to
 * disk unasked, and requests pile up on whichever disk is slowest. So the request is held while each block is read into
 * the cache through its own disk's gate, and then it needs no disk at all. The same reads give a head start
 * to a reducer that has been launched and has not yet asked, and before that to the reducers that will be launched first.
 */
final class Bundles {
    /** With less, one request would have to be sent before the next could be read. */
    private static final int BUNDLES_IN_MEMORY_MIN = 2;

    private static final int EXPECTED_MAX = 128;
    private static final int GUESSES_PER_OUTPUT = 8;
    private static final long OVERDUE_NANOS = 20_000_000_000L;

    /** A reducer that is short of memory abandons a reply, and asks for the rest when it has merged. */
    private static final long UNCLAIMED_KEPT_NANOS = 10_000_000_000L;

    /** One request's reads, from when it is ready until it is released. */
    static final class Bundle {
        private final List<Read> reads;
        private final long readyNanos;
        private final List<Read> cached = new ArrayList<>();
        private int unsettled;

        private Bundle(List<Read> reads, long readyNanos) {
            this.reads = reads;
            this.readyNanos = readyNanos;
            unsettled = reads.size();
        }
    }

    /** One block, for as long as it takes memory. It passes the gate as a fetch of its own. */
    static final class Part extends Fetch {
        private final Read own;
        private boolean cached;
        private @Nullable Read claimant;
        private long unclaimedNanos;

        private Part(LocalOutput output, Block block, boolean large) {
            super(block, UNKNOWN_HOST);
            own = new Read(this, output, block.sizeBytes(), large);
        }

        private boolean isAwaited() {
            return own.output.awaitedAt(block().firstPartition()) != Read.UNANNOUNCED;
        }
    }

    private final Memory memory;
    private final long bundleBytesMax;
    private final Stager.Host host;
    private final ObjLongConsumer<Read> admission;
    private final List<Bundle> waiting = new ArrayList<>();
    private final List<Bundle> settled = new ArrayList<>();
    private final List<Part> expected = new ArrayList<>();
    /** Blocks whose reducers are not known yet. The smallest come first, since their requests will fit and go first. */
    private final List<Part> guessed = new ArrayList<>();

    private final Map<Block, Part> parts = new LinkedHashMap<>();
    private boolean changed;
    private long holdMaxNanos;

    /** @param admission treats a read as ready. It comes back to {@link #stage} or to {@link #settle} */
    Bundles(Memory memory, Stager.Host host, ObjLongConsumer<Read> admission) {
        this.memory = memory;
        this.bundleBytesMax = memory.capacityBytes() / BUNDLES_IN_MEMORY_MIN;
        this.host = host;
        this.admission = admission;
    }

    /** Takes charge of a request, unless it is too large. */
    boolean offer(List<Read> reads, long nowNanos) {
        if (reads.stream().mapToLong(read -> read.sizeBytes).sum() > bundleBytesMax) {
            return false;
        }
        Bundle bundle = new Bundle(reads, nowNanos);
        for (Read read : reads) {
            read.bundle = bundle;
            read.stage = Read.Stage.STAGING;
        }
        waiting.add(bundle);
        changed = true;
        return true;
    }

    /** Begins the most urgent requests that fit. */
    void admit(long nowNanos) {
        while (changed && !waiting.isEmpty()) {
            Bundle next = next(nowNanos);
            // With no parts, the memory is all another's, and waiting for it might never end.
            if (missingBytes(next) > memory.freeBytes() && !parts.isEmpty()) {
                break;
            }
            waiting.remove(next);
            next.reads.forEach(read -> admission.accept(read, nowNanos));
        }
        changed = false;
    }

    /** A reducer is starting. If its framework takes a while to ask, idle disks may read its blocks meanwhile. */
    void expect(LocalShuffle shuffle, int firstPartition, int endPartition) {
        List<Part> request = new ArrayList<>(0);
        for (LocalOutput output : shuffle.outputs) {
            if (!output.file.hasSlowStartingReducers() || expected.size() + request.size() == EXPECTED_MAX) {
                break;
            }
            if (endPartition <= output.file.partitions() && output.awaitedAt(firstPartition) != Read.UNANNOUNCED) {
                request.add(new Part(output, new Block(output.file, firstPartition, endPartition), true));
            }
        }
        // A request that is too large to be a bundle would wait at the gate until its blocks had been given up.
        if (!request.isEmpty()
                && request.stream().mapToLong(part -> part.own.sizeBytes).sum() <= bundleBytesMax) {
            expected.addAll(request);
        }
    }

    /**
     * A map has ended. Its reducers are launched in the order of their partitions, but only after a round through the
     * framework's scheduler, and the disk may be idle until then.
     */
    void guess(LocalOutput output, long largeBytes) {
        int end = isWorthGuessing(output.shuffle) ? Math.min(output.file.partitions(), GUESSES_PER_OUTPUT) : 0;
        for (int partition = 0; partition < end && guessed.size() < EXPECTED_MAX; partition++) {
            Block block = new Block(output.file, partition, partition + 1);
            if (block.sizeBytes() >= largeBytes) {
                guessed.add(new Part(output, block, true));
            }
        }
        guessed.sort(Comparator.comparingLong((Part part) -> part.own.sizeBytes)
                .thenComparingInt(part -> part.block().firstPartition()));
    }

    /** Leaves room for the largest bundle, so that no request waits for a guess. */
    void readExpected(IntPredicate isDiskIdle, long nowNanos) {
        for (Iterator<Part> each = expected.iterator(); each.hasNext(); ) {
            Part part = each.next();
            if (!part.isAwaited() || parts.containsKey(part.block())) {
                each.remove();
            } else if (hasRoomFor(part, isDiskIdle)) {
                each.remove();
                beginUnclaimed(part, nowNanos);
            }
        }
        for (Iterator<Part> each = guessed.iterator(); each.hasNext(); ) {
            Part part = each.next();
            LocalOutput output = part.own.output;
            if (!isWorthGuessing(output.shuffle)
                    || !output.shuffle.outputs.contains(output)
                    || parts.containsKey(part.block())) {
                each.remove();
            } else if (hasRoomFor(part, isDiskIdle)) {
                each.remove();
                if (fitsInBundle(output.shuffle, part.block().firstPartition())) {
                    beginUnclaimed(part, nowNanos);
                }
            }
        }
    }

    /** Nobody will come for what was read of it. */
    void outputRemoved(LocalOutput output) {
        for (Part part : parts.isEmpty() ? List.<Part>of() : List.copyOf(parts.values())) {
            if (part.own.output == output && part.cached && part.claimant == null) {
                drop(part);
            }
        }
    }

    /** A bundle's read needs its disk. */
    void stage(Read read, long nowNanos) {
        Part part = parts.get(read.block());
        if (part == null && read.sizeBytes <= memory.freeBytes()) {
            part = new Part(read.output, read.block(), read.large);
            begin(part, nowNanos);
        }
        if (part == null || part.claimant != null) {
            settle(read, false);
            return;
        }
        part.claimant = read;
        if (part.cached) {
            settle(read, true);
        }
    }

    /** Returns whether the block was one of ours. */
    boolean readEnded(Block block, boolean complete) {
        Part part = parts.get(block);
        if (part == null || part.cached) {
            return false;
        }
        host.dequeue(part.own);
        part.cached = complete;
        if (!complete) {
            free(part);
        }
        if (part.claimant != null) {
            settle(part.claimant, complete);
        }
        return true;
    }

    /** A bundle's read is in the cache, or will not be. */
    void settle(Read read, boolean cached) {
        Bundle bundle = read.bundle;
        if (bundle != null && cached) {
            bundle.cached.add(read);
        }
        if (bundle != null && --bundle.unsettled == 0) {
            settled.add(bundle);
        }
    }

    /** Lets the requests go whose reads have all settled. One whose first block is not cached still passes its gate. */
    void releaseSettled(long nowNanos) {
        for (Bundle bundle : settled) {
            holdMaxNanos = Math.max(holdMaxNanos, nowNanos - bundle.readyNanos);
            dissolve(bundle);
            bundle.cached.forEach(host::serveFromCache);
            if (!bundle.cached.contains(bundle.reads.get(0))) {
                host.enqueue(bundle.reads.get(0), bundle.readyNanos);
            }
        }
        settled.clear();
    }

    void fetchEnded(Read read, long nowNanos) {
        if (read.bundle != null) {
            changed |= waiting.remove(read.bundle);
            settled.remove(read.bundle);
            dissolve(read.bundle);
        }
        Part part = parts.isEmpty() ? null : parts.get(read.block());
        if (part == null || !read.equals(part.claimant)) {
            return;
        }
        part.claimant = null;
        part.unclaimedNanos = nowNanos;
        if (part.own.stage == Read.Stage.WAITING) {
            host.dequeue(part.own);
            free(part);
        } else if (part.cached && read.remainingBytes < read.sizeBytes) {
            drop(part);
        }
    }

    /**
     * Lets a request go ungated before its reducer would time out, and gives up the blocks that nobody has come back
     * for. Call it about once a second.
     */
    void sweep(long nowNanos) {
        while (!waiting.isEmpty() && nowNanos - waiting.get(0).readyNanos >= DiskGate.HOLD_MAX_NANOS) {
            Bundle overdue = waiting.remove(0);
            overdue.cached.add(overdue.reads.get(0));
            settled.add(overdue);
        }
        for (Part part : List.copyOf(parts.values())) {
            if (part.cached && part.claimant == null && nowNanos - part.unclaimedNanos > UNCLAIMED_KEPT_NANOS) {
                part.own.output.shuffle.pastGuessing = true;
                drop(part);
            }
        }
        changed = true;
    }

    boolean isIdle() {
        return parts.isEmpty();
    }

    long holdMaxNanos() {
        return holdMaxNanos;
    }

    /** One that came back for blocks which are still here goes first, since they hold memory until it does. */
    private Bundle next(long nowNanos) {
        Bundle oldest = waiting.get(0);
        waiting.forEach(bundle -> host.guide(bundle.reads.get(0)));
        return waiting.stream()
                .min(Comparator.comparing(
                                (Bundle bundle) -> bundle.reads.stream().noneMatch(this::hasPart))
                        .thenComparing(bundle -> !bundle.equals(oldest) || nowNanos - oldest.readyNanos < OVERDUE_NANOS)
                        .thenComparingLong(bundle -> bundle.reads.get(0).rank))
                .orElse(oldest);
    }

    private long missingBytes(Bundle bundle) {
        return bundle.reads.stream()
                .filter(read -> !hasPart(read))
                .mapToLong(read -> read.sizeBytes)
                .sum();
    }

    boolean hasPart(Read read) {
        return !parts.isEmpty() && parts.containsKey(read.block());
    }

    private static boolean isWorthGuessing(LocalShuffle shuffle) {
        return !shuffle.pastGuessing && shuffle.reducers.isEmpty();
    }

    private boolean hasRoomFor(Part part, IntPredicate isDiskIdle) {
        return isDiskIdle.test(part.own.output.disk) && memory.freeBytes() - part.own.sizeBytes >= bundleBytesMax;
    }

    private boolean fitsInBundle(LocalShuffle shuffle, int partition) {
        return shuffle.outputs.stream()
                        .filter(output -> partition < output.file.partitions())
                        .mapToLong(output -> output.file.sizeBytes(partition, partition + 1))
                        .sum()
                <= bundleBytesMax;
    }

    private void beginUnclaimed(Part part, long nowNanos) {
        part.unclaimedNanos = nowNanos;
        begin(part, nowNanos);
    }

    private void begin(Part part, long nowNanos) {
        memory.take(part.own.sizeBytes);
        parts.put(part.block(), part);
        host.guide(part.own);
        host.enqueue(part.own, nowNanos);
    }

    private void drop(Part part) {
        host.drop(part.block());
        free(part);
    }

    private void free(Part part) {
        parts.remove(part.block());
        memory.giveBack(part.own.sizeBytes);
        changed = true;
    }

    private static void dissolve(Bundle bundle) {
        for (Read read : bundle.reads) {
            read.bundle = null;
            read.stage = Read.Stage.REQUESTED;
        }
    }
}
