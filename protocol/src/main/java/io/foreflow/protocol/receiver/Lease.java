package io.foreflow.protocol.receiver;

/**
 * One session's nonces. A lease runs from when the receiver <em>sent</em> the nonce that the leader echoes, so no delay
 * on the way, and no pause at either end, can lengthen it.
 */
final class Lease {
    /** More than are ever sent within one lease. */
    private static final int REMEMBERED = 16;

    private final long lengthNanos;
    private final long[] sentNanos = new long[REMEMBERED];
    private long lastNonce;
    private long sinceNanos;

    /** Until a nonce is echoed it runs from now, when the first is sent. */
    Lease(long lengthNanos, long nowNanos) {
        this.lengthNanos = lengthNanos;
        this.sinceNanos = nowNanos;
    }

    long nextNonce(long nowNanos) {
        lastNonce++;
        sentNanos[(int) (lastNonce % REMEMBERED)] = nowNanos;
        return lastNonce;
    }

    /** A nonce that was never sent, or too long ago to remember, renews nothing. A shortened lease runs from that much earlier. */
    void renew(long nonce, long shortenedNanos) {
        if (nonce > 0 && nonce <= lastNonce && lastNonce - nonce < REMEMBERED) {
            sinceNanos += Math.max(0, sentNanos[(int) (nonce % REMEMBERED)] - shortenedNanos - sinceNanos);
        }
    }

    /** Since the newest echoed nonce was sent. */
    long ageNanos(long nowNanos) {
        return nowNanos - sinceNanos;
    }

    long remainingNanos(long nowNanos) {
        return lengthNanos - ageNanos(nowNanos);
    }
}
