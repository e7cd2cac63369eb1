package io.foreflow.hook.gate;

import io.foreflow.hook.protocol.Events;

/**
 * One connection's DSCP. It goes on from the connection's thread, which alone knows that the socket is still its own. It
 * comes off from any thread, since the connection's may spend seconds in one {@code sendfile}.
 */
final class Mark {
    private static final int NO_ORDER = -1;

    private final Gate gate;
    private final Book book;
    private final Connection connection;
    private volatile int dscp;
    private int ordered = NO_ORDER;
    private Lease orderedUnder = Lease.NONE;

    Mark(Gate gate, Book book, Connection connection) {
        this.gate = gate;
        this.book = book;
        this.connection = connection;
    }

    /** From any thread. The latest order counts. */
    synchronized void order(int wanted, Lease under) {
        ordered = wanted;
        orderedUnder = under;
        if (wanted == 0 && dscp != 0) {
            ordered = NO_ORDER;
            set(0);
        }
    }

    /** From the connection's thread. */
    synchronized void obey() {
        if (ordered != NO_ORDER) {
            int wanted = orderedUnder.allowsMarks(book.clockNanos.getAsLong()) ? ordered : 0;
            ordered = NO_ORDER;
            set(wanted);
            book.noteMarked();
        }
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
