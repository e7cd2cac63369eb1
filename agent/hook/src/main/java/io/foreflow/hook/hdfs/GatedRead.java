package io.foreflow.hook.hdfs;

import io.foreflow.hook.gate.Book;
import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.protocol.BlockCall;
import java.io.IOException;

/** A read that the agent hears of, as a connection with one stream. Its thread waits before each chunk that is held. */
final class GatedRead {
    private static final long KEY = 0;

    private final BlockCall call;
    private final WaitingThread thread = new WaitingThread();
    private final Gate gate;
    private int asked;
    private boolean isHeld;
    private boolean wasHeld;
    private boolean isOverdue;

    GatedRead(Book book, BlockCall call) throws IOException {
        this.call = call;
        // HDFS has no empty reply, so the only sign of life is the next chunk.
        gate = new Gate(book, BlockCall.FRAMEWORK, thread, request -> isHeld = false, () -> isOverdue = true);
        gate.opened(KEY, call.chunks(), call.encode());
    }

    void reach(long offset) throws InterruptedException {
        while (asked <= call.chunkAt(offset)) {
            isOverdue = false;
            isHeld = gate.holds(KEY, asked++, false, this);
            wasHeld |= isHeld;
            while (isHeld) {
                thread.runNextTask();
                if (isOverdue) {
                    gate.passHeld();
                }
            }
        }
    }

    /** Whether the agent sees to reading it. */
    boolean isScheduled() {
        return wasHeld && gate.mayHold(KEY);
    }

    void end() {
        gate.closed();
    }
}
