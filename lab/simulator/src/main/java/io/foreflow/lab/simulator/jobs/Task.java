package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.Timer;

/** A map or a reducer. It waits for a slot, and its compute stands still while its machine does. */
abstract class Task {
    private static final long NOT_COMPUTING = Long.MAX_VALUE;

    private final Timer timer;
    private Runnable afterCompute = () -> {};
    private long frozenNanosLeft = NOT_COMPUTING;
    private boolean frozen;
    private int attempts;

    final RunningJob running;

    Task(Clock clock, RunningJob running) {
        this.running = running;
        timer = clock.timer(() -> afterCompute.run());
    }

    /** Called when it gets a slot, and again if its machine restarts. */
    abstract void begin();

    final void compute(long nanos, Runnable then) {
        afterCompute = then;
        if (frozen) {
            frozenNanosLeft = nanos;
        } else {
            timer.setIn(nanos);
        }
    }

    /** The same action, which does nothing once this attempt has ended. */
    final Runnable inThisAttempt(Runnable action) {
        int attempt = attempts;
        return () -> {
            if (attempt == attempts) {
                action.run();
            }
        };
    }

    /** Ends this attempt, wherever it has got to. */
    void stop() {
        attempts++;
        timer.cancel();
        frozenNanosLeft = NOT_COMPUTING;
    }

    final boolean isFrozen() {
        return frozen;
    }

    final boolean isComputing() {
        return timer.isSet();
    }

    final void setFrozen(boolean nowFrozen) {
        if (nowFrozen && !frozen) {
            frozenNanosLeft = timer.remainingNanos();
            timer.cancel();
        } else if (frozen && !nowFrozen) {
            timer.setIn(frozenNanosLeft);
        }
        frozen = nowFrozen;
    }
}
