package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads each file in long stretches that follow the wave of reducers. {@link Waves} chooses the partitions that fit in
 * memory. Each disk then sweeps its files for their blocks, and spends only its spare time on single fetches of other
 * partitions. So when memory is short the reducers take turns, a batch at a time, and each batch costs one seek a file.
 */
public final class WaveReadAhead implements ReadAhead {
    /** A block that takes as long as this many seeks gains too little. */
    public static final int BLOCK_SEEKS_MAX = 6;
    /** A read that takes as long as this many seeks loses little to its own, and holds nobody up for long. */
    private static final int READ_SEEKS_MAX = 16;
    /** The second is there for when the first ends. */
    private static final int READS_PER_DISK = 2;

    private static final int STREAMS_PER_DISK = 4;
    private static final long HOLD_MAX_NANOS = 15_000_000_000L;
    /** No spinning disk seeks this fast, or reads a seek's worth of bytes this fast. */
    private static final long SEEKLESS_NANOS = 2_500_000;
    /** How often a disk that does not seem to seek is tried again. A quick read may have come from the page cache. */
    private static final long PROBE_NANOS = 2_000_000_000L;

    private static final long SWEEP_NANOS = 250_000_000;
    /** So many fetches in a row of blocks that were served already mean that the shuffle is being read again. */
    private static final int REPEATS_MAX = 64;

    private static final BitSet NOTHING = new BitSet(0);

    private record Held(Fetch fetch, Wave wave, Blocks blocks, long sinceNanos) {}

    /** One disk's held fetches, and what it is doing for us. */
    private static final class DiskWork {
        /** Oldest first. */
        final List<Held> held = new ArrayList<>();

        final List<Fetch> fetches = new ArrayList<>();
        final List<Blocks> reading = new ArrayList<>();
        /** Something has changed since it was last given work. */
        boolean due;
        /** Nothing was left to read ahead, and nothing has been admitted since. */
        boolean swept;
        /** Its last read ahead was slow enough to have sought. Until one is, nothing is held for it. */
        boolean seeks;

        boolean probed;
        long probedNanos;

        /** By file, because a read can outlive its wave, and the next wave must not read that file meanwhile. */
        @Nullable
        Blocks readOf(MapOutput file) {
            for (int i = 0; i < reading.size(); i++) {
                if (reading.get(i).file == file) {
                    return reading.get(i);
                }
            }
            return null;
        }
    }

    private final Memory memory;
    private final Host host;
    private final Waves waves;
    private final long seekBytes;
    private final List<DiskWork> disks = new ArrayList<>();
    private final Set<Fetch> leavingCache = new ReferenceOpenHashSet<>();
    private int repeats;
    private long sweptNanos;

    /** Takes about what a spinning disk could read in the time of one seek */
    public WaveReadAhead(Memory memory, long seekBytes, Host host) {
        this.memory = memory;
        this.host = host;
        this.waves = new Waves(memory, host, seekBytes, BLOCK_SEEKS_MAX * seekBytes);
        this.seekBytes = seekBytes;
    }

    @Override
    public long blockBytesMax() {
        return BLOCK_SEEKS_MAX * seekBytes;
    }

    @Override
    public void outputWritten(MapOutput output) {
        waves.outputWritten(output);
        reconsider(disk(output.disk()));
    }

    @Override
    public void outputRemoved(MapOutput output) {
        waves.outputRemoved(output);
    }

    @Override
    public void reducerSeen(long shuffle, int firstPartition, int endPartition, long nowNanos) {
        Wave wave = waves.follow(shuffle, endPartition - firstPartition, nowNanos);
        if (wave != null && firstPartition >= 0) {
            wave.see(firstPartition, endPartition, nowNanos);
        }
    }

