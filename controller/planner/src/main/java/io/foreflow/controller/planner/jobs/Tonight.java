package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import java.time.Duration;
import java.time.LocalTime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Tonight at one moment: the routine, less what has been done. Every time is in seconds from now. */
final class Tonight {
    /** How late a job may be, beyond the scheduler's usual lag, before anything is concluded from that. */
    private static final double GRACE_SECONDS = 10;
    /** A pipeline that is late by this part of a usual night is taken not to run. It counts again if it does start. */
    private static final double LATE_MAX = 0.5;

    /** A run with this many times more or fewer bytes than usual is another job under the same name. */
    private static final double SIZE_FACTOR_MAX = 3;
    /** Of tonight's runs. */
    private static final double FAITHFUL_MIN = 0.6;
    /** A job that has overrun is taken to need this part of its overrun again. */
    private static final double OVERRUN_LEFT = 0.5;

    /** A job whose start varies is not late until this many deviations after its usual one. */
    private static final double START_DEVIATIONS = 2;

    /** A job that starts up to this long after the time of day in its rule has missed it, and is not a day early. */
    private static final long MISSED_MAX_MILLIS = Duration.ofHours(3).toMillis();

    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    enum State {
        WAITING,
        /** It should have started, and other jobs or a deadline wait for it. */
        LATE,
        RUNNING,
        ENDED,
        ABSENT
    }

    /** One recurring job's part in tonight. */
    static final class Part {
        final RecurringJob job;
        Optional<JobRun> run;
        /** The run is not this job's, but an unknown one that started when this job should have. */
        boolean isReplaced;

        /** That run's own rule has no deadline, so it has this job's. */
        boolean borrowsDeadline;

        State state = State.WAITING;
        /** When it could start if no job that has yet to start were to run. Infinite behind one that is running. */
        double readySeconds;
        /** The same if every start that varies were at its latest. */
        double latestReadySeconds;

        /** Its last run tonight has failed. */
        boolean hasFailed;

        /** When its run ended, or else infinity. */
        double endSeconds = Double.POSITIVE_INFINITY;
        /** A job that waits for it, or for one that waits for it, has started since it was ready. */
        boolean isPassed;

        /** That it runs, or has. One that is not expected still may, until its time has passed. */
        double chance = 1;

        Work left = new Work(0, 0);
        /** What is left if its shuffles say nothing of how far it has got, as when its plan has changed. */
        double leftByAgeSeconds;

        /** For how long it has run. */
        double ageSeconds;

        /** For how much of that it has shown no progress. */
        double unmeasuredSeconds;

        /** It is absent, but has not been for long. */
        boolean mayYetStart;

        /** What is left includes a shuffle that is being fetched. */
        boolean isMeasured;
        /** What it still needs if its shuffles go first. */
        double needSeconds;
        /** The longest chain of waiting jobs after it, if their shuffles go first. */
        double chainSeconds;
        /** The time of day by which its own rule wants it over, or infinity. */
        double deadlineSeconds;
        /** That, or the end of the duration in its rule while it runs. */
        double atRiskSeconds;
        /** When it must end, for its own deadline and those of the jobs after it. */
        double dueSeconds;

        Part(RecurringJob job, Optional<JobRun> run) {
            this.job = job;
            this.run = run;
        }

        boolean isToCome() {
            return state == State.LATE || state == State.WAITING;
        }

        String name() {
            return isReplaced ? sample().getName() + " (in place of " + job.identity + ")" : job.identity.toString();
        }

        JobRun sample() {
            return run.orElse(job.newest());
        }
    }

    /** In the routine's order. */
    final List<Part> parts;

    /** When the last of the runs so far ended, or now if one is running. */
    final double lastEndSeconds;

    /** The least time in which the known jobs can all end. */
    double chainSeconds;
    /** Of the shuffles that have not been seen yet. */
    long comingBytes;

    /** False with no history, and while many of tonight's jobs are unknown, out of their order or far from their size. */
    final boolean resemblesRoutine;

    final Routine routine;
    final long nowMillis;
    private final Nights nights;
    private final long night;
    private final Map<String, Part> byJobId = new HashMap<>();
    private final Map<String, ShuffleProgress> newestByJobId = new HashMap<>();
    private final ShuffleTimes times;

