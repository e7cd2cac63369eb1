package io.foreflow.protocol;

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
    private long expiryNanos;

    /** A session that has had no answer yet expires one lease after it began. */
    Lease(long lengthNanos, long nowNanos) {
        this.lengthNanos = lengthNanos;
        this.expiryNanos = nowNanos + lengthNanos;
    }

    long nextNonce(long nowNanos) {
        lastNonce++;
        sentNanos[(int) (lastNonce % REMEMBERED)] = nowNanos;
        return lastNonce;
    }

    /** {@link Long#MAX_VALUE} for a nonce that was never sent, or too long ago to remember. */
    long ageNanos(long nonce, long nowNanos) {
        boolean known = nonce > 0 && nonce <= lastNonce && lastNonce - nonce < REMEMBERED;
        return known ? nowNanos - sentNanos[(int) (nonce % REMEMBERED)] : Long.MAX_VALUE;
    }

    /** Returns whether the nonce is still good, and if so runs the lease to its end. */
    boolean renew(long nonce, long nowNanos) {
        long ageNanos = ageNanos(nonce, nowNanos);
        if (ageNanos >= lengthNanos) {
            return false;
        }
        expiryNanos = nowNanos + Math.max(lengthNanos - ageNanos, remainingNanos(nowNanos));
        return true;
    }

    long remainingNanos(long nowNanos) {
        return expiryNanos - nowNanos;
    }
}
