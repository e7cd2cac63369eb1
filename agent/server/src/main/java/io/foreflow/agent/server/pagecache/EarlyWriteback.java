package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.TaskFiles;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Keeps one disk's short-lived files off the disk. For up to 200 partitions, a Spark map fills a scratch file for each,
 * copies them into its output and deletes them, all within seconds. Once dirty memory passes its threshold the kernel
 * writes every dirty file, so each of those costs several small writes, and its task waits for them to delete it. Just
 * short of the threshold, this writes the maps' outputs instead, and then no more scratch files than it must.
 * journal/map-stage.md has what each rule gains.
 *
 * <p>It only chooses what the kernel was about to write, and changes no file.
 */
final class EarlyWriteback implements Chore.Round {
    /** With fewer scratch files than this on the host, the kernel's own order costs little. */
    static final int SCRATCH_FILES_LEAST = 32;

    /** The parts of the kernel's threshold at which outputs and scratch files are written, and down to which the latter are. */
    private static final double OUTPUT_SHARE = 0.33;

    private static final double SCRATCH_SHARE = 0.8;
    private static final double SCRATCH_RELIEVED_SHARE = 0.76;

    /** An unfinished output is written in multiples of this, so that the device gets whole requests. */
    private static final long OUTPUT_STEP_BYTES = 2 << 20;

    /** Less than this is not worth an operation of the disk. */
    private static final long SCRATCH_LEAST_BYTES = 16 << 10;

    /** A file's first write costs a second operation when the file is deleted, and later writes do not. */
    private static final int WRITTEN_WEIGHT = 2;

    /** Files that are younger than this count as about equally old. */
    private static final long YOUNG_NANOS = 100_000_000;

    /** Ranking looks at every scratch file, which takes milliseconds. */
    private static final long RANKING_LIFE_NANOS = 60_000_000;

    /** Between two tasks there may be no scratch file for a moment. */
    private static final long LINGER_NANOS = 2_000_000_000L;

    /** It pauses for as long as tasks that write a byte a nanosecond need to reach the threshold, within these bounds. */
    private static final long PAUSE_MIN_NANOS = 1_000_000;

    private static final long PAUSE_MAX_NANOS = 100_000_000;

    /**
     * When this many of the last 16 writes were slow to start, the disk's queue is full. That holds the kernel back too,
     * which then merges small writes and gets to few scratch files in time, so it is left alone for a while.
     */
    private static final int SLOW_WRITES_MAX = 10;

    static final long STAND_ASIDE_NANOS = 30_000_000_000L;

    /** Says how much memory is dirty now. */
    interface Gauge {
        DirtyMemory read() throws IOException;
    }

    interface Writer {
        /** Starts to write what is dirty of the file before {@code end}. Returns whether the kernel took that at once. */
        boolean start(Path path, long end);
    }

    private record Candidate(Path path, double worth) {}

    private final TaskFiles files;
    private final int disks;
    private final int filesLeast;
    private final Gauge gauge;
    private final Writer writer;

    /** How far each file has been written. Tasks only append. */
    private final Object2LongMap<Path> writtenBytes = new Object2LongOpenHashMap<>();

    /** The scratch files that are worth writing, the best first. */
    private final Queue<Candidate> ranked =
            new PriorityQueue<>(Comparator.comparingDouble(Candidate::worth).reversed());

    /** A bit for each of the last 16 writes. */
    private short slowWrites;

    private long rankedNanos;
    private boolean isNeeded;
    private long neededNanos;

    /** @param disks how many the host has, over which tasks spread their scratch files evenly */
    EarlyWriteback(TaskFiles files, int disks, Gauge gauge, Writer writer) {
        this.files = files;
        this.disks = disks;
        this.filesLeast = (SCRATCH_FILES_LEAST + disks - 1) / disks;
        this.gauge = gauge;
        this.writer = writer;
    }

