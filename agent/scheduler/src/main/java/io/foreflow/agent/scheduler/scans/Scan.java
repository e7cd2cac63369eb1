package io.foreflow.agent.scheduler.scans;

import io.foreflow.agent.scheduler.queue.Transfer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A client's read of bytes {@code [start, end)} of a table's file. Its source extends it, to carry out what is decided. */
public abstract class Scan {
    final String file;
    final long fileBytes;

    /** A read beyond this brings in all from here on. */
    final long footerStart;

    final long start;
    final long end;

    /** Those that take memory, oldest first. */
    final Queue<Run> runs = new ArrayDeque<>(2);

    /** The reader is done with all before this. */
    long position;

    /** Runs have been begun for all before this. */
    long begunTo;

    /** Its next run, while some of that waits in its disk's order. */
    @Nullable
    Transfer waiting;
    /** Whether its pages stay, however crowded the cache is. */
    boolean isReadAgain;

    /** Whether it is taken to need no disk. */
    boolean isCached;

    boolean wasLastRunCached;

    /** Whether a run that took no turn has yet to show that. */
    boolean isTrying;

    protected Scan(String file, long fileBytes, long footerStart, long start, long end) {
        this.file = file;
        this.fileBytes = fileBytes;
        this.footerStart = footerStart;
        this.start = start;
        this.end = end;
        position = start;
        begunTo = start;
    }

    /** Reads the run into the cache, and lets the reader go as far as its end. {@link DiskScans#loadEnded} must follow, later. */
    protected abstract void load(Run run);

    protected abstract void drop(Run run);

    /** Whether it is to ask for no turn at the disk yet. If so, {@link DiskScans#goOn} must follow, later. */
    protected boolean isHeldBack() {
        return false;
    }

    /** Whether it is sure to be read in runs. */
    public boolean isLong() {
        return !mayStopEarly() && end - start > DiskScans.SHORT_BYTES_MAX;
    }

    /** A client that reads a stream asks for all the rest of the file, and hangs up when it has what it wants. */
    boolean mayStopEarly() {
        return end == fileBytes;
    }
}
