package io.foreflow.agent.marks;

import io.foreflow.agent.marks.SocketMarks.Flight;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;

/**
 * Follows one connection's {@code struct tcp_info}, of which Netty's own copy lacks the bytes acknowledged. The time of the
 * last acknowledgement alone shows no stall, since every request from the client repeats the old one. Pure.
 */
public final class TcpInfoReader {
    // Offsets, as in linux/tcp.h since 4.1.
    static final int PROBES = 3;
    static final int BACKOFF = 4;
    static final int RTO_MICROS = 8;
    static final int UNACKED = 24;
    static final int SACKED = 28;
    static final int LAST_DATA_SENT_MILLIS = 44;
    static final int LAST_ACK_MILLIS = 56;
    static final int BYTES_ACKED = 120;
    /** Since 4.6. An older kernel leaves it at zero, or out. */
    static final int NOTSENT_BYTES = 144;

    /** Linux answers a probe of its closed window at most twice a second, and the first ones come sooner. */
    private static final int EARLY_PROBES = 2;

    /** Requests and acknowledgements seldom come to this. */
    private static final long BULK_BYTES = 128 << 10;

    private static final long LATELY_NANOS = 250_000_000;

    private long bytesAcked = -1;
    private int sacked;
    private long progressNanos;

    public Flight read(ByteBuffer info, long nowNanos) {
        info.order(ByteOrder.nativeOrder());
        if (info.getLong(BYTES_ACKED) != bytesAcked || info.getInt(SACKED) > sacked) {
            progressNanos = nowNanos - nanosAt(info, LAST_ACK_MILLIS);
        }
        bytesAcked = info.getLong(BYTES_ACKED);
        sacked = info.getInt(SACKED);
        int unacked = info.getInt(UNACKED);
        boolean probing = unacked == 0 && info.get(PROBES) != 0 && info.get(BACKOFF) > EARLY_PROBES;
        // The kernel doubles the timeout at each attempt, but not for probes.
        long firstTimeoutMicros =
                Integer.toUnsignedLong(info.getInt(RTO_MICROS)) >> (unacked == 0 ? 0 : info.get(BACKOFF));
        return new Flight(
                probing ? 1 : unacked,
                unsentBytes(info),
                nanosAt(info, LAST_DATA_SENT_MILLIS),
                nowNanos - progressNanos,
                TimeUnit.MICROSECONDS.toNanos(firstTimeoutMicros));
    }

    /** Whether the connection has sent much or is about to, and has sent lately. */
    public static boolean isSendingInBulk(ByteBuffer info) {
        info.order(ByteOrder.nativeOrder());
        return info.getLong(BYTES_ACKED) + unsentBytes(info) >= BULK_BYTES
                && nanosAt(info, LAST_DATA_SENT_MILLIS) <= LATELY_NANOS;
    }

    private static long unsentBytes(ByteBuffer info) {
        return info.limit() > NOTSENT_BYTES ? Integer.toUnsignedLong(info.getInt(NOTSENT_BYTES)) : 0;
    }

    private static long nanosAt(ByteBuffer info, int offset) {
        return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(info.getInt(offset)));
    }
}