    Tonight(
            Routine routine,
            Map<Identity, JobRun> runs,
            ShuffleTimes times,
            Nights nights,
            Function<JobRun, Optional<Deadline>> deadlines,
            long nowMillis) {
        this.routine = routine;
        this.times = times;
        this.nowMillis = nowMillis;
        this.nights = nights;
        night = nights.numberAt(nowMillis);
        parts = routine.jobs.stream()
                .map(job -> new Part(job, Optional.ofNullable(runs.get(job.identity))))
                .toList();
        times.active()
                .forEach(shuffle -> newestByJobId.merge(
                        shuffle.jobId(), shuffle, BinaryOperator.maxBy(Comparator.comparingInt(times::positionOf))));
        NavigableSet<JobRun> unknown = new TreeSet<>(RunLog.BY_START);
        runs.forEach((identity, run) -> {
            if (routine.find(identity).isEmpty()) {
                unknown.add(run);
            }
        });
        lastEndSeconds = runs.values().stream()
                .mapToDouble(run -> run.getEndMillis() == 0 ? 0 : secondsTo(run.getEndMillis()))
                .max()
                .orElse(0);
        parts.forEach(part -> match(part, unknown, deadlines));
        for (int i = parts.size() - 1; i >= 0; i--) {
            Part part = parts.get(i);
            Optional<Deadline> deadline = deadlines.apply(part.borrowsDeadline ? part.job.newest() : part.sample());
            part.deadlineSeconds = deadlineSeconds(part, deadline.flatMap(Deadline::timeOfDay));
            part.atRiskSeconds = part.run
                    .filter(run -> run.getEndMillis() == 0)
                    .flatMap(run -> endOfAllowance(run, deadline))
                    .orElse(part.deadlineSeconds);
            part.isPassed = successors(part).anyMatch(next -> next.run
                    .map(run -> secondsTo(run.getStartMillis()) >= part.readySeconds)
                    .orElse(next.isPassed));
        }
        parts.forEach(this::project);
        for (int i = parts.size() - 1; i >= 0; i--) {
            addUpChain(parts.get(i));
        }
        resemblesRoutine = !parts.isEmpty() && isFaithful(Math.max(0, unknown.size() - routine.oneOffCount));
    }

    Optional<Part> partOf(String jobId) {
        return Optional.ofNullable(byJobId.get(jobId));
    }

    /** What its job still needs, beyond what the shuffle's busiest resource does. */
    Work restOfJob(Part part, ShuffleProgress shuffle) {
        if (!showsProgress(part)) {
            return new Work(part.job.workAfter(0).bestSeconds(), 0)
                    .plus(secondsTo(part.sample().getStartMillis()) - shuffle.aloneSeconds(), 0);
        }
        int position = times.positionOf(shuffle);
        return part.job.workAfter(position + 1).plus(part.job.ownDelaySeconds(position) * times.shareLeft(shuffle), 0);
    }

    long millisAt(double seconds) {
        return nowMillis + Math.round(1e3 * seconds);
    }

    /** When the clock lets it start. */
    double releaseSeconds(Part part) {
        return Double.isFinite(part.job.releaseSeconds)
                ? secondsUntil(part.job.releaseSeconds)
                : Double.NEGATIVE_INFINITY;
    }

    double secondsUntil(double secondsIntoNight) {
        return secondsTo(nights.millisAt(night, secondsIntoNight));
    }

