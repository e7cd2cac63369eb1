package io.foreflow.protocol.receiver;

import io.foreflow.protocol.Protocol;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Each new session costs the leader a commit and a snapshot, so a receiver whose sessions keep failing asks less often. */
final class Backoff {
    private static final long SOUND_SESSION_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WAIT_MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final RandomGenerator random;
    private long ceilingNanos;
    private long openedNanos;
    private long dueNanos;

    Backoff(RandomGenerator random, long nowNanos) {
        this.random = random;
        this.dueNanos = nowNanos;
    }

    void opened(boolean withNewLeader, long nowNanos) {
        openedNanos = nowNanos;
        if (withNewLeader) {
            ceilingNanos = 0;
        }
    }

    void ended(long nowNanos) {
        boolean sound = nowNanos - openedNanos >= SOUND_SESSION_NANOS;
        ceilingNanos = sound ? 0 : Math.min(WAIT_MAX_NANOS, Math.max(Protocol.RENEWAL_NANOS, 2 * ceilingNanos));
        dueNanos = nowNanos + random.nextLong(ceilingNanos + 1);
    }

    boolean isOver(long nowNanos) {
        return nowNanos - dueNanos >= 0;
    }
}
