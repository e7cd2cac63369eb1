package io.foreflow.lab.simulator.kernel;

import io.foreflow.lab.simulator.flow.Flow;
import io.foreflow.lab.simulator.flow.SimulatedDisk;
import org.jspecify.annotations.Nullable;

/**
 * Sends one range of a file, as {@code sendfile} does, in a series of flows. Each comes from memory, or keeps behind the
 * read that brings its pages, or else is a stream of the disk.
 */
public final class FileSender implements Flow.Listener {
    /** It hears of the last flow's end alone. */
    public interface Owner extends Flow.Listener {
        /** The flow crosses no link yet. */
        void opened(Flow flow);

        /** Some has been sent, and some is left. */
        void progressed();
    }

    /** Of a range that is still being read, the owner hears each time that this much has been sent. */
    private static final long PROGRESS_BYTES = 16_000_000;

    private final PageCache cache;
    private final CachedFile file;
    private final long start;
    private final long end;
    private final Owner owner;

    // The present flow's range.
    private long from;
    private long to;

    private @Nullable Flow flow;
    private boolean isBehindRead;
    private boolean stopped;

    public FileSender(PageCache cache, CachedFile file, long start, long end, Owner owner) {
        this.cache = cache;
        this.file = file;
        this.start = start;
        this.end = end;
        this.owner = owner;
        from = start;
    }

    public Owner owner() {
        return owner;
    }

    /** Null while it waits for a read. */
    public @Nullable Flow flow() {
        return flow;
    }

    public long sentBytes() {
        return from - start + (flow == null ? 0 : flow.sentBytes());
    }

    /** Call it once, to begin. */
    public void send() {
        if (stopped) {
            return;
        }
        cache.touch(file, from, end);
        long residentEnd = from + file.residentBytes(from, end);
        DiskRequest read = residentEnd == end ? null : file.requestAt(residentEnd);
        if (read != null && read.flow != null && residentEnd - from <= PROGRESS_BYTES) {
            follow(read, residentEnd);
        } else if (residentEnd > from || from == end) {
            open(cache.memory, residentEnd == end ? end : Math.min(residentEnd, from + PROGRESS_BYTES));
            cache.send(file, from, to);
        } else {
            owner.movingChanged(false);
            if (read != null) {
                read.followers.add(this::send);
            } else {
                open(cache.diskOf(file), from + file.absentBytes(from, end));
            }
        }
    }

    /** The owner hears no more. */
    public void stop() {
        stopped = true;
        closeFlow();
    }

    /** Whether its next byte lies in this range. */
    boolean isWithin(CachedFile other, long first, long last) {
        long position = start + sentBytes();
        return file == other && position >= first && position < Math.min(last, end);
    }

    /** Its stream has come to pages that are on their way. */
    void lookAgain() {
        closeFlow();
        send();
    }

    @Override
    public void finished() {
        flow = null;
        from = to;
        if (!isBehindRead) {
            goOn();
        }
    }

    @Override
    public void heldBackChanged() {
        owner.heldBackChanged();
    }

    @Override
    public void movingChanged(boolean moving) {
        owner.movingChanged(moving);
    }

    private void goOn() {
        if (from == end) {
            owner.finished();
            return;
        }
        owner.progressed();
        if (file.absentBytes(from, end) > 0) {
            // A real agent has heard of the progress all along, so this one may answer it first.
            cache.clock.after(0, this::send);
        } else {
            send();
        }
    }

    private void follow(DiskRequest read, long residentEnd) {
        long readEnd = Math.min(end, read.end);
        open(cache.memory, readEnd).keepBehind(read.flow);
        cache.send(file, from, residentEnd);
        cache.sendOnArrival(read, residentEnd, readEnd);
        isBehindRead = true;
        read.waiters.add(() -> {
            isBehindRead = false;
            if (flow != null) {
                flow.keepBehind(null);
            } else if (!stopped) {
                goOn();
            }
        });
    }

    private Flow open(SimulatedDisk source, long flowEnd) {
        to = flowEnd;
        Flow opened = source.open(to - from, this);
        flow = opened;
        owner.opened(opened);
        return opened;
    }

    private void closeFlow() {
        if (flow != null) {
            from += flow.sentBytes();
            flow.abort();
            flow = null;
        }
    }
}
