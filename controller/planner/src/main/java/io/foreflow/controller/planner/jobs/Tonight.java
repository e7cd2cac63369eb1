package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tonight at one moment: the routine, less what has been done. Every time is in seconds from now. */
final class Tonight {
    /** A job that is this late, beyond its usual lag, is taken not to run tonight. It counts again if it does start. */
    private static final double GRACE_SECONDS = 30;

    enum State {
        WAITING,
        RUNNING,
        ENDED,
        ABSENT
    }

    /** One recurring job's part in tonight. */
    static final class Part {
        final RecurringJob job;
        final Optional<JobRun> run;
        State state = State.WAITING;
        /** What it still needs if its shuffles go first. */
        double needSeconds;
        /** The longest chain of waiting jobs after it, if their shuffles go first. */
        double chainSeconds;
        /** When it must end, for its own deadline and those of the jobs after it. */
        double dueSeconds = Double.POSITIVE_INFINITY;

        Estimate end = Estimate.exactly(0);
        /** The predecessor that it waits for longest. */
        @Nullable
        Part gate;

        Part(RecurringJob job, Optional<JobRun> run) {
            this.job = job;
            this.run = run;
        }

        JobRun sample() {
            return run.orElse(job.newest());
        }
    }

    /** In the routine's order. */
    final List<Part> parts;

    /** The least time in which the known jobs can all end. */
    double chainSeconds;
    /** Of the shuffles that have not been seen yet. */
    long comingBytes;

    private final Routine routine;
    private final long nowMillis;
    private final double intoNightSeconds;
    private final Map<String, Part> byJobId = new HashMap<>();
    private final Map<String, ShuffleProgress> newestByJobId = new HashMap<>();
    private final ShuffleTimes times;
    private final boolean resemblesRoutine;

    Tonight(
            Routine routine,
            Map<Identity, JobRun> runs,
            List<ShuffleProgress> shuffles,
            ShuffleTimes times,
            Nights nights,
            long nowMillis) {
        this.routine = routine;
        this.times = times;
        this.nowMillis = nowMillis;
        intoNightSeconds = nights.secondsInto(nowMillis);
        parts = routine.jobs.stream()
                .map(job -> new Part(job, Optional.ofNullable(runs.get(job.identity))))
                .toList();
        shuffles.forEach(shuffle -> newestByJobId.put(shuffle.jobId(), shuffle));
        int faithful = 0;
        for (Part part : parts) {
            part.run.ifPresent(run -> byJobId.put(run.getId(), part));
            faithful += part.run.isPresent() && !overtakesAPredecessor(part) ? 1 : 0;
            project(part);
        }
        resemblesRoutine = !parts.isEmpty() && 2 * faithful >= runs.size();
        for (int i = parts.size() - 1; i >= 0; i--) {
            addUpChain(parts.get(i));
        }
    }

    /** False with no history, and once most of tonight's jobs are unknown or out of their usual order. */
    boolean resemblesRoutine() {
        return resemblesRoutine;
    }

    Optional<Part> partOf(String jobId) {
        return Optional.ofNullable(byJobId.get(jobId));
    }

    /** What its job still needs after the shuffle's last fetch. */
    Work restOfJob(Part part, ShuffleProgress shuffle) {
        return part.job.shuffles.isEmpty()
                ? part.job.workAfter(0).plus(-elapsedSeconds(part) - shuffle.aloneSeconds(), 0)
                : part.job.workAfter(times.positionOf(shuffle) + 1);
    }

    /** Gives each job the earliest of its own time of day and those that its successors need. */
    void meetDeadlines(Function<JobRun, OptionalDouble> deadlineSeconds) {
        for (int i = parts.size() - 1; i >= 0; i--) {
            Part part = parts.get(i);
            if (part.state != State.ABSENT) {
                deadlineSeconds.apply(part.sample()).ifPresent(seconds -> part.dueSeconds = seconds);
            }
            waitingAfter(part)
                    .forEach(next -> part.dueSeconds = Math.min(part.dueSeconds, next.dueSeconds - next.needSeconds));
        }
    }

    private void project(Part part) {
        RecurringJob job = part.job;
        Estimate start = Estimate.exactly(
                job.predecessors.isEmpty() ? job.startSeconds - intoNightSeconds : Double.NEGATIVE_INFINITY);
        for (RecurringJob predecessor : job.predecessors) {
            Part before = parts.get(predecessor.index);
            if (part.gate == null || before.end.expected() > part.gate.end.expected()) {
                part.gate = before;
            }
            start = start.max(before.end);
        }
        if (part.run.isPresent() && part.run.get().getEndMillis() != 0) {
            part.state = State.ENDED;
            part.end = Estimate.exactly((part.run.get().getEndMillis() - nowMillis) / 1e3);
        } else if (part.run.isPresent()) {
            part.state = State.RUNNING;
            Work left = workLeft(part);
            part.needSeconds = left.seconds();
            part.end = job.timeFor(left);
            comingBytes += job.bytesAfter(times.count(part.sample().getId()));
        } else if (!routine.expects(job)
                || start.usual() < -GRACE_SECONDS - routine.lagSeconds
                || job.successors.stream()
                        .anyMatch(next -> parts.get(next.index).run.isPresent())) {
            part.state = State.ABSENT;
            part.end = start;
        } else {
            double lagSeconds = job.predecessors.isEmpty() ? 0 : routine.lagSeconds / 2;
            part.needSeconds = lagSeconds + job.workAfter(0).seconds();
            part.end = start.plus(Estimate.exactly(lagSeconds))
                    .max(Estimate.exactly(0))
                    .plus(job.timeFor(job.workAfter(0)));
            comingBytes += job.bytesAfter(0);
        }
    }

    private Work workLeft(Part part) {
        RecurringJob job = part.job;
        String id = part.sample().getId();
        ShuffleProgress shuffle = newestByJobId.get(id);
        if (shuffle != null && shuffle.isFetching()) {
            return restOfJob(part, shuffle).plus(0, shuffle.aloneSeconds());
        }
        int done = shuffle == null ? times.count(id) : times.positionOf(shuffle);
        Work left = job.workAfter(done);
        double computedSeconds = (nowMillis - times.lastFetchMillis(part.sample())) / 1e3;
        return left.plus(
                -Math.min(
                        computedSeconds,
                        done < job.shuffles.size() ? job.shuffles.get(done).getLeadSeconds() : left.computeSeconds()),
                0);
    }

    private void addUpChain(Part part) {
        waitingAfter(part)
                .forEach(next -> part.chainSeconds = Math.max(part.chainSeconds, next.needSeconds + next.chainSeconds));
        if (part.state != State.ENDED) {
            double waitSeconds = part.state == State.WAITING && part.job.predecessors.isEmpty()
                    ? Math.max(0, part.job.startSeconds - intoNightSeconds)
                    : 0;
            chainSeconds = Math.max(chainSeconds, waitSeconds + part.needSeconds + part.chainSeconds);
        }
    }

    /** A successor that has started does not wait for it after all. One that is absent passes the wait on. */
    private Stream<Part> waitingAfter(Part part) {
        return part.job.successors.stream().map(next -> parts.get(next.index)).filter(next -> next.run.isEmpty());
    }

    private boolean overtakesAPredecessor(Part part) {
        return part.job.predecessors.stream()
                .flatMap(predecessor -> parts.get(predecessor.index).run.stream())
                .anyMatch(before -> before.getEndMillis() == 0
                        || before.getEndMillis() > part.sample().getStartMillis());
    }

    private double elapsedSeconds(Part part) {
        return (nowMillis - part.sample().getStartMillis()) / 1e3;
    }
}
