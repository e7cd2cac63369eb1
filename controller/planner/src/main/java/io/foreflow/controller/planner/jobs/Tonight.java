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
        /** When it ends if all goes as usual, and if each job takes its longest. */
        double endSeconds;

        double lateEndSeconds;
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
    double restOfJobSeconds(Part part, ShuffleProgress shuffle) {
        return part.job.shuffles.isEmpty()
                ? Math.max(0, part.job.tookSeconds - elapsedSeconds(part) - shuffle.aloneSeconds())
                : part.job.secondsAfter(times.positionOf(shuffle) + 1);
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
        double startSeconds =
                job.predecessors.isEmpty() ? job.startSeconds - intoNightSeconds : Double.NEGATIVE_INFINITY;
        double lateStartSeconds = startSeconds;
        for (RecurringJob predecessor : job.predecessors) {
            Part before = parts.get(predecessor.index);
            if (before.endSeconds > startSeconds) {
                startSeconds = before.endSeconds;
                part.gate = before;
            }
            lateStartSeconds = Math.max(lateStartSeconds, before.lateEndSeconds);
        }
        if (part.run.isPresent() && part.run.get().getEndMillis() != 0) {
            part.state = State.ENDED;
            part.endSeconds = part.lateEndSeconds = (part.run.get().getEndMillis() - nowMillis) / 1e3;
        } else if (part.run.isPresent()) {
            part.state = State.RUNNING;
            part.needSeconds = needSeconds(part);
            double shareLeft = part.needSeconds / Math.max(part.needSeconds, Math.max(1, job.secondsAfter(0)));
            part.endSeconds = Math.max(part.needSeconds, shareLeft * job.tookSeconds);
            part.lateEndSeconds = Math.max(part.needSeconds, shareLeft * job.longestSeconds);
            comingBytes += job.bytesAfter(times.count(part.sample().getId()));
        } else if (!routine.expects(job)
                || startSeconds < -GRACE_SECONDS - routine.lagSeconds
                || job.successors.stream()
                        .anyMatch(next -> parts.get(next.index).run.isPresent())) {
            part.state = State.ABSENT;
            part.endSeconds = startSeconds;
            part.lateEndSeconds = lateStartSeconds;
        } else {
            double lagSeconds = job.predecessors.isEmpty() ? 0 : routine.lagSeconds / 2;
            part.needSeconds = lagSeconds + job.secondsAfter(0);
            part.endSeconds = Math.max(0, startSeconds + lagSeconds) + job.tookSeconds;
            part.lateEndSeconds = Math.max(0, lateStartSeconds + 2 * lagSeconds) + job.longestSeconds;
            comingBytes += job.bytesAfter(0);
        }
    }

    private double needSeconds(Part part) {
        RecurringJob job = part.job;
        String id = part.sample().getId();
        ShuffleProgress shuffle = newestByJobId.get(id);
        if (shuffle != null && shuffle.isFetching()) {
            return RecurringJob.SHUFFLE_MARGIN * shuffle.aloneSeconds() + restOfJobSeconds(part, shuffle);
        }
        int done = shuffle == null ? times.count(id) : times.positionOf(shuffle);
        return Math.max(
                job.secondsAfter(0) - elapsedSeconds(part),
                done < job.shuffles.size()
                        ? job.secondsAfter(done) - job.shuffles.get(done).getLeadSeconds()
                        : 0);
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
