package io.foreflow.lab.simulator.kernel;

import io.foreflow.lab.scenario.LinuxModel;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.flow.SimulatedDisk;

/** What a task does on a host of a {@link LinuxModel}, besides fetching. Each action runs when its step is over. */
public final class Machine {
    /** Before its columns come a Parquet file's footer, and the DataNode's checksums: their header, the footer's and the columns'. */
    private static final int READS_TO_OPEN = 4;

    private static final long OPENING_READ_BYTES = 64 << 10;
    private static final long WRITE_BYTES = 2 << 20;

    private final LinuxModel linux;
    private final PageCache cache;
    private final SimulatedDisk cores;

    public Machine(LinuxModel linux, PageCache cache, SimulatedDisk cores) {
        this.linux = linux;
        this.cache = cache;
        this.cores = cores;
    }

    /** Reads a split of a table's file, which goes on beyond it. */
    public void scan(int disk, long bytes, long key, Runnable done) {
        // A DataNode asks again when its reader is half way through.
        long windowBytes = linux.scanAhead().bytes() / 2;
        CachedFile file = new CachedFile(disk, bytes + windowBytes, key);
        open(file, READS_TO_OPEN, () -> read(file, 0, bytes, windowBytes, done));
    }

    public void compute(long nanos, Runnable done) {
        cores.open(nanos, done::run).shape(0, FlowNetwork.CORE_NANOS_PER_SECOND);
    }

    /** It is over when the last page is dirty. */
    public void write(CachedFile file, Runnable done) {
        write(file, 0, done);
    }

    /** Writes a file, reads it back and deletes it. */
    public void spill(CachedFile file, Runnable done) {
        if (file.sizeBytes == 0) {
            done.run();
            return;
        }
        write(
                file,
                () -> read(
                        file,
                        0,
                        file.sizeBytes,
                        Math.max(OPENING_READ_BYTES, linux.readAhead().bytes()),
                        () -> {
                            cache.delete(file);
                            done.run();
                        }));
    }

    private void open(CachedFile file, int reads, Runnable done) {
        CachedFile part = new CachedFile(file.disk, OPENING_READ_BYTES, Double.doubleToLongBits(file.position) + reads);
        read(part, 0, part.sizeBytes, OPENING_READ_BYTES, reads == 1 ? done : () -> open(file, reads - 1, done));
    }

    /** Keeps one window on its way beyond the one that it waits for. */
    private void read(CachedFile file, long start, long last, long windowBytes, Runnable done) {
        long end = Math.min(last, start + windowBytes);
        cache.startReading(file, start, end);
        cache.startReading(file, end, Math.min(file.sizeBytes, end + windowBytes));
        PageCache.awaitAll(
                file,
                start,
                end,
                () -> cache.clock.after(0, end == last ? done : () -> read(file, end, last, windowBytes, done)));
    }

    private void write(CachedFile file, long start, Runnable done) {
        long end = Math.min(file.sizeBytes, start + WRITE_BYTES);
        cache.write(file, start, end, end == file.sizeBytes ? done : () -> write(file, end, done));
    }
}
