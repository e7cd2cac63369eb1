package io.foreflow.lab.emulator.disk;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which ranges of which files have been read ahead, within a budget. It holds no data: the real server still supplies
 * every byte, and a cached byte only skips the emulated disk. A byte takes up budget from when it is reserved until it
 * is released.
 */
final class EmulatedCache {
    private final long capacityBytes;

    /** Disjoint ranges, as each start's end. */
    private final Map<Path, NavigableMap<Long, Long>> rangesByFile = new HashMap<>();

    private long usedBytes;
    private long readBytes;
    private long servedBytes;

    EmulatedCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    boolean reserve(long bytes) {
        if (bytes > capacityBytes - usedBytes) {
            return false;
        }
        usedBytes += bytes;
        return true;
    }

    void release(long bytes) {
        usedBytes -= bytes;
    }

    /** Adds reserved bytes that the disk has read. */
    void add(Path file, long offset, long bytes) {
        readBytes += bytes;
        drop(file, offset, bytes);
        NavigableMap<Long, Long> ranges = rangesByFile.computeIfAbsent(file, path -> new TreeMap<>());
        Map.Entry<Long, Long> before = ranges.lowerEntry(offset);
        ranges.put(before != null && before.getValue() == offset ? before.getKey() : offset, offset + bytes);
    }

    /** Removes what it has of a range and returns how much that was. The caller serves or releases those bytes. */
    long take(Path file, long offset, long bytes) {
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
        return taken;
    }

    void served(long bytes) {
        servedBytes += bytes;
        release(bytes);
    }

    void drop(Path file, long offset, long bytes) {
        release(take(file, offset, bytes));
    }

    void dropAll() {
        rangesByFile.values().forEach(ranges -> ranges.forEach((from, to) -> release(to - from)));
        rangesByFile.clear();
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
