package io.foreflow.protocol.client;

import io.foreflow.protocol.Protocol;
import java.util.OptionalLong;

/** Times the probes of one connection, to tell whether it is too slow for a lease. */
final class RoundTrips {
    /** With a longer round trip, a lease ends before its renewal comes. */
    private static final long SLOW_NANOS = Protocol.LEASE_NANOS - Protocol.RENEWAL_NANOS;

    /** In a row, so that neither a storm nor a pause makes agents change their ways. */
    private static final int SLOW_PROBES_MAX = 5;

    private OptionalLong probedNanos = OptionalLong.empty();
    private long answeredNanos;
    private int slowProbes;

    void probed(long nowNanos) {
        probedNanos = OptionalLong.of(probedNanos.orElse(nowNanos));
    }

    void answered(long nowNanos) {
        if (probedNanos.isPresent()) {
            boolean inARow = followsAnAnswer(probedNanos.getAsLong());
            slowProbes = nowNanos - probedNanos.getAsLong() > SLOW_NANOS ? (inARow ? slowProbes : 0) + 1 : 0;
            probedNanos = OptionalLong.empty();
            answeredNanos = nowNanos;
        }
    }

    boolean areTooSlow() {
        return slowProbes >= SLOW_PROBES_MAX;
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
