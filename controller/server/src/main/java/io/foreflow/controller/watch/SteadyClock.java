package io.foreflow.controller.watch;

import java.util.concurrent.TimeUnit;

/** Dates agents' reports. They tell the same past again to each session, so it must not move when the time of day is set. */
final class SteadyClock {
    private final long originMillis = System.currentTimeMillis();
    private final long originNanos = System.nanoTime();

    long nowMillis() {
        return originMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos);
    }

    /** How far the time of day is ahead of this. */
    long aheadMillis() {
        return System.currentTimeMillis() - nowMillis();
    }
}
