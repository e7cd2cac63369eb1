package io.foreflow.hook.protocol;

/** What an agent asks of a hook. No order can change a byte, and one that names nothing that is open is ignored. */
public interface Orders {
    /** The longest that one renewal lasts. It leaves half of the promised 200 ms to a server that is short of cores. */
    int LEASE_MILLIS = 100;

    /** Releases the whole of a stream. */
    int ALL = Integer.MAX_VALUE;

    /** The most that a hook grants of {@link #welcome}'s quiet time. */
    int QUIET_MILLIS_MAX = 30_000;

    /** The most that a hook grants of {@link #welcome}'s limit. */
    int LIMIT_MILLIS_MAX = 170_000;

    /** The most that a hook grants of {@link #renew}'s time to gather. */
    int GATHER_MILLIS_MAX = 100;

    /**
     * Always first.
     *
     * @param version what the agent will speak, which is no newer than the hook's
     * @param quietMillis a client that waits for held requests gets a sign of life after hearing nothing for so long
     * @param limitMillis no request is held for longer
     */
    void welcome(int version, int quietMillis, int limitMillis);

    /** When the next renewal was sent, by the agent's monotonic clock. One that has no date runs from when it is read. */
    default void date(long sentNanos) {}

    /** Asks for {@link Events#probed}. */
    default void probe() {}

    /**
     * Holds last only for {@link #LEASE_MILLIS} from the latest renewal.
     *
     * @param hold whether requests wait for {@link #release}; if not, the hook only tells of them
     * @param gatherMillis how long the hook may gather events into one batch
     * @param marksMillis how long marks may stay on, at most the lease
     */
    void renew(boolean hold, int gatherMillis, int marksMillis);

    /** Lets a stream's requests go, up to and including this chunk's, even those that have yet to come. */
    void release(long stream, int chunk);

    /** Sets the DSCP of what the server sends on a connection, from 0 to 63. */
    void mark(long connection, int dscp);
}
