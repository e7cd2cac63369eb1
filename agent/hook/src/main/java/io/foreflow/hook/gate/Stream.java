package io.foreflow.hook.gate;

import io.foreflow.hook.protocol.Events;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The chunks that one accepted call opened. */
final class Stream {
    final Gate gate;
    final long number;
    /** The server's own name for it. */
    final long key;

    final int chunks;
    final byte[] call;
    final long openedNanos;

    // Written on the connection's thread under a lock, so that a replay agrees with the events after it.
    int asked;
    int answered;
    int sent;
    boolean ended;
    private Events agent = Book.NOBODY;

    // The connection's thread's.
    final ArrayDeque<Held> held = new ArrayDeque<>(2);
    int lastHeld = -1;

    // Written by the thread that reads orders.
    volatile int released = -1;
    final AtomicBoolean awaitsLook = new AtomicBoolean();

    Stream(Gate gate, long number, long key, int chunks, byte[] call, long openedNanos) {
        this.openedNanos = openedNanos;
        this.gate = gate;
        this.number = number;
        this.key = key;
        this.chunks = chunks;
        this.call = call;
    }

    /** Returns what this agent must hear of it first. */
    synchronized Consumer<Events> introduceTo(Events next) {
        int askedSoFar = asked;
        int answeredSoFar = answered;
        agent = next;
        return to -> to.opened(gate.number, number, chunks, askedSoFar, answeredSoFar, call);
    }

    synchronized void asked(boolean isHeld, boolean inLine) {
        agent.asked(number, asked++, isHeld, inLine);
    }

    synchronized void passed(int chunk, Events.Reason reason) {
        agent.passed(number, chunk, reason);
    }

    synchronized void progressed(int chunk, long bytes) {
        agent.progress(number, chunk, bytes);
    }

    synchronized void answered(int chunk, long bytes) {
        if (bytes != Events.FAILED && sent == chunk) {
            sent++;
        }
        answered++;
        agent.answered(number, chunk, bytes);
    }

    /** About what a stream takes, with its entries in tables. */
    static long heapBytes(byte[] call) {
        return 400L + call.length;
    }
}