    @Override
    public void reducerBypasses(long shuffle, int firstPartition, int endPartition, long nowNanos) {
        reducerSeen(shuffle, firstPartition, endPartition, nowNanos);
        Wave wave = waves.find(shuffle);
        for (int partition = Math.max(0, firstPartition);
                wave != null && partition < Math.min(endPartition, wave.partitions());
                partition++) {
            wave.giveUp(partition);
        }
    }

    @Override
    public boolean hold(Fetch fetch, long nowNanos) {
        Block block = fetch.block();
        Wave wave = waves.find(block.output().shuffle().key());
        Blocks blocks = waves.blocksOf(block.output());
        if (wave == null || blocks == null) {
            return false;
        }
        repeats = blocks.isServed(block.firstPartition()) ? repeats + 1 : 0;
        if (repeats == REPEATS_MAX) {
            repeats = 0;
            waves.end(wave);
            return false;
        }
        DiskWork disk = disk(block.output().disk());
        if (blocks.isCached(block)) {
            serveFromCache(fetch, wave, blocks);
        } else if (disk.seeks || blocks.isOnItsWay(block)) {
            disk.held.add(new Held(fetch, wave, blocks, nowNanos));
            disk.due = true;
        } else {
            passOver(block, wave, blocks);
            disk.due = true;
            return false;
        }
        return true;
    }

    @Override
    public void fetchEnded(Fetch fetch, boolean complete) {
        Block block = fetch.block();
        if (leavingCache.remove(fetch)) {
            memory.giveBack(block.sizeBytes());
            if (!complete) {
                host.drop(block);
            }
            return;
        }
        DiskWork disk = disk(block.output().disk());
        if (disk.fetches.remove(fetch)) {
            disk.due = true;
            return;
        }
        disk.held.removeIf(held -> held.fetch() == fetch);
        // The server may have sent it unasked, as the later blocks of one request.
        Wave wave = waves.find(block.output().shuffle().key());
        Blocks blocks = waves.blocksOf(block.output());
        if (complete && wave != null && blocks != null) {
            passOver(block, wave, blocks);
        }
    }

    @Override
    public void readEnded(Block range, boolean complete, long tookNanos, long nowNanos) {
        DiskWork disk = disk(range.output().disk());
        Blocks blocks = Objects.requireNonNull(disk.readOf(range.output()));
        disk.reading.remove(blocks);
        disk.seeks = complete && tookNanos >= SEEKLESS_NANOS * Math.max(1, range.sizeBytes() / seekBytes);
        Wave wave = waves.find(range.output().shuffle().key());
        if (complete && wave != null && waves.blocksOf(blocks.file) == blocks) {
            wave.readEnded(blocks, range, nowNanos);
        } else {
            blocks.readEnded(NOTHING);
        }
        reconsider(disk);
        disk.held.removeIf(held -> {
            boolean hit =
                    held.blocks() == blocks && blocks.isCached(held.fetch().block());
            if (hit) {
                serveFromCache(held.fetch(), held.wave(), blocks);
            }
            return hit;
        });
    }

    @Override
    public long advance(long nowNanos) {
        boolean sweeping = !waves.inOrder().isEmpty() && Math.abs(nowNanos - sweptNanos) >= SWEEP_NANOS;
        if (sweeping) {
            sweptNanos = nowNanos;
            waves.sweep(nowNanos);
        }
        boolean admitted = waves.admit(nowNanos);
        for (int number = 0; number < disks.size(); number++) {
            DiskWork disk = disks.get(number);
            if (admitted || sweeping) {
                reconsider(disk);
            }
            if (disk.due) {
                disk.due = false;
                keepBusy(disk, number, nowNanos);
            }
        }
        return waves.inOrder().isEmpty() ? Long.MAX_VALUE : SWEEP_NANOS - (nowNanos - sweptNanos);
    }

    private DiskWork disk(int number) {
        while (disks.size() <= number) {
            disks.add(new DiskWork());
        }
        return disks.get(number);
    }

    private static void reconsider(DiskWork disk) {
        disk.due = true;
        disk.swept = false;
    }

