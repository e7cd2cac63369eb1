package io.foreflow.lab.emulator.disk;

import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Which ranges of which files have been read ahead, within a limit. It holds no data: the real server still supplies
 * every byte, and a cached byte only skips the emulated disk.
 */
final class EmulatedCache {
    private final long capacityBytes;

    /** Disjoint ranges, as each start's end. The file that was last read into is last. */
    private final Map<Path, NavigableMap<Long, Long>> rangesByFile = new LinkedHashMap<>();

    private long usedBytes;
    private long readBytes;
    private long servedBytes;

    EmulatedCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Adds bytes that the disk has read. The files that were read into longest ago make room. */
    void add(Path file, long offset, long bytes) {
        readBytes += bytes;
        drop(file, offset, bytes);
        NavigableMap<Long, Long> ranges = Objects.requireNonNullElseGet(rangesByFile.remove(file), TreeMap::new);
        rangesByFile.put(file, ranges);
        Map.Entry<Long, Long> before = ranges.lowerEntry(offset);
        ranges.put(before != null && before.getValue() == offset ? before.getKey() : offset, offset + bytes);
        usedBytes += bytes;
        while (usedBytes > capacityBytes) {
            Map.Entry<Path, NavigableMap<Long, Long>> oldest =
                    rangesByFile.entrySet().iterator().next();
            drop(oldest.getKey(), oldest.getValue().firstKey(), usedBytes - capacityBytes);
        }
    }

    /** How many of these bytes it has in one piece, from the first on. */
    long runAt(Path file, long offset, long bytes) {
        Map.Entry<Long, Long> range =
                rangesByFile.getOrDefault(file, Collections.emptyNavigableMap()).floorEntry(offset);
        return range == null ? 0 : Math.max(0, Math.min(bytes, range.getValue() - offset));
    }

    /** Removes what it has of a range, and returns how much that was. */
    long drop(Path file, long offset, long bytes) {
        NavigableMap<Long, Long> ranges = rangesByFile.get(file);
        if (ranges == null || bytes == 0) {
            return 0;
        }
        long end = offset + bytes;
        long taken = 0;
        for (Map.Entry<Long, Long> range = ranges.lowerEntry(end);
                range != null && range.getValue() > offset;
                range = ranges.lowerEntry(end)) {
            long from = range.getKey();
            long to = range.getValue();
            taken += Math.min(to, end) - Math.max(from, offset);
            ranges.remove(from);
            if (from < offset) {
                ranges.put(from, offset);
            }
            if (to > end) {
                ranges.put(end, to);
            }
        }
        if (ranges.isEmpty()) {
            rangesByFile.remove(file);
        }
        usedBytes -= taken;
        return taken;
    }

    /** Cached bytes skip the disk once. */
    void serve(Path file, long offset, long bytes) {
        servedBytes += drop(file, offset, bytes);
    }

    long usedBytes() {
        return usedBytes;
    }

    long readBytes() {
        return readBytes;
    }

    long servedBytes() {
        return servedBytes;
    }
}
