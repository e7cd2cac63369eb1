package io.foreflow.agent.scheduler.readahead;

import io.foreflow.common.model.MapOutput;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shuffles of small blocks that are being fetched from this host, and which of their partitions get memory.
 *
 * <p>A reducer needs its blocks from every host, so it gains only if all hosts favour it at once. They agree without
 * talking, because each admits in the same order: by the operator's rules, then older shuffles first unless they are far
 * larger, and lower partitions first.
 */
final class Waves {
    private static final int WAVES_MAX = 32;
    /** Starting a wave takes one pass over its blocks' sizes, and following it two bits for each. */
    private static final long BLOCKS_PER_WAVE_MAX = 1 << 23;
    /** Hosts may see shuffles that start this close together in either order, so their keys decide. */
    private static final long SIMULTANEOUS_NANOS = 300_000_000;

    /** Hosts hold uneven parts of a shuffle, so only a large difference looks the same from all of them. */
    private static final int FAR_LARGER = 8;

    /** The rest is for blocks on their way out, and for gaps that a read bridges. */
    private static final double ADMITTED_SHARE = 0.9;
    /** Admitting in batches makes reads long. */
    private static final double BATCH_SHARE = 0.125;

    private static final long PATIENCE_NANOS = 2_000_000_000L;
    /** A reducer may be waiting for another host, whose one busy disk has to seek to each file and fill the memory. */
    private static final long SEEK_NANOS = 10_000_000;

    private static final long IDLE_MAX_NANOS = 60_000_000_000L;

    private final Memory memory;
    private final ReadAhead.Host host;
    private final long blockBytesMax;
    private final long admittedBytesMax;
    private final long fillSeeks;
    private final List<Wave> inOrder = new ArrayList<>();
    private final Reference2ObjectOpenHashMap<MapOutput, Blocks> blocksByFile = new Reference2ObjectOpenHashMap<>();
    /** Shuffles on this host that would gain nothing. */
    private final LongSet ignored = new LongOpenHashSet();

    Waves(Memory memory, ReadAhead.Host host, long seekBytes, long blockBytesMax) {
        this.fillSeeks = memory.capacityBytes() / seekBytes;
        this.memory = memory;
        this.host = host;
        this.blockBytesMax = blockBytesMax;
        this.admittedBytesMax = (long) (ADMITTED_SHARE * (double) memory.capacityBytes());
    }

    List<Wave> inOrder() {
        return inOrder;
    }

    @Nullable
    Blocks blocksOf(MapOutput file) {
        return blocksByFile.get(file);
    }

    @Nullable
    Wave find(long shuffle) {
        for (int i = 0; i < inOrder.size(); i++) {
            if (inOrder.get(i).shuffle == shuffle) {
                return inOrder.get(i);
            }
        }
        return null;
    }

    /** Starts a wave if there is none and one could pay. */
    @Nullable
    Wave follow(long shuffle, int reducerPartitions, long nowNanos) {
        Wave known = find(shuffle);
        if (known != null || inOrder.size() == WAVES_MAX || ignored.contains(shuffle)) {
            return known;
        }
        List<MapOutput> files = host.outputsOf(shuffle);
        // A reducer that takes most of each file at once leaves few seeks to save.
        if (files.isEmpty()
                || (reducerPartitions > 1
                        && 2L * reducerPartitions > files.get(0).partitions())) {
            return null;
        }
        if (!couldPay(files)) {
            ignored.add(shuffle);
            return null;
        }
        Wave wave = new Wave(shuffle, files.get(0).partitions(), blockBytesMax, nowNanos);
        inOrder.add(wave);
        files.forEach(this::outputWritten);
        for (int place = inOrder.size() - 1; place > 0 && overtakes(wave, inOrder.get(place - 1)); place--) {
            Collections.swap(inOrder, place, place - 1);
        }
        return wave;
    }

    void outputWritten(MapOutput file) {
        Wave wave = find(file.shuffle().key());
        if (wave != null
                && file.partitions() == wave.partitions()
                && (wave.files() + 1L) * wave.partitions() <= BLOCKS_PER_WAVE_MAX
                && !blocksByFile.containsKey(file)) {
            Blocks blocks = new Blocks(file, memory, host);
            blocksByFile.put(file, blocks);
            wave.add(blocks);
        }
    }

