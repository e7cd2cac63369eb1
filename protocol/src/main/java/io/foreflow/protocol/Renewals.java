package io.foreflow.protocol;

import java.util.random.RandomGenerator;

/** When a receiver asks for its lease again. No call brings the next time forward. */
final class Renewals {
    private final RandomGenerator random;
    private long periodNanos = Protocol.RENEWAL_NANOS;
    private long dueNanos;

    /** Each has a phase of its own, kept across sessions, so that a failover does not line all renewals up. */
    Renewals(RandomGenerator random, long nowNanos) {
        this.random = random;
        this.dueNanos = nowNanos + random.nextLong(periodNanos);
    }

    void setPeriod(long wantedNanos) {
        periodNanos = Protocol.clampRenewal(wantedNanos);
    }

    long untilDueNanos(long nowNanos) {
        return dueNanos - nowNanos;
    }

    boolean takeIfDue(long nowNanos) {
        boolean due = nowNanos - dueNanos >= 0;
        if (due) {
            dueNanos += ((nowNanos - dueNanos) / periodNanos + 1) * periodNanos;
        }
        return due;
    }

    /** Whether asking now would put off the next time. The new phase is a little random, or a storm would align them. */
    boolean takeEarly(long nowNanos) {
        long jitterNanos = periodNanos / 4;
        boolean worthwhile = dueNanos - nowNanos <= periodNanos - jitterNanos;
        if (worthwhile) {
            dueNanos = nowNanos + periodNanos - random.nextLong(jitterNanos);
        }
        return worthwhile;
    }
}
