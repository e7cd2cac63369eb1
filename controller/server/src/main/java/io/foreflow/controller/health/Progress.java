package io.foreflow.controller.health;

import java.util.concurrent.atomic.AtomicLong;

/** Shows whether one part of a controller still moves. It counts looks and not time, so a pause of the whole process is no stall. */
public final class Progress {
    /** A second's worth. */
    private static final int STALLED_LOOKS = 4;

    final String name;
    private final AtomicLong steps = new AtomicLong();

    // The watchdog's.
    private long seenSteps;
    private long idleLooks;

    Progress(String name) {
        this.name = name;
    }

    /** Safe from any thread. */
    public void step() {
        steps.incrementAndGet();
    }

    /** Returns whether it has stalled. */
    boolean look() {
        long now = steps.get();
        idleLooks = now == seenSteps ? idleLooks + 1 : 0;
        seenSteps = now;
        return idleLooks >= STALLED_LOOKS;
    }
}
