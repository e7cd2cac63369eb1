package io.foreflow.hook.gate;

import io.foreflow.hook.protocol.Events;

/**
 * One connection's DSCP. It goes on from the connection's thread, which alone knows that the socket is still its own. It
 * comes off from any thread, since the connection's may spend seconds in one {@code sendfile}.
 */
final class Mark {
    private final Gate gate;
    private final Book book;
    private final Connection connection;
    private volatile int dscp;

    Mark(Gate gate, Book book, Connection connection) {
        this.gate = gate;
        this.book = book;
        this.connection = connection;
    }

    synchronized void put(int wanted, Lease under) {
        set(under.allowsMarks(book.clockNanos.getAsLong()) ? wanted : 0);
        book.noteMarked();
    }

    synchronized void takeOff() {
        if (dscp != 0) {
            set(0);
        }
    }

    /** After a pause of the whole server, the connection's thread may run before the one that keeps the lease. */
    void takeOffIfLapsed() {
        if (dscp != 0 && !book.lease().allowsMarks(book.clockNanos.getAsLong())) {
            takeOff();
        }
    }

    private void set(int wanted) {
        int result = tryToSet(wanted) ? wanted : Events.UNMARKABLE;
        book.tell(gate, agent -> agent.marked(gate.number, result));
    }

    private boolean tryToSet(int wanted) {
        try {
            connection.mark(wanted);
            dscp = wanted;
            return true;
        } catch (Exception | LinkageError e) {
            book.complain(gate.framework, "a socket takes no mark: " + e);
            return false;
        }
    }
}
