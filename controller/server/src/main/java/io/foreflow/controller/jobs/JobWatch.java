package io.foreflow.controller.jobs;

import com.google.protobuf.TextFormat;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.jobs.Forecast;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.micrometer.core.instrument.Gauge;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this replica leads, copies what the resource managers list into the replicated log of runs. It also serves what
 * follows from that log. It has threads of its own, so no fetch and no plan ever waits for a resource manager.
 */
public final class JobWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JobWatch.class);

    private static final Duration SURVEY_PERIOD = Duration.ofMillis(250);
    /** Work that grows with the night's jobs rests for this many times its length, up to a limit. */
    private static final int REST_FACTOR = 8;

    private static final Duration REST_MAX = Duration.ofSeconds(20);
    /** From fewer runs than this, a forecast is quick enough to be made for each question. */
    private static final int MANY_RUNS = 10_000;

    /** The replicated log, as far as this needs it. */
    public interface Leader {
        boolean leads();

        /** Blocks until the change is durable and applied. Throws {@link CompletionException} if this replica does not lead. */
        void commit(RunLogChange change);
    }

    private record Made(Forecast forecast, List<String> warnings, long staleNanos) {}

    private final AtomicReference<@Nullable Made> made = new AtomicReference<>();
    private final Foresight foresight;
    private final Leader leader;
    private final SourceHealth health;
    private final ScheduledExecutorService threads;
    /** An answer may wait for a night to be learnt, and a job that no source lists meanwhile would count as failed. */
    private final ExecutorService queries =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("job-queries", true));

    private volatile Optional<Forecast> forecast = Optional.empty();

    public JobWatch(JobSettings settings, Foresight foresight, Leader leader, StatusServer status) {
        this.foresight = foresight;
        this.leader = leader;
        health = new SourceHealth(settings.sources(), System::currentTimeMillis, status.metrics());
        threads =
                Executors.newScheduledThreadPool(settings.sources().size() + 3, new DefaultThreadFactory("jobs", true));
        SourceReader reader = new SourceReader(settings.kerberos(), settings.kubernetes());
        for (String url : settings.sources()) {
            JobSource source = new JobSource(url, reader, settings.tags());
            repeat(new Follower(source)::poll, Foresight.LISTING_PERIOD, source.isSaved() ? REST_FACTOR : 0);
        }
        repeat(this::missUnlistedJobs, Foresight.LISTING_PERIOD, 0);
        // Followers do it too, so that one that is elected has learnt the earlier nights.
        repeat(foresight::survey, SURVEY_PERIOD, REST_FACTOR);
        repeat(this::updateForecast, Foresight.LISTING_PERIOD, 0);
        status.get("/api/forecast", queries, query -> asLeader(() -> Reply.json(recentForecast())))
                .slowGet("/api/jobs", queries, query -> asLeader(() -> Reply.json(foresight.learnt())))
                .slowGet("/api/night", queries, query -> asLeader(() -> night(query.getOrDefault("back", "0"))))
                .slowGet(
                        "/api/runs.txt",
                        queries,
                        query -> asLeader(
                                () -> Reply.text(Reply.OK, TextFormat.printer().printToString(foresight.runs()))))
                .slowAction(
                        "/api/jobs/forget",
                        query -> CompletableFuture.supplyAsync(
                                () -> asLeader(() -> forget(query.getOrDefault("name", ""))), queries));
        gauge(
                status,
                "end.seconds",
                "When tonight's jobs are expected to end, since 1970",
                now -> now.expectedEndMillis() / 1e3);
        gauge(
                status,
                "end.earliest.seconds",
                "The early end of that forecast's range",
                now -> now.earliestEndMillis() / 1e3);
        gauge(
                status,
                "end.latest.seconds",
                "The late end of that forecast's range",
                now -> now.latestEndMillis() / 1e3);
        gauge(status, "jobs.at.risk", "Jobs that may end after their deadlines", now -> now.atRisk()
                .size());
    }

    /** Empty on a replica that does not lead. */
    public List<SourceFailure> failures() {
        return health.failures();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        queries.shutdownNow();
    }

    private List<String> warnings() {
        return failures().stream().map(SourceFailure::sentence).toList();
    }

    private void repeat(Chores.Step step, Duration period, int restFactor) {
        repeatAfter(0, Chores.guarded("Watching jobs", step), period, restFactor);
    }

    private void repeatAfter(long delayNanos, Runnable step, Duration period, int restFactor) {
        threads.schedule(
                () -> {
                    long beganNanos = System.nanoTime();
                    step.run();
                    repeatAfter(
                            Math.max(period.toNanos(), restNanos(restFactor, beganNanos)), step, period, restFactor);
                },
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    /** On a timer of its own, since every source may be down, or hang. */
    private void missUnlistedJobs() {
        if (leader.leads()) {
            store(List.of());
        }
    }

    private boolean store(List<JobRun> listed) {
        return commitAll(() -> foresight.newsIn(listed));
    }

    /** Every open live page asks for one, and a large night's takes seconds. Meanwhile the last one serves. */
    private Forecast recentForecast() {
        List<String> warnings = warnings();
        long beganNanos = System.nanoTime();
        Made last = made.get();
        if (last != null
                && foresight.storedRuns() >= MANY_RUNS
                && last.warnings.equals(warnings)
                && (last.staleNanos - beganNanos > 0
                        || !made.compareAndSet(
                                last, new Made(last.forecast, warnings, beganNanos + REST_MAX.toNanos())))) {
            return last.forecast;
        }
        Forecast next = foresight.forecast(warnings);
        made.set(new Made(next, warnings, System.nanoTime() + restNanos(REST_FACTOR, beganNanos)));
        return next;
    }

    private static long restNanos(int factor, long beganNanos) {
        return Math.min(REST_MAX.toNanos(), factor * (System.nanoTime() - beganNanos));
    }

    private void updateForecast() {
        Optional<Forecast> next =
                leader.leads() ? Optional.of(recentForecast()).filter(now -> now.nightsLearnt() > 0) : Optional.empty();
        List<String> known = forecast.map(Forecast::unmatchedRules).orElse(List.of());
        next.stream()
                .flatMap(now -> now.unmatchedRules().stream())
                .filter(match -> !known.contains(match))
                .forEach(match -> LOG.warn("'{}' in a job rule matches no job of the last nights", match));
        forecast = next;
    }

    private Reply asLeader(Supplier<Reply> answer) {
        return leader.leads() ? answer.get() : Reply.text(503, "this replica does not lead");
    }

    private Reply night(String back) {
        if (!back.matches("\\d{1,4}")) {
            throw new BadInputException("back: '" + back + "' is not a number of nights");
        }
        List<String> warnings = warnings();
        return foresight
                .night(Integer.parseInt(back), warnings)
                .map(Reply::json)
                .orElseGet(() -> Reply.text(
                        404,
                        "the controllers know of no such night"
                                + warnings.stream().map("\n"::concat).collect(Collectors.joining())));
    }

    /** Returns false if this replica has ceased to lead. */
    private boolean commitAll(Supplier<Optional<RunLogChange>> news) {
        try {
            while (commitNext(news)) {
                LOG.debug("Stored news of jobs");
            }
            return true;
        } catch (CompletionException deposed) {
            LOG.debug("The next leader will list these jobs again", deposed);
            return false;
        }
    }

    /** It excludes {@link #forget}, so that news from before an order to forget is not stored after it. */
    private synchronized boolean commitNext(Supplier<Optional<RunLogChange>> news) {
        Optional<RunLogChange> next = news.get();
        next.ifPresent(leader::commit);
        return next.isPresent();
    }

    private synchronized Reply forget(String pattern) {
        long runs = foresight.countRuns(pattern);
        // Another replica may have kept the runs of an earlier order.
        if (runs == 0 && !foresight.hasForgotten(pattern)) {
            return Reply.text(404, "no run matches '" + pattern + "'");
        }
        try {
            leader.commit(foresight.forgetting(pattern));
        } catch (CompletionException deposed) {
            LOG.debug("The next leader may hold this order to forget", deposed);
            return Reply.text(
                    503,
                    "this replica lost office while it stored the order. The runs may yet be forgotten; ask again to be sure");
        }
        return Reply.text(
                Reply.OK,
                "forgot " + runs + " run(s)" + (runs == 0 ? "; an earlier order for '" + pattern + "' stands" : ""));
    }

    private void gauge(StatusServer status, String name, String description, ToDoubleFunction<Forecast> value) {
        Gauge.builder("foreflow.forecast." + name, () -> forecast.map(value::applyAsDouble)
                        .orElse(Double.NaN))
                .description(description)
                .register(status.metrics());
    }

    /** Follows one source. */
    private final class Follower {
        private final JobSource source;
        /** The latest end that has been stored of this source, by its own clock. */
        private long endedMillis;

        Follower(JobSource source) {
            this.source = source;
        }

        void poll() {
            if (!leader.leads()) {
                endedMillis = 0;
                health.forget(source);
                return;
            }
            health.asking(source);
            try {
                if (source.isSaved()) {
                    RunLogChange saved = source.saved();
                    commitAll(() -> foresight.newsInSaved(saved));
                } else {
                    List<JobRun> listed = source.list(endedMillis, JobWatch.this::store);
                    if (store(listed)) {
                        // One end that is dated far ahead must not hide those to come.
                        endedMillis = Math.min(
                                System.currentTimeMillis(),
                                listed.stream().mapToLong(JobRun::getEndMillis).reduce(endedMillis, Math::max));
                    }
                }
                health.answered(source);
            } catch (IOException | RuntimeException e) {
                LOG.debug("A job source failed", e);
                health.failed(source, e);
            }
        }
    }
}
