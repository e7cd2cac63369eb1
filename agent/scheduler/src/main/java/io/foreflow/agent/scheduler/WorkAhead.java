package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a disk that nobody waits for busy with what will be asked of it next. Frameworks launch
 * reducers in the order of their partitions, so it goes through a shuffle's files side by side from their beginnings.
 */
final class WorkAhead implements ReadPolicy {
    /** The rest of the memory is kept for reducers that are running. */
    private static final double MEMORY_SHARE = 0.8;

    /** Larger blocks are passed over. A few would fill the memory, and would save no seeks. */
    private static final int BLOCKS_IN_MEMORY_MIN = 128;

    private final BlockCache cache;
    private final Runs runs;
    private final SpareRuns spareRuns;
    private final GangReads gangs;
    private final Guide guide;
    private final Gates gates;

    /** How far one file has been looked at. Nothing is lacking before that. */
    private static final class Cursor {
        final LocalOutput output;
        int partition;

        Cursor(LocalOutput output) {
            this.output = output;
        }
    }

    /** By disk and shuffle, the files that may lack blocks, the one that is furthest behind first. */
    private final PerDisk<Map<LocalShuffle, PriorityQueue<Cursor>>> unread =
            new PerDisk<>(disk -> new LinkedHashMap<>());

    WorkAhead(BlockCache cache, Runs runs, SpareRuns spareRuns, GangReads gangs, Guide guide, Gates gates) {
        this.spareRuns = spareRuns;
        this.cache = cache;
        this.runs = runs;
        this.gangs = gangs;
        this.guide = guide;
        this.gates = gates;
    }

    /** The memory that blocks may have which no running reducer needs. */
    static double spareBytes(BlockCache cache, GangReads gangs) {
        return MEMORY_SHARE * cache.capacityBytes() - gangs.queuedBytes();
    }

    /** The file is to be read, from its beginning. */
    void want(LocalOutput output) {
        unread.of(output.disk)
                .computeIfAbsent(
                        output.shuffle, key -> new PriorityQueue<>(1, Comparator.comparingInt(at -> at.partition)))
                .add(new Cursor(output));
    }

    void forget(LocalShuffle shuffle) {
        unread.all().forEach(files -> files.remove(shuffle));
    }

    @Override
    public @Nullable Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        long roomBytes = (long) spareBytes(cache, gangs) - cache.heldBytes();
        if (waiter != null || roomBytes <= 0 || !gates.isAmongBusiest(disk)) {
            return null;
        }
        Map<LocalShuffle, PriorityQueue<Cursor>> files = unread.of(disk);
        while (!files.isEmpty()) {
            LocalShuffle shuffle = furthestBehind(files, Collections.min(files.keySet(), this::compare));
            Block range = nextRange(Objects.requireNonNull(files.get(shuffle)));
            if (range != null) {
                return range.sizeBytes() <= roomBytes && !spareRuns.hasTwoFronts(shuffle) ? range : null;
            }
            files.remove(shuffle);
        }
        return null;
    }

    /** Shuffles that are being read go first, in the plan's order. */
    private int compare(LocalShuffle one, LocalShuffle other) {
        int started = Boolean.compare(one.seen.isEmpty(), other.seen.isEmpty());
        return started != 0 ? started : Long.compare(guide.rankOf(one), guide.rankOf(other));
    }

    /** A join's reducers read two shuffles, which must be equally far ahead. */
    private static LocalShuffle furthestBehind(Map<LocalShuffle, PriorityQueue<Cursor>> files, LocalShuffle first) {
        return files.entrySet().stream()
                .filter(entry -> entry.getKey() == first || entry.getKey().isReadWith(first))
                .min(Comparator.comparingInt(entry -> entry.getValue().element().partition))
                .orElseThrow()
                .getKey();
    }

    /** The next run of the file that is furthest behind. */
    private @Nullable Block nextRange(PriorityQueue<Cursor> files) {
        for (Cursor file = files.peek(); file != null; file = files.peek()) {
            int end = file.output.file.partitions();
            int from = Math.max(file.partition, file.output.shuffle.launches.oldFront());
            int next = file.output.removed ? end : cache.nextLacking(file.output, from);
            while (next < end && file.output.sizeBytes(next) > blockBytesMax(file.output)) {
                next = cache.nextLacking(file.output, next + 1);
            }
            if (next == file.partition && next < end) {
                return rangeFrom(file.output, next);
            }
            files.remove();
            file.partition = next;
            if (next < end) {
                files.add(file);
            }
        }
        return null;
    }

    /** Hadoop's requests go through the cache anyway, and its reducers leave the disks idle while they start. */
    private long blockBytesMax(LocalOutput output) {
        return output.file.hasSlowStartingReducers()
                ? cache.capacityBytes() / 8
                : Math.max(runs.usualBytes / 4, cache.capacityBytes() / BLOCKS_IN_MEMORY_MIN);
    }

    private Block rangeFrom(LocalOutput output, int first) {
        if (gangs.haveRoom() && !output.shuffle.seen.isEmpty()) {
            return spareRuns.lengthened(output, first);
        }
        Gangs shape = gangs.gangsOf(output.shuffle);
        int end = shape.areSingle() ? Integer.MAX_VALUE : shape.endOf(first);
        return runs.extend(output, first, first + 1, 2 * runs.usualBytes, partition -> partition < end);
    }
}
