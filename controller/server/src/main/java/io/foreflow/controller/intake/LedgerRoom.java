package io.foreflow.controller.intake;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Keeps the ledger within {@code transfers_max}, by also counting the transfers on their way to it. Safe from any thread. */
public final class LedgerRoom {
    private final long transfersMax;
    private final LongSupplier entered;
    private final AtomicLong reserved = new AtomicLong();
    private final AtomicLong committed = new AtomicLong();
    private final AtomicBoolean refused = new AtomicBoolean();

    public LedgerRoom(long transfersMax, LongSupplier entered) {
        this.transfersMax = transfersMax;
        this.entered = entered;
    }

    public long left() {
        // In this order, a transfer that is being entered is counted twice and never missed.
        return Math.max(0, transfersMax - reserved.get() - entered.getAsLong());
    }

    public boolean reserve(int transfers) {
        if (reserved.addAndGet(transfers) + entered.getAsLong() <= transfersMax) {
            return true;
        }
        release(transfers);
        refused.set(true);
        return transfers == 0;
    }

    /** Whether it is full, or has had too little room for a report since the last call. */
    public boolean takeShortage() {
        return refused.getAndSet(false) || left() == 0;
    }

    /** For those that will never be committed. */
    void release(long transfers) {
        reserved.addAndGet(-transfers);
    }

    public void committed(int transfers) {
        committed.addAndGet(transfers);
    }

    /** Releases what was committed before {@code enter} began to enter it. */
    public void settle(Runnable enter) {
        long transfers = committed.getAndSet(0);
        enter.run();
        release(transfers);
    }
}
