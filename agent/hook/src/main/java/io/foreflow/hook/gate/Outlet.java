package io.foreflow.hook.gate;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * The way from a gate to a server that may limit its unsent answers, and close connections beyond that. Without an agent its
 * disks keep the count down. So once paced, a request goes on when the socket has taken the answer before it, which is as soon
 * as its own could be sent. The connection's thread owns it.
 */
public final class Outlet {
    /** Each takes less memory than the answer that the server would keep in its place. */
    private static final int WAITING_MAX = 1 << 16;

    private final boolean hasLimit;
    private final Consumer<Object> server;
    private final ArrayDeque<Object> waiting = new ArrayDeque<>(2);
    private int unsent;

    /** For good, since what an agent has read ahead outlasts it. */
    private boolean isPaced;

    private boolean isSending;

    public Outlet(boolean hasLimit, Consumer<Object> server) {
        this.hasLimit = hasLimit;
        this.server = server;
    }

    /** Takes a request that the server will answer once. */
    public void add(Object request, boolean isScheduled) {
        isPaced |= hasLimit && isScheduled;
        waiting.add(request);
        send();
    }

    public boolean isPaced() {
        return isPaced;
    }

    /** The socket has taken the whole of an answer. */
    public void sent() {
        unsent = Math.max(0, unsent - 1);
        send();
    }

    public void closed() {
        waiting.clear();
    }

    /** The server may answer at once, and so come back into this object. */
    private void send() {
        if (isSending) {
            return;
        }
        isSending = true;
        try {
            while (!waiting.isEmpty() && (!isPaced || unsent == 0 || waiting.size() > WAITING_MAX)) {
                unsent++;
                server.accept(waiting.remove());
            }
        } finally {
            isSending = false;
        }
    }
}
