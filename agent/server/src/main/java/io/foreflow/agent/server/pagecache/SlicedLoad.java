package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.agent.scheduler.disk.DiskOrder;
import io.foreflow.agent.scheduler.disk.Transfer;
import io.foreflow.agent.server.Cache.Range;
import io.foreflow.agent.session.Timers;
import java.util.concurrent.CompletableFuture;

/** A load on its way through its disk's order. The event loop owns this. */
final class SlicedLoad extends Transfer {
    final CompletableFuture<Outcome> ended = new CompletableFuture<>();
    private final Range range;
    private final DiskPages pages;
    private final DiskOrder order;
    private final Timers timers;
    private long begunTo;
    private int slices;
    private long diskBytes;
    private boolean hasFailed;

    SlicedLoad(Range range, DiskPages pages, DiskOrder order, Timers timers) {
        this.range = range;
        this.pages = pages;
        this.order = order;
        this.timers = timers;
        begunTo = range.offset();
    }

    @Override
    protected long beginSlice(long bytes) {
        long leftBytes = range.end() - begunTo;
        // A disk that is limited in operations pays for a part of a piece as for a whole one.
        long pieceBytes = pages.device().pieceBytes();
        long sizeBytes = leftBytes - pieceBytes <= bytes
                ? leftBytes
                : Math.max(1, bytes / pieceBytes) * pieceBytes - begunTo % Kernel.PAGE_BYTES;
        slices++;
        pages.load(range.file(), begunTo, begunTo + sizeBytes)
                .thenAccept(outcome -> timers.execute(() -> sliceEnded(sizeBytes, outcome)));
        begunTo += sizeBytes;
        return sizeBytes;
    }

    @Override
    protected boolean hasMore() {
        return begunTo < range.end();
    }

    private void sliceEnded(long sizeBytes, Outcome outcome) {
        hasFailed |= outcome == Outcome.FAILED;
        diskBytes += outcome == Outcome.FROM_DISK ? sizeBytes : 0;
        order.sliceEnded(sizeBytes, outcome, timers.nanoTime());
        if (--slices == 0 && !hasMore()) {
            Outcome read = 2 * diskBytes >= range.lengthBytes() ? Outcome.FROM_DISK : Outcome.WAS_CACHED;
            ended.complete(hasFailed ? Outcome.FAILED : read);
        }
    }
}
