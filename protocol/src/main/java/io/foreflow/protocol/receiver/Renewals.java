package io.foreflow.protocol.receiver;

import io.foreflow.protocol.Protocol;
import java.util.random.RandomGenerator;

/** When a receiver asks for its lease again. No call brings the next time forward. */
final class Renewals {
    private final RandomGenerator random;
    private long dueNanos;

    /** Each has a phase of its own, kept across sessions, so that a failover does not line all renewals up. */
    Renewals(RandomGenerator random, long nowNanos) {
        this.random = random;
        this.dueNanos = nowNanos + random.nextLong(Protocol.RENEWAL_NANOS);
    }

    long untilDueNanos(long nowNanos) {
        return dueNanos - nowNanos;
    }

    boolean takeIfDue(long nowNanos) {
        boolean due = nowNanos - dueNanos >= 0;
        if (due) {
            dueNanos += ((nowNanos - dueNanos) / Protocol.RENEWAL_NANOS + 1) * Protocol.RENEWAL_NANOS;
        }
        return due;
    }

    /** Whether asking now would put off the next time. The new phase is a little random, or a storm would align them. */
    boolean takeEarly(long nowNanos) {
        long jitterNanos = Protocol.RENEWAL_NANOS / 4;
        boolean worthwhile = dueNanos - nowNanos <= Protocol.RENEWAL_NANOS - jitterNanos;
        if (worthwhile) {
            dueNanos = nowNanos + Protocol.RENEWAL_NANOS - random.nextLong(jitterNanos);
        }
        return worthwhile;
    }
}
