package io.foreflow.lab.protocolsim;

import io.foreflow.controller.raft.logic.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One process, from its start to its death. Its threads interleave at random, and stop together when it is paused. */
final class Life {
    private static final long HANDOVER_MAX_NANOS = 200_000;

    private final Timeline time;
    private final List<Strand> strands = new ArrayList<>();
    private boolean alive = true;
    private long pausedUntilNanos;

    Life(Timeline time) {
        this.time = time;
    }

    boolean isAlive() {
        return alive;
    }

    void end() {
        alive = false;
    }

    void pause(long spanNanos) {
        pausedUntilNanos = Math.max(pausedUntilNanos, time.now() + spanNanos);
    }

    /** Holds up one thread, as a slow planner or a busy disk would. */
    void stallOneThread(long spanNanos) {
        strands.get(time.random.nextInt(strands.size())).stalledUntilNanos = time.now() + spanNanos;
    }

    Strand newStrand() {
        Strand strand = new Strand();
        strands.add(strand);
        return strand;
    }

    /** A thread. */
    final class Strand implements Loop {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private long stalledUntilNanos;

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (tasks.size() == 1) {
                time.after(time.random.nextLong(HANDOVER_MAX_NANOS), this::runNext);
            }
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            time.after(delayNanos, () -> execute(task));
        }

        void every(long periodNanos, Runnable task) {
            schedule(
                    () -> {
                        task.run();
                        every(periodNanos, task);
                    },
                    periodNanos);
        }

        /** Keeps the thread busy after the current task. */
        void spend(long spanNanos) {
            stalledUntilNanos = Math.max(stalledUntilNanos, time.now() + spanNanos);
        }

        private void runNext() {
            long waitNanos = Math.max(pausedUntilNanos, stalledUntilNanos) - time.now();
            if (!alive) {
                return;
            }
            if (waitNanos <= 0) {
                tasks.element().run();
                tasks.remove();
            }
            if (!tasks.isEmpty()) {
                time.after(Math.max(0, waitNanos) + time.random.nextLong(HANDOVER_MAX_NANOS / 10), this::runNext);
            }
        }
    }
}
