package io.foreflow.agent.hooks;

import io.foreflow.agent.session.Timers;
import java.util.ArrayDeque;
import java.util.Deque;

/** Spreads over short turns of the loop the work that a closed connection leaves, which may be a million requests. */
final class Endings {
    private static final int REQUESTS_PER_TURN = 1000;

    private record Ending(int requests, Runnable work) {}

    private final Timers timers;
    private final Deque<Ending> waiting = new ArrayDeque<>();
    private int turnRequests;

    Endings(Timers timers) {
        this.timers = timers;
    }

    /** Does the work, which gives up so many requests, now or after all that is waiting. */
    void add(int requests, Runnable work) {
        waiting.add(new Ending(requests, work));
        goOn();
    }

    private void goOn() {
        while (!waiting.isEmpty() && turnRequests < REQUESTS_PER_TURN) {
            Ending next = waiting.remove();
            if (turnRequests == 0 && next.requests > 0) {
                timers.execute(() -> {
                    turnRequests = 0;
                    goOn();
                });
            }
            turnRequests += next.requests;
            next.work.run();
        }
    }
}