    /** For a run that has no part, and so no usual start. One that has no start either, or runs for days, counts from now. */
    double deadlineSecondsOfStranger(JobRun run, Optional<LocalTime> deadline) {
        long startMillis = nowMillis - run.getStartMillis() < DAY_MILLIS ? run.getStartMillis() : nowMillis;
        return deadline.map(time -> secondsToFirst(time, startMillis, nights.millisAt(nights.numberAt(startMillis), 0)))
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** The soonest that a deadline which is a duration can pass, since no map output comes before the run's start. */
    Optional<Double> endOfAllowance(JobRun run, Optional<Deadline> deadline) {
        return deadline.filter(given -> given.timeOfDay().isEmpty())
                .map(given -> secondsTo(run.getStartMillis() + given.allowed().toMillis()));
    }

    private double deadlineSeconds(Part part, Optional<LocalTime> deadline) {
        return deadline.map(time -> {
                    long usualMillis = nights.millisAt(night, part.job.startSeconds);
                    long startMillis = Math.min(
                            usualMillis, part.run.map(JobRun::getStartMillis).orElse(usualMillis));
                    return secondsToFirst(time, startMillis, nights.millisAt(night, part.job.chainStartSeconds));
                })
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** The first such time after a job's start, unless one has passed shortly before, while the job was waiting its turn. */
    private double secondsToFirst(LocalTime time, long startMillis, long waitingSinceMillis) {
        long fromMillis = Math.min(startMillis, Math.max(waitingSinceMillis, startMillis - MISSED_MAX_MILLIS));
        return secondsTo(nights.firstMillisAfter(fromMillis, time));
    }

    /** On most nights a job starts without a rare one that would come after its time, so that counts only once it runs. */
    Stream<Part> predecessors(Part part) {
        return part.job.predecessors.stream()
                .map(before -> parts.get(before.index))
                .filter(before -> before.run.isPresent()
                        || routine.expects(before.job)
                        || before.job.freesSeconds <= part.job.startSeconds);
    }

    /** Finds when it was ready, and lets its user's unknown run that started then stand in for it, as after a change of name. */
    private void match(Part part, NavigableSet<JobRun> unknown, Function<JobRun, Optional<Deadline>> deadlines) {
        part.readySeconds = predecessors(part)
                .mapToDouble(before -> before.run.isPresent() ? before.endSeconds : before.readySeconds)
                .reduce(releaseSeconds(part), Math::max);
        part.latestReadySeconds = predecessors(part)
                .mapToDouble(before -> before.run.isPresent() ? before.endSeconds : before.latestReadySeconds)
                .reduce(releaseSeconds(part) + START_DEVIATIONS * part.job.releaseDeviationSeconds, Math::max);
        part.hasFailed = part.run.filter(JobRun::getFailed).isPresent();
        if (part.hasFailed) {
            // It is ready to be tried again.
            part.readySeconds = secondsTo(part.sample().getEndMillis());
            part.latestReadySeconds = part.readySeconds;
            part.run = Optional.empty();
        } else if (part.run.isEmpty() && part.readySeconds <= 0 && routine.expects(part.job)) {
            ToDoubleFunction<JobRun> off = run -> Math.abs(secondsTo(run.getStartMillis()) - part.readySeconds);
            Optional<Deadline> own = deadlines.apply(part.job.newest());
            JobRun probe = JobRun.newBuilder()
                    .setStartMillis(millisAt(part.readySeconds))
                    .build();
            part.run = Stream.of(unknown.headSet(probe, false).descendingSet(), unknown.tailSet(probe, true))
                    .flatMap(side -> side.stream()
                            .takeWhile(run -> off.applyAsDouble(run) <= routine.lagSeconds)
                            .filter(run -> part.job.mayBeRenamedTo(
                                    run, own.isPresent() && deadlines.apply(run).isEmpty()))
                            .filter(run -> own.isEmpty()
                                    || deadlines.apply(run).or(() -> own).equals(own))
                            .limit(1))
                    .min(Comparator.comparingDouble(off));
            part.isReplaced = part.run.map(unknown::remove).orElse(false);
            part.borrowsDeadline = part.isReplaced
                    && own.isPresent()
                    && deadlines.apply(part.sample()).isEmpty();
        }
        part.run.ifPresent(run -> {
            byJobId.put(run.getId(), part);
            if (run.getEndMillis() != 0) {
                part.endSeconds = secondsTo(run.getEndMillis());
            }
        });
    }

    private State stateOf(Part part) {
        if (part.run.isPresent()) {
            return Double.isFinite(part.endSeconds) ? State.ENDED : State.RUNNING;
        }
        if (!routine.expects(part.job) || part.isPassed) {
            return State.ABSENT;
        }
        if (!isOverdue(part) || predecessors(part).anyMatch(Part::isToCome)) {
            return State.WAITING;
        }
        // Had it only been left out, the next job would have started in its place.
        boolean holdsUpOthers = -part.latestReadySeconds < LATE_MAX * routine.nightSeconds
                && waitingAfter(part).anyMatch(next -> routine.expects(next.job) && isOverdue(next));
        boolean awaitsRetry = part.hasFailed && -part.readySeconds < routine.marginSeconds;
        return holdsUpOthers || awaitsRetry || Double.isFinite(part.deadlineSeconds) ? State.LATE : State.ABSENT;
    }

    /** Whether it was to run tonight, and has been given up. */
    boolean isMissed(Part part) {
        return part.state == State.ABSENT && (part.hasFailed || routine.expects(part.job));
    }

    private boolean isOverdue(Part part) {
        return part.latestReadySeconds < -GRACE_SECONDS - part.job.lagMaxSeconds;
    }

    private void project(Part part) {
        RecurringJob job = part.job;
        part.state = stateOf(part);
        switch (part.state) {
            case ENDED -> {}
            case ABSENT -> {
                boolean isOver = part.isPassed || part.latestReadySeconds < -part.job.lagMaxSeconds;
                part.mayYetStart = isMissed(part) && !part.isPassed && -part.latestReadySeconds < routine.marginSeconds;
                part.chance = isOver ? 0 : (double) job.runs.size() / routine.nightCount;
                part.left = job.workAfter(0);
            }
            case RUNNING -> {
                Optional<ShuffleProgress> shuffle =
                        Optional.ofNullable(newestByJobId.get(part.sample().getId()));
                part.isMeasured = shuffle.filter(ShuffleProgress::isFetching).isPresent();
                part.ageSeconds = -secondsTo(part.sample().getStartMillis());
                part.leftByAgeSeconds = secondsLeft(job.tookSeconds, part.ageSeconds);
                part.unmeasuredSeconds =
                        showsProgress(part) ? -secondsTo(times.lastFetchMillis(part.sample())) : part.ageSeconds;
                part.left = workLeft(part, shuffle);
                part.needSeconds = part.left.seconds();
                comingBytes += job.bytesAfter(times.count(part.sample().getId()));
            }
            case WAITING, LATE -> {
                part.left = job.workAfter(0);
                part.needSeconds = job.lagSeconds + part.left.seconds();
                comingBytes += job.bytesAfter(0);
            }
        }
    }

    /** Whether tonight's shuffles can be set against its usual ones. */
    private boolean showsProgress(Part part) {
        return !part.job.shuffles.isEmpty() && times.sawStart(part.sample());
    }

    private Work workLeft(Part part, Optional<ShuffleProgress> newest) {
        double aloneSeconds = part.isMeasured ? aloneSeconds(part.job, newest.orElseThrow()) : 0;
        if (!showsProgress(part)) {
            return new Work(part.leftByAgeSeconds, 0).plus(-aloneSeconds, aloneSeconds);
        }
        // Blocks that reducers read from their own host keep a shuffle open while its job moves on.
        int begun =
                newest.map(times::positionOf).orElse(times.count(part.sample().getId())) + (part.isMeasured ? 1 : 0);
        double leadSeconds = part.job.leadSeconds(begun);
        return (part.isMeasured ? restOfJob(part, newest.orElseThrow()) : part.job.workAfter(begun))
                .plus(secondsLeft(leadSeconds, part.unmeasuredSeconds) - leadSeconds, aloneSeconds);
    }

    private double aloneSeconds(RecurringJob job, ShuffleProgress shuffle) {
        int position = times.positionOf(shuffle);
        return position < job.shuffles.size()
                ? times.aloneSeconds(shuffle, job.shuffles.get(position))
                : shuffle.aloneSeconds();
    }

    private static double secondsLeft(double usualSeconds, double spentSeconds) {
        return Math.max(usualSeconds - spentSeconds, OVERRUN_LEFT * (spentSeconds - usualSeconds));
    }

    private void addUpChain(Part part) {
        part.dueSeconds = part.state == State.ABSENT ? Double.POSITIVE_INFINITY : part.deadlineSeconds;
        waitingAfter(part).forEach(next -> {
            part.chainSeconds = Math.max(part.chainSeconds, next.needSeconds + next.chainSeconds);
            part.dueSeconds = Math.min(part.dueSeconds, next.dueSeconds - next.needSeconds);
        });
        if (part.state != State.ENDED) {
            double waitSeconds = part.isToCome() ? Math.max(0, releaseSeconds(part)) : 0;
            chainSeconds = Math.max(chainSeconds, waitSeconds + part.needSeconds + part.chainSeconds);
        }
    }

    private Stream<Part> successors(Part part) {
        return part.job.successors.stream().map(next -> parts.get(next.index));
    }

    /** A successor that has started does not wait for it after all. One that is absent passes the wait on. */
    private Stream<Part> waitingAfter(Part part) {
        return successors(part).filter(next -> next.run.isEmpty());
    }

    private boolean isFaithful(long strangerCount) {
        List<Part> judged = parts.stream()
                .filter(part ->
                        part.isReplaced || part.run.filter(this::isUnderWay).isPresent())
                .toList();
        return judged.stream().filter(this::isAsUsual).count() >= FAITHFUL_MIN * (judged.size() + strangerCount);
    }

    /** Whether enough of the run has been seen to judge it. */
    private boolean isUnderWay(JobRun run) {
        return run.getEndMillis() != 0 || times.lastFetchMillis(run) > run.getStartMillis();
    }

    private boolean isAsUsual(Part part) {
        JobRun run = part.sample();
        boolean overtakes = predecessors(part)
                .anyMatch(before -> before.run.isPresent() && before.endSeconds > secondsTo(run.getStartMillis()));
        // Of shuffles that run side by side, any may come first.
        boolean hasUsualSize = part.job.shuffles.isEmpty()
                || times.firstBytes(run)
                        .map(bytes -> part.job.shuffles.stream()
                                .mapToDouble(usual -> (bytes + 1.0) / (usual.getBytes() + 1.0))
                                .anyMatch(factor -> factor < SIZE_FACTOR_MAX && factor > 1 / SIZE_FACTOR_MAX))
                        .orElse(true);
        return !part.isReplaced && !overtakes && hasUsualSize;
    }

    private double secondsTo(long millis) {
        return (millis - nowMillis) / 1e3;
    }
}
