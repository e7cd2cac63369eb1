package io.foreflow.agent.scheduler.inventory;

import it.unimi.dsi.fastutil.objects.Reference2LongLinkedOpenHashMap;
import java.util.function.Consumer;

/** Shares out the heap that the marks on blocks take, among all of a host's shuffles. One that has no book gets no marks. */
public final class BookSpace {
    /** A block's marks take about a byte. */
    private static final long BYTES_MAX = 128_000_000;

    private static final long REDUCER_BYTES = 100;

    /** A shuffle that was used this lately is not forgotten for another. */
    private static final long IN_USE_NANOS = 5_000_000_000L;

    private static final int LOOKS_PER_CALL_MAX = 256;

    /** The one that was used longest ago is first. */
    private final Reference2LongLinkedOpenHashMap<LocalShuffle> booked = new Reference2LongLinkedOpenHashMap<>();

    private final Consumer<LocalShuffle> forget;
    private final Consumer<LocalShuffle> refused;
    private long bytes;

    /** @param forget frees the marks of a shuffle that has lost its book */
    public BookSpace(Consumer<LocalShuffle> forget, Consumer<LocalShuffle> refused) {
        this.forget = forget;
        this.refused = refused;
    }

    /** The shuffle is being written or read. Returns whether it has a book. */
    public boolean use(LocalShuffle shuffle, long nowNanos) {
        long neededBytes = shuffle.blocks
                + shuffle.partitions()
                + REDUCER_BYTES * (shuffle.reducers.size() + shuffle.logged.size() + shuffle.split.size());
        shuffle.usedNanos = nowNanos;
        if (neededBytes <= booked.getAndMoveToLast(shuffle)) {
            return true;
        }
        remove(shuffle);
        // A new one may take half of what the others have left, so that there is always room for one more.
        if (2 * neededBytes > BYTES_MAX || !makeRoom((shuffle.seen.isEmpty() ? 2 : 1) * neededBytes, nowNanos)) {
            takeBook(shuffle);
            refused.accept(shuffle);
            return false;
        }
        booked.put(shuffle, neededBytes);
        bytes += neededBytes;
        shuffle.hasBook = true;
        return true;
    }

    public void remove(LocalShuffle shuffle) {
        bytes -= booked.removeLong(shuffle);
    }

    private boolean makeRoom(long freeBytes, long nowNanos) {
        for (int looks = Math.min(booked.size(), LOOKS_PER_CALL_MAX);
                looks > 0 && bytes + freeBytes > BYTES_MAX;
                looks--) {
            LocalShuffle oldest = booked.firstKey();
            if (nowNanos - oldest.usedNanos < IN_USE_NANOS) {
                break;
            } else if (oldest.openFetches > 0) {
                oldest.usedNanos = nowNanos;
                booked.getAndMoveToLast(oldest);
            } else {
                remove(oldest);
                takeBook(oldest);
            }
        }
        return bytes + freeBytes <= BYTES_MAX;
    }

    private void takeBook(LocalShuffle shuffle) {
        if (shuffle.hasBook) {
            shuffle.hasBook = false;
            forget.accept(shuffle);
            shuffle.forgetReducers();
        }
    }
}
