package io.foreflow.hook.netty.linked;

/** One option of a socket that holds a DSCP. A site may have given it a value, as with {@code tcp_reflect_tos}, which returns when a mark comes off. */
public final class TrafficClass {
    private static final int ECN_BITS = 2;
    private static final int UNREAD = -1;

    /** Reads the option. */
    public interface Reader {
        int read() throws ReflectiveOperationException;
    }

    private volatile int own = UNREAD;

    /** What to set the option to. Ask for each of a socket's before setting any, since two may be one. */
    public int valueFor(int dscp, Reader option) throws ReflectiveOperationException {
        if (own == UNREAD) {
            own = option.read();
        }
        return dscp == 0 ? own : dscp << ECN_BITS;
    }
}
