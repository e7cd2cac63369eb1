package io.foreflow.hook.hdfs;

import io.foreflow.hook.gate.Book;
import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.protocol.BlockCall;
import java.io.IOException;

/** A read that the agent hears of, as a connection with one stream. Its thread waits before each chunk that is held. */
final class GatedRead {
    private static final long KEY = 0;

    /** What all the holds of one read may come to. It leaves the thread time to wake within 4 s. */
    private static final long PATIENCE_NANOS = 3_900_000_000L;

    /** A DataNode rounds a read outwards, to whole checksums. So a chunk's first packet begins up to this far before it. */
    private static final int ROUNDING_BYTES = 4095;

    private final BlockCall call;
    private final WaitingThread thread = new WaitingThread();
    private final Gate gate;
    private int asked;
    private boolean isHeld;
    private boolean wasHeld;
    private long patienceNanos = PATIENCE_NANOS;

    GatedRead(Book book, BlockCall call) throws IOException {
        this.call = call;
        gate = new Gate(book, BlockCall.FRAMEWORK, thread, request -> isHeld = false, this::signOfLife);
        gate.opened(KEY, call.chunks(), call.encode());
    }

    /** Returns when the DataNode may send the packet at this offset. */
    void reach(long offset) throws InterruptedException {
        while (asked <= call.chunkAt(Math.min(offset + ROUNDING_BYTES, call.end - 1))) {
            askForNextChunk();
            awaitRelease();
        }
    }

    void askForNextChunk() {
        isHeld = gate.holds(KEY, asked++, false, this);
        wasHeld |= isHeld;
    }

    void awaitRelease() throws InterruptedException {
        while (isHeld) {
            long beganNanos = System.nanoTime();
            thread.runNextTask(patienceNanos);
            patienceNanos -= System.nanoTime() - beganNanos;
            if (patienceNanos <= 0) {
                gate.holdNoMore();
            }
        }
    }

    /** HDFS has no empty reply, so the only one is the rest of the read. */
    private void signOfLife() {
        patienceNanos = 0;
    }

    /** Whether the agent sees to reading it. */
    boolean isScheduled() {
        return wasHeld && gate.mayHold(KEY);
    }

    void end() {
        gate.closed();
    }
}