    @Override
    public int scratchFilesNeeded() {
        return isNeeded ? 0 : filesLeast;
    }

    @Override
    public long run(long nowNanos) throws IOException {
        if (files.scratch().size() >= filesLeast) {
            isNeeded = true;
            neededNanos = nowNanos;
        } else if (!isNeeded || nowNanos - neededNanos > LINGER_NANOS) {
            isNeeded = false;
            writtenBytes.clear();
            ranked.clear();
            return PAUSE_MAX_NANOS;
        }
        DirtyMemory dirty = gauge.read();
        if (dirty.bytesAbove(OUTPUT_SHARE) > 0 && writeOutputs()) {
            dirty = gauge.read();
        }
        if (dirty.bytesAbove(SCRATCH_SHARE) > 0) {
            writeScratch(dirty.bytesAbove(SCRATCH_RELIEVED_SHARE) / disks, nowNanos);
        }
        if (isQueueFull()) {
            slowWrites = 0;
            return STAND_ASIDE_NANOS;
        }
        return Math.max(PAUSE_MIN_NANOS, Math.min(PAUSE_MAX_NANOS, -dirty.bytesAbove(SCRATCH_SHARE)));
    }

    /** Outputs must reach the disk anyway. Returns whether any was written. */
    private boolean writeOutputs() {
        if (writtenBytes.size() > 2 * (files.scratch().size() + files.outputs().size())) {
            writtenBytes
                    .keySet()
                    .removeIf(path ->
                            !files.scratch().contains(path) && !files.outputs().contains(path));
        }
        List<Path> finished = files.takeFinished();
        finished.forEach(path -> write(path, Long.MAX_VALUE));
        boolean wrote = !finished.isEmpty();
        for (Path path : files.outputs()) {
            long end = files.sizeBytes(path) / OUTPUT_STEP_BYTES * OUTPUT_STEP_BYTES;
            if (end > writtenBytes.getLong(path)) {
                write(path, end);
                wrote = true;
            }
        }
        return wrote;
    }

    private void writeScratch(long bytes, long nowNanos) {
        if (Math.abs(nowNanos - rankedNanos) > (ranked.isEmpty() ? RANKING_LIFE_NANOS / 4 : RANKING_LIFE_NANOS)) {
            rank(nowNanos);
            rankedNanos = nowNanos;
        }
        for (long leftBytes = bytes; leftBytes > 0 && !ranked.isEmpty() && !isQueueFull(); ) {
            Path path = ranked.remove().path;
            long unwrittenBytes = unwrittenBytes(path);
            if (unwrittenBytes >= SCRATCH_LEAST_BYTES) {
                write(path, writtenBytes.getLong(path) + unwrittenBytes);
                leftBytes -= unwrittenBytes;
            }
        }
    }

    /**
     * The largest go first, since each costs one operation. So do the oldest: a map that lingers is waiting for the disk
     * already, and its memory may let a new one finish without touching the disk at all.
     */
    private void rank(long nowNanos) {
        ranked.clear();
        for (Path path : files.scratch()) {
            long bytes = unwrittenBytes(path);
            if (bytes >= SCRATCH_LEAST_BYTES) {
                double worth = (double) bytes * (files.ageNanos(path, nowNanos) + YOUNG_NANOS);
                ranked.add(new Candidate(path, writtenBytes.containsKey(path) ? WRITTEN_WEIGHT * worth : worth));
            }
        }
    }

    /** Without the page that its task is still filling. */
    private long unwrittenBytes(Path path) {
        return (files.sizeBytes(path) & -Kernel.PAGE_BYTES) - writtenBytes.getLong(path);
    }

    private boolean isQueueFull() {
        return Integer.bitCount(slowWrites & 0xffff) >= SLOW_WRITES_MAX;
    }

    private void write(Path path, long end) {
        slowWrites = (short) (slowWrites << 1 | (writer.start(path, end) ? 0 : 1));
        writtenBytes.put(path, end);
    }
}
