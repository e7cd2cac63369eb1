package io.foreflow.lab.simulator.clock;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the same few jobs side by side, thousands of times a second. A pool's hand-offs would cost as much as the jobs,
 * so helpers spin between rounds. Each starts with its own job, whose data is in its core's cache, and then takes any
 * that is left, so that a helper which the system has set aside holds nobody up.
 */
final class ZoneThreads implements AutoCloseable {
    private static final int SPINS_BEFORE_SLEEP = 20_000;
    private static final long SLEEP_NANOS = 50_000;
    /** Longs in a cache line. */
    private static final int SPACING = 8;

    private static final long CLOSED = -1;

    private final List<Runnable> jobs;
    private final AtomicLongArray takenInRound;
    private final AtomicInteger unfinished = new AtomicInteger();
    private long started;
    private volatile long round;
    private volatile @Nullable Throwable failure;

    /** The caller joins the helpers in {@link #finish}, so there may be none. */
    ZoneThreads(List<Runnable> jobs, int helpers) {
        this.jobs = jobs;
        this.takenInRound = new AtomicLongArray(jobs.size() * SPACING);
        int members = helpers + 1;
        for (int member = 1; member < members; member++) {
            int firstJob = member * jobs.size() / members;
            Thread helper =
                    new Thread(() -> help(firstJob), Thread.currentThread().getName() + "-" + member);
            helper.setDaemon(true);
            helper.start();
        }
    }

    void start() {
        unfinished.set(jobs.size());
        round = ++started;
    }

    /** Returns when every job has run once since {@link #start}, and throws what any of them threw. */
    void finish() {
        work(0, started);
        for (int spins = 0; unfinished.get() > 0; ) {
            spins = pause(spins);
        }
        if (failure instanceof Error error) {
            throw error;
        } else if (failure instanceof RuntimeException exception) {
            throw exception;
        }
    }

    @Override
    public void close() {
        round = CLOSED;
    }

    private void help(int firstJob) {
        long done = 0;
        int spins = 0;
        for (long current = round; current != CLOSED; current = round) {
            if (current == done) {
                spins = pause(spins);
            } else {
                work(firstJob, current);
                done = current;
                spins = 0;
            }
        }
    }

    private void work(int firstJob, long current) {
        for (int turn = 0; turn < jobs.size(); turn++) {
            int job = (firstJob + turn) % jobs.size();
            if (takenInRound.get(job * SPACING) == current - 1
                    && takenInRound.compareAndSet(job * SPACING, current - 1, current)) {
                try {
                    jobs.get(job).run();
                } catch (RuntimeException | Error e) {
                    failure = e;
                }
                unfinished.decrementAndGet();
            }
        }
    }

    private static int pause(int spins) {
        if (spins < SPINS_BEFORE_SLEEP) {
            Thread.onSpinWait();
            return spins + 1;
        }
        LockSupport.parkNanos(SLEEP_NANOS);
        return spins;
    }
}