    private void keepBusy(DiskWork disk, int number, long nowNanos) {
        while (!disk.held.isEmpty() && nowNanos - disk.held.get(0).sinceNanos() > HOLD_MAX_NANOS) {
            serveFromDisk(disk, disk.held.remove(0));
        }
        if (!disk.seeks) {
            probe(disk, number, nowNanos);
        }
        while (!disk.seeks || disk.reading.size() + disk.fetches.size() < STREAMS_PER_DISK) {
            disk.swept |= !disk.seeks;
            if (!disk.swept && disk.reading.size() == READS_PER_DISK) {
                return;
            }
            disk.swept = disk.swept || !readAhead(disk, number, nowNanos);
            if (disk.swept && !serveMostUrgent(disk)) {
                return;
            }
        }
    }

    private void probe(DiskWork disk, int number, long nowNanos) {
        if (disk.reading.isEmpty() && !disk.swept && (!disk.probed || nowNanos - disk.probedNanos >= PROBE_NANOS)) {
            disk.probed = readAhead(disk, number, nowNanos);
            disk.probedNanos = nowNanos;
        }
    }

    /** Starts a read of the file that is furthest behind in the first wave. Returns whether there was one to start. */
    private boolean readAhead(DiskWork disk, int number, long nowNanos) {
        return readAhead(disk, number, true, nowNanos)
                || (!host.isContended(number) && readAhead(disk, number, false, nowNanos));
    }

    private boolean readAhead(DiskWork disk, int number, boolean onlyRunning, long nowNanos) {
        for (Wave wave : waves.inOrder()) {
            Blocks behind = null;
            int first = Integer.MAX_VALUE;
            for (Blocks blocks : wave.filesOn(number)) {
                int unread = disk.readOf(blocks.file) != null ? Wave.NONE : wave.nextUnread(blocks, 0);
                if (unread != Wave.NONE && unread < first) {
                    behind = blocks;
                    first = unread;
                }
            }
            if (behind != null && (wave.isRunning(first) || !onlyRunning)) {
                Block range = wave.rangeFrom(
                        behind,
                        first,
                        seekBytes,
                        Math.min(disk.seeks ? READ_SEEKS_MAX * seekBytes : blockBytesMax(), memory.freeBytes()));
                if (range != null) {
                    disk.reading.add(behind);
                    behind.read(range, nowNanos);
                }
                return range != null;
            }
        }
        return false;
    }

    /** Sends the disk the held fetch that comes first in the order of admission. Returns whether there was one. */
    private boolean serveMostUrgent(DiskWork disk) {
        int best = -1;
        long bestRank = Long.MAX_VALUE;
        for (int i = 0; i < disk.held.size(); i++) {
            Held held = disk.held.get(i);
            Block block = held.fetch().block();
            long rank = (long) waves.inOrder().indexOf(held.wave()) << Integer.SIZE | block.firstPartition();
            if (rank < bestRank && !held.blocks().isOnItsWay(block)) {
                best = i;
                bestRank = rank;
            }
        }
        if (best >= 0) {
            serveFromDisk(disk, disk.held.remove(best));
        }
        return best >= 0;
    }

    private void serveFromDisk(DiskWork disk, Held held) {
        passOver(held.fetch().block(), held.wave(), held.blocks());
        disk.fetches.add(held.fetch());
        host.serveFromDisk(held.fetch());
    }

    private void serveFromCache(Fetch fetch, Wave wave, Blocks blocks) {
        Block block = fetch.block();
        wave.serve(blocks, block.firstPartition(), block.endPartition());
        wave.countHit(block.sizeBytes());
        leavingCache.add(fetch);
        host.serveFromCache(fetch);
    }

    /** The block goes without our help, so whatever part of it was read ahead is of no more use. */
    private static void passOver(Block block, Wave wave, Blocks blocks) {
        blocks.evict(block.firstPartition(), block.endPartition());
        wave.serve(blocks, block.firstPartition(), block.endPartition());
    }
}
