package io.foreflow.lab.simulator.clock;

/** Runs an action at one simulated time, which may be changed as often as needed. */
public final class Timer {
    static final int IDLE = -1;

    private final Clock clock;
    final Runnable action;
    int position = IDLE;
    /** Timers set for the same time fire in the order in which they were set. */
    long sequence;

    Timer(Clock clock, Runnable action) {
        this.clock = clock;
        this.action = action;
    }

    /** Replaces any earlier setting. A delay beyond {@link Clock#HORIZON_NANOS} means never. */
    public void setIn(long delayNanos) {
        if (delayNanos >= Clock.HORIZON_NANOS) {
            cancel();
        } else {
            clock.schedule(this, clock.nowNanos() + Math.max(0, delayNanos));
        }
    }

    public void cancel() {
        if (isSet()) {
            clock.remove(this);
        }
    }

    public boolean isSet() {
        return position != IDLE;
    }

    /** {@link Long#MAX_VALUE} if it is not set. */
    public long remainingNanos() {
        return isSet() ? clock.dueNanos(this) - clock.nowNanos() : Long.MAX_VALUE;
    }
}
