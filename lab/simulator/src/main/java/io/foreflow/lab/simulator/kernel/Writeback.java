package io.foreflow.lab.simulator.kernel;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** One host's dirty pages. They go to their disks a file at a time, and writers wait while there are too many. */
final class Writeback {
    /** About what a disk's own write cache takes. */
    private static final long IN_FLIGHT_BYTES_PER_DISK = 32_000_000;

    private final long limitBytes;
    private final long inFlightMaxBytes;
    private final BiConsumer<Extent, Runnable> disks;

    /** In the order in which the files became dirty. */
    private final Map<CachedFile, Deque<Extent>> unwritten = new LinkedHashMap<>();

    private final Deque<Runnable> writers = new ArrayDeque<>();
    private long dirtyBytes;
    private long inFlightBytes;

    /** @param disks writes an extent, and then runs the action */
    Writeback(long limitBytes, int diskCount, BiConsumer<Extent, Runnable> disks) {
        this.limitBytes = limitBytes;
        this.inFlightMaxBytes = IN_FLIGHT_BYTES_PER_DISK * diskCount;
        this.disks = disks;
    }

    long dirtyBytes() {
        return dirtyBytes;
    }

    /** Runs the writer as soon as it may add an extent. */
    void admit(Runnable writer) {
        writers.add(writer);
        advance();
    }

    void add(Extent extent) {
        dirtyBytes += extent.sizeBytes();
        unwritten.computeIfAbsent(extent.file, file -> new ArrayDeque<>()).add(extent);
    }

    /** Writes the file's pages now, or forgets them if it has been deleted. */
    void flush(CachedFile file) {
        while (unwritten.containsKey(file)) {
            writeNext(file);
        }
    }

    private void advance() {
        while (!writers.isEmpty() && dirtyBytes <= limitBytes) {
            writers.remove().run();
        }
        while (!unwritten.isEmpty()
                && inFlightBytes < inFlightMaxBytes
                && dirtyBytes - inFlightBytes > limitBytes / 2) {
            writeNext(unwritten.keySet().iterator().next());
        }
    }

    private void writeNext(CachedFile file) {
        Deque<Extent> extents = Objects.requireNonNull(unwritten.get(file));
        Extent extent = extents.remove();
        if (extents.isEmpty()) {
            unwritten.remove(file);
        }
        long bytes = extent.sizeBytes();
        inFlightBytes += bytes;
        disks.accept(extent, () -> {
            inFlightBytes -= bytes;
            dirtyBytes -= bytes;
            advance();
        });
    }
}
