package io.foreflow.protocol.client;

import io.foreflow.protocol.Protocol;
import java.util.OptionalLong;

/** Times the probes of one connection, to tell whether it is too slow for a lease. */
final class RoundTrips {
    /** With a longer round trip, a lease ends before its renewal comes. */
    static final long SLOW_NANOS = Protocol.LEASE_NANOS - Protocol.RENEWAL_NANOS;

    private OptionalLong probedNanos = OptionalLong.empty();
    private long answeredNanos;
    private int slowProbes;

    void probed(long nowNanos) {
        probedNanos = OptionalLong.of(probedNanos.orElse(nowNanos));
    }

    /** Returns how many probes in a row have been slow, or 0 if none was waiting. */
    int answered(long nowNanos) {
        if (probedNanos.isEmpty()) {
            return 0;
        }
        boolean inARow = followsAnAnswer(probedNanos.getAsLong());
        slowProbes = nowNanos - probedNanos.getAsLong() > SLOW_NANOS ? (inARow ? slowProbes : 0) + 1 : 0;
        probedNanos = OptionalLong.empty();
        answeredNanos = nowNanos;
        return slowProbes;
    }

    /** One slow probe is no sign, since the first on a connection often is. */
    boolean areSlowLately(long nowNanos) {
        return slowProbes > 1 && followsAnAnswer(nowNanos);
    }

    /** No probe is sent while a lease lasts, which shows that the connection was quick meanwhile. */
    private boolean followsAnAnswer(long nanos) {
        return nanos - answeredNanos < 2 * Protocol.PROBE_NANOS;
    }
}