    void outputRemoved(MapOutput file) {
        ignored.remove(file.shuffle().key());
        Blocks blocks = blocksByFile.remove(file);
        Wave wave = find(file.shuffle().key());
        if (blocks != null && wave != null) {
            wave.remove(blocks);
            if (wave.files() == 0) {
                inOrder.remove(wave);
            }
        }
    }

    /** Forgets a wave, so that its shuffle's next reducer starts a new one. */
    void end(Wave wave) {
        for (Blocks blocks : wave.allFiles()) {
            blocks.evict(0, wave.partitions());
            blocksByFile.remove(blocks.file);
        }
        inOrder.remove(wave);
    }

    /** Shares out free memory: to running reducers, and then to those that come next. Returns whether any got some. */
    boolean admit(long nowNanos) {
        for (int i = inOrder.size() - 1; i >= 0 && unreservedBytes() < 0; ) {
            i -= inOrder.get(i).retreat() ? 0 : 1;
        }
        long before = unreservedBytes();
        if ((double) before >= BATCH_SHARE * (double) admittedBytesMax && admit(true, nowNanos)) {
            admit(false, nowNanos);
        }
        return unreservedBytes() < before;
    }

    /** Follows the plan's tiers, and frees what idle reducers and abandoned shuffles hold. */
    void sweep(long nowNanos) {
        inOrder.sort(Comparator.comparingInt(wave -> host.tierOf(wave.shuffle)));
        boolean needed = inOrder.stream().anyMatch(wave -> nextToAdmit(wave, true) != Wave.NONE);
        for (Wave wave : List.copyOf(inOrder)) {
            if (nowNanos - wave.activeNanos > IDLE_MAX_NANOS) {
                end(wave);
            } else if (needed) {
                wave.giveUpIdle(nowNanos - PATIENCE_NANOS - SEEK_NANOS * (wave.files() + fillSeeks));
            }
        }
    }

    /** Returns whether there was room for all. */
    private boolean admit(boolean onlyRunning, long nowNanos) {
        for (int i = 0; i < inOrder.size(); i++) {
            Wave wave = inOrder.get(i);
            for (int next = nextToAdmit(wave, onlyRunning); next != Wave.NONE; next = nextToAdmit(wave, onlyRunning)) {
                if (wave.unservedBytes(next) > unreservedBytes()) {
                    return false;
                }
                wave.admit(next, nowNanos);
            }
        }
        return true;
    }

    private int nextToAdmit(Wave wave, boolean onlyRunning) {
        // A partition that needs more than half of the memory could share a seek with no other.
        int partition = wave.nextToAdmit(admittedBytesMax / 2);
        return onlyRunning && !wave.isRunning(partition) ? Wave.NONE : partition;
    }

    private long unreservedBytes() {
        long bytes = admittedBytesMax;
        for (int i = 0; i < inOrder.size(); i++) {
            bytes -= inOrder.get(i).reservedBytes;
        }
        return bytes;
    }

    private static boolean overtakes(Wave newer, Wave older) {
        if (older.unservedBytes() > FAR_LARGER * newer.unservedBytes()) {
            return true;
        }
        return newer.startedNanos - older.startedNanos < SIMULTANEOUS_NANOS
                && newer.shuffle < older.shuffle
                && newer.unservedBytes() <= FAR_LARGER * older.unservedBytes();
    }

    private boolean couldPay(List<MapOutput> files) {
        int partitions = files.get(0).partitions();
        if (partitions < 2 || (long) files.size() * partitions > BLOCKS_PER_WAVE_MAX) {
            return false;
        }
        long partitionBytes = files.stream()
                        .mapToLong(file -> file.sizeBytes(0, file.partitions()))
                        .sum()
                / partitions;
        return partitionBytes / files.size() < blockBytesMax / 2 && partitionBytes <= admittedBytesMax / 2;
    }
}
