package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.readahead.Memory;
import io.foreflow.common.model.Block;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a critical reducer's blocks into the cache before it asks for them. A reducer keeps only a few fetches open, so
 * it can draw on only a few disks at once; staged blocks come from all of its hosts' disks at once, and then as fast as
 * its link takes them. It also keeps the blocks of {@link Runs} until they are sent.
 */
final class Stager {
    /** The rest is for bytes on their way. */
    private static final double MEMORY_SHARE = 0.95;

    /** The most for blocks that merely might as well be read now. They can wait long for their fetches. */
    private static final double SPARE_SHARE = 0.5;

    private static final int WANTED_MAX = 256;

    /** What staging needs of the scheduler. */
    interface Host {
        /** Ranks the read, as its reducer's fetch would be. */
        void guide(Read read);

        void enqueue(Read read, long nowNanos);

        void dequeue(Read read);

        /** Lets a fetch go without the disk. */
        void serveFromCache(Read read);

        void drop(Block block);
    }

    /** One block, from when it is wanted until it has been sent. It passes the gate as a fetch of its own. */
    static final class Staging extends Fetch {
        private final Read own;
        private boolean cached;
        /** The real fetch, once it has come. */
        private @Nullable Read claimant;

        Staging(LocalOutput output, Block block) {
            super(block, UNKNOWN_HOST);
            own = new Read(this, output, block.sizeBytes(), true);
        }

        private boolean isAwaited() {
            return own.output.awaitedAt(block().firstPartition()) != Read.UNANNOUNCED;
        }
    }

    private final Host host;
    private final List<Staging> wanted = new ArrayList<>();
    /** Those that take memory. */
    private final List<Staging> begun = new ArrayList<>();

    private final Memory memory;
    private final long memoryBytes;
    private long begunBytes;
    private boolean changed;

    Stager(Memory memory, Host host) {
        this.memory = memory;
        this.memoryBytes = (long) (MEMORY_SHARE * (double) memory.capacityBytes());
        this.host = host;
    }

    void want(LocalShuffle shuffle, int firstPartition, Announcements announcements) {
        for (LocalOutput output : shuffle.outputs) {
            long sequence = output.awaitedAt(firstPartition);
            if (sequence != Read.UNANNOUNCED && wanted.size() < WANTED_MAX) {
                Block block =
                        new Block(output.file, firstPartition, firstPartition + announcements.partitions(sequence));
                if (block.sizeBytes() <= memoryBytes && find(wanted, block) == null && find(begun, block) == null) {
                    wanted.add(new Staging(output, block));
                    changed = true;
                }
            }
        }
    }

    boolean hasBegun(Block block) {
        return find(begun, block) != null;
    }

    boolean fits(long bytes) {
        return memory.usedBytes() + bytes <= memoryBytes && bytes <= memory.freeBytes();
    }

    /** Whether these bytes may lie in the cache, with no better use in sight for the memory. */
    boolean canSpare(long bytes) {
        return wanted.isEmpty()
                && begun.size() < WANTED_MAX
                && memory.usedBytes() == begunBytes
                && (double) (begunBytes + bytes) <= SPARE_SHARE * (double) memoryBytes;
    }

    /** Takes charge of a block that {@link #fits}, and that some longer stream reads. Call {@link #readEnded} for it. */
    void include(LocalOutput output, Block block, @Nullable Read claimant) {
        Staging staging = new Staging(output, block);
        begin(staging);
        staging.claimant = claimant;
        if (claimant != null) {
            claimant.stage = Read.Stage.STAGING;
        }
    }

    /** Takes charge of a ready fetch if its block is in the cache, or on its way there. */
    boolean claim(Read read) {
        Staging staging = find(begun, read.block());
        if (staging == null || staging.claimant != null) {
            return false;
        }
        if (staging.own.stage == Read.Stage.WAITING) {
            host.dequeue(staging.own);
            free(staging);
            return false;
        }
        staging.claimant = read;
        read.stage = Read.Stage.STAGING;
        if (staging.cached) {
            host.serveFromCache(read);
        }
        return true;
    }

    void readEnded(Block block, boolean complete, long nowNanos) {
        Staging staging = find(begun, block);
        if (staging == null || staging.cached) {
            return;
        }
        host.dequeue(staging.own);
        staging.cached = complete;
        if (!complete) {
            free(staging);
        }
        if (staging.claimant != null && complete) {
            host.serveFromCache(staging.claimant);
        } else if (staging.claimant != null) {
            host.enqueue(staging.claimant, nowNanos);
        }
    }

    void fetchEnded(Read read) {
        Staging staging = find(begun, read.block());
        if (staging != null && read.equals(staging.claimant)) {
            staging.claimant = null;
            if (staging.cached) {
                host.drop(staging.block());
                free(staging);
            }
        }
    }

    /** Gives up what is no longer predicted. */
    void sweep() {
        for (Staging staging : begun.isEmpty() ? List.<Staging>of() : List.copyOf(begun)) {
            if (staging.claimant == null && staging.cached && !staging.isAwaited()) {
                host.drop(staging.block());
                free(staging);
            }
        }
    }

    void forgetWanted() {
        wanted.clear();
    }

    boolean isIdle() {
        return begun.isEmpty();
    }

    /** Begins the most urgent blocks that fit. */
    void advance(long nowNanos) {
        if (!changed) {
            return;
        }
        changed = false;
        wanted.removeIf(staging -> !staging.isAwaited());
        wanted.forEach(staging -> host.guide(staging.own));
        wanted.sort(Comparator.comparingLong(staging -> staging.own.rank));
        for (Staging staging : List.copyOf(wanted)) {
            if (fits(staging.own.sizeBytes)) {
                wanted.remove(staging);
                begin(staging);
                host.enqueue(staging.own, nowNanos);
            }
        }
    }

    private void begin(Staging staging) {
        memory.take(staging.own.sizeBytes);
        begunBytes += staging.own.sizeBytes;
        begun.add(staging);
    }

    private void free(Staging staging) {
        begunBytes -= staging.own.sizeBytes;
        begun.remove(staging);
        memory.giveBack(staging.own.sizeBytes);
        changed = true;
    }

    private static @Nullable Staging find(List<Staging> list, Block block) {
        for (int i = 0; i < list.size(); i++) {
            if (list.get(i).block().equals(block)) {
                return list.get(i);
            }
        }
        return null;
    }
}
