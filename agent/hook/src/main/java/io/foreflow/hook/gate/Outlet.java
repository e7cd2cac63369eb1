package io.foreflow.hook.gate;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The way from a gate to a server that counts its unsent answers, and closes connections when they are too many. Without an
 * agent its disks keep that count down. So beside one, a request goes on when the socket has taken the answer before it, which
 * is as soon as its own could be sent. The connection's thread owns it.
 */
public final class Outlet {
    /** Each takes less memory than the answer that the server would keep in its place. */
    private static final int WAITING_MAX = 1 << 16;

    private final Gate gate;
    private final AtomicLong serversUnsent;
    private final long serversLimit;
    private final Consumer<Object> server;
    private final ArrayDeque<Object> waiting = new ArrayDeque<>(2);
    private int unsent;
    private boolean hasPaced;
    private boolean isSending;
    private boolean isClosed;

    /**
     * @param serversUnsent is shared by all of a server's connections
     * @param serversLimit is {@code Long.MAX_VALUE} if there is none
     */
    public Outlet(Gate gate, AtomicLong serversUnsent, long serversLimit, Consumer<Object> server) {
        this.gate = gate;
        this.serversUnsent = serversUnsent;
        this.serversLimit = serversLimit;
        this.server = server;
        gate.outlet = this;
    }

    /** Takes a request that the server will answer once. */
    public void add(Object request) {
        waiting.add(request);
        send(serversLimit / 2);
    }

    /** The socket has taken the whole of an answer. */
    public void sent() {
        if (unsent > 0) {
            count(-1);
            send(serversLimit / 2);
        }
    }

    public void closed() {
        isClosed = true;
        waiting.clear();
        count(-unsent);
    }

    /** Whether its socket is free, and other connections' answers are in the way. */
    boolean lacksRoom() {
        return unsent == 0 && !waiting.isEmpty();
    }

    /** One that has waited gets room that those who are sending leave alone, so that they take turns. */
    void tryAgain() {
        send(serversLimit - serversLimit / 4);
    }

    /** The server may answer at once, and so come back into this object. */
    private void send(long room) {
        if (isSending) {
            return;
        }
        isSending = true;
        try {
            while (!isClosed && !waiting.isEmpty() && !mustWait(room)) {
                count(1);
                server.accept(waiting.remove());
            }
        } finally {
            isSending = false;
        }
        if (!waiting.isEmpty()) {
            gate.watchOutlet();
        }
    }

    private boolean mustWait(long room) {
        boolean isAsked = gate.isAskedToHold();
        hasPaced |= isAsked;
        // What an agent has read ahead outlasts it, and so does the danger from the limit.
        if (!(isAsked || (hasPaced && hasLimit())) || waiting.size() > WAITING_MAX) {
            return false;
        }
        return unsent > 0 || (serversUnsent.get() >= room && !gate.isSignOfLifeDue());
    }

    private boolean hasLimit() {
        return serversLimit != Long.MAX_VALUE;
    }

    private void count(int more) {
        unsent += more;
        if (hasLimit()) {
            serversUnsent.addAndGet(more);
        }
    }
}
