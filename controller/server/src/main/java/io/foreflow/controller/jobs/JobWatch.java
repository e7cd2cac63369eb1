package io.foreflow.controller.jobs;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.jobs.Forecast;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.ForgetOrder;
import io.foreflow.controller.planner.jobs.SavedLog;
import io.foreflow.controller.planner.jobs.TimeOfDay;
import io.foreflow.wire.RunLogChange;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this replica leads, copies what the resource managers list into the replicated log of runs. It also serves what
 * follows from that log. It has threads of its own, so no fetch and no plan ever waits for a resource manager.
 */
public final class JobWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(JobWatch.class);

    private static final Duration SURVEY_PERIOD = Duration.ofMillis(250);

    private static final Duration LEARNING_PERIOD = Duration.ofSeconds(1);

    /** From fewer runs than this, a forecast is quick enough to be made for each question. */
    private static final int MANY_RUNS = 10_000;

    /** The replicated log, as far as this needs it. */
    public interface Leader {
        boolean leads();

        /** Asks the quorum, since a replica that was paused or cut off believes for a moment that it still leads. */
        boolean isConfirmed();

        /** Blocks until the change is durable and applied. Throws {@link CompletionException} if this replica does not lead. */
        void commit(RunLogChange change);

        /** Sends part of a saved log to the {@link JobWatch#takeOffered} of the replica that leads, if another does. It may be lost. */
        void offer(RunLogChange change);
    }

    private record Made(Forecast forecast, List<String> warnings, Optional<TimeOfDay> deadline, long staleNanos) {}

    /** The last forecast of a large log. */
    private volatile Optional<Made> made = Optional.empty();

    private final Foresight foresight;
    private final Leader leader;
    private final Supplier<JobSetup> setup;
    private final MeterRegistry metrics;
    private final StoringTurns turns;
    private final ScheduledExecutorService threads =
            Executors.newScheduledThreadPool(5, new DefaultThreadFactory("jobs", true));
    /** An answer may wait for a night to be learnt, and a job that no source lists meanwhile would count as failed. */
    private final ExecutorService queries =
            Executors.newFixedThreadPool(2, new DefaultThreadFactory("job-queries", true));
    /** These go through every run. Of large nights they take gigabytes, so they come one at a time, and hold up no forecast. */
    private final ExecutorService reports =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("job-reports", true));

    /** The next may come a moment before the last is done. */
    private final Semaphore offers = new Semaphore(2);

    private final ForecastMetrics forecastMetrics;
    private volatile List<String> unmatchedRules = List.of();

    /** Replaced under the lock of {@link #threads}. */
    private volatile Followers followers;

    /** Asking for the set-up must not block. */
    public JobWatch(Supplier<JobSetup> setup, Foresight foresight, Leader leader, StatusServer status) {
        this.setup = setup;
        this.foresight = foresight;
        this.leader = leader;
        metrics = status.metrics();
        turns = new StoringTurns(System::currentTimeMillis, foresight::wasDeaf);
        forecastMetrics = new ForecastMetrics(metrics);
        JobSettings first = setup.get().settings();
        followers = follow(first, first.sources());
        Pace.repeat(threads, SURVEY_PERIOD, false, this::takeUpSources);
        Pace.repeat(threads, Foresight.LISTING_PERIOD, false, this::missUnlistedJobs);
        // Other replicas learn too, and survey now and then, so that one that is elected has little to catch up on.
        Pace.repeat(threads, LEARNING_PERIOD, false, foresight::learn);
        Pace.repeat(threads, Pace.REST_MAX, false, () -> surveyIf(!leader.leads()));
        Pace.repeat(threads, SURVEY_PERIOD, true, () -> surveyIf(leader.leads()));
        Pace.repeat(threads, Foresight.LISTING_PERIOD, false, this::updateForecast);
        status.get("/api/forecast", queries, query -> asLeader(() -> Reply.json(recentForecast())))
                .get(
                        "/api/later-runs",
                        queries,
                        query -> asLeader(() -> Reply.json(
                                foresight.runsAfter(query.getOrDefault("after", ""), query.getOrDefault("name", "")))))
                .slowGet("/api/jobs", reports, query -> asLeader(() -> Reply.json(foresight.learnt())))
                .slowGet("/api/night", reports, query -> asLeader(() -> night(query.getOrDefault("back", "0"))))
                .slowGet("/api/runs.txt", queries, query -> asLeader(() -> SavedRuns.print(foresight.runs())))
                .slowAction(
                        "/api/jobs/forget",
                        query -> CompletableFuture.supplyAsync(() -> asLeader(() -> forget(query)), reports));
    }

    /** Takes part of a saved log that an earlier leader had begun to store, unless it is busy with others. It never blocks. */
    public void takeOffered(RunLogChange part) {
        if (offers.tryAcquire()) {
            threads.execute(Chores.guarded("Storing saved runs", () -> {
                try {
                    if (leader.leads()) {
                        commitAll(foresight.newsInSaved(SavedLog.of(part)));
                    }
                } finally {
                    offers.release();
                }
            }));
        }
    }

    /** Empty on a replica that does not lead. */
    public List<SourceFailure> failures() {
        return followers.failures();
    }

    @Override
    public void close() {
        synchronized (threads) {
            threads.shutdownNow();
            followers.close();
        }
        queries.shutdownNow();
        reports.shutdownNow();
    }

    private List<String> warnings() {
        return Stream.concat(
                        setup
                                .get()
                                .refusal()
                                .map(why -> "The leader keeps its earlier job rules and sources: " + why)
                                .stream(),
                        failures().stream().map(SourceFailure::sentence))
                .toList();
    }

    private Optional<TimeOfDay> deadline() {
        return setup.get().settings().deadline();
    }

    private Followers follow(JobSettings settings, List<String> earlierSources) {
        return new Followers(settings, earlierSources, foresight, leader, this::commitAll, metrics);
    }

    private void surveyIf(boolean isDue) {
        if (isDue) {
            foresight.survey();
        }
    }

    private void takeUpSources() {
        JobSettings settings = setup.get().settings();
        synchronized (threads) {
            if (!settings.equals(followers.settings)) {
                if (!settings.nights().equals(followers.settings.nights())) {
                    foresight.follow(settings.nights());
                }
                replaceFollowers(settings);
            }
        }
    }

    private void replaceFollowers(JobSettings settings) {
        synchronized (threads) {
            if (!threads.isShutdown()) {
                followers.close();
                followers = follow(settings, followers.settings.sources());
            }
        }
    }

    /** On a timer of its own, since every source may be down, or hang. */
    private void missUnlistedJobs() {
        if (leader.leads()) {
            commitAll(() -> foresight.newsIn(List.of()));
        }
    }

    /** Every open live page asks for one, and a large night's takes seconds. So the last one serves, and no question waits. */
    private Forecast recentForecast() {
        return made.map(Made::forecast).orElseGet(() -> foresight.forecast(warnings(), deadline()));
    }

    private Forecast renewedForecast() {
        List<String> warnings = warnings();
        Optional<TimeOfDay> deadline = deadline();
        long beganNanos = System.nanoTime();
        return made.filter(last -> last.warnings.equals(warnings)
                        && last.deadline.equals(deadline)
                        && last.staleNanos - beganNanos > 0)
                .map(Made::forecast)
                .orElseGet(() -> {
                    Forecast next = foresight.forecast(warnings, deadline);
                    made = Optional.of(
                                    new Made(next, warnings, deadline, System.nanoTime() + Pace.restNanos(beganNanos)))
                            .filter(unused -> foresight.storedRuns() >= MANY_RUNS);
                    return next;
                });
    }

    private void updateForecast() {
        foresight.note(followers.outage());
        if (!leader.leads()) {
            made = Optional.empty();
            forecastMetrics.update(Optional.empty());
            return;
        }
        Optional<Forecast> next = Optional.of(renewedForecast())
                .filter(now -> now.nightsLearnt() > 0
                        || !now.atRisk().isEmpty()
                        || !now.failed().isEmpty()
                        || !now.criticalPath().isEmpty());
        List<String> known = unmatchedRules;
        unmatchedRules = next.map(Forecast::unmatchedRules).orElse(List.of());
        unmatchedRules.stream()
                .filter(match -> !known.contains(match))
                .forEach(match -> LOG.warn("'{}' in a job rule matches no job of the last nights", match));
        forecastMetrics.update(next);
    }

    private Reply asLeader(Supplier<Reply> answer) {
        return leader.isConfirmed() ? answer.get() : Reply.text(503, "this replica does not lead");
    }

    private Reply night(String back) {
        if (!back.matches("\\d{1,4}")) {
            throw new BadInputException("back: '" + back + "' is not a number of nights");
        }
        List<String> warnings = warnings();
        return foresight
                .night(Integer.parseInt(back), warnings, deadline())
                .map(Reply::json)
                .orElseGet(() -> Reply.text(
                        404,
                        "the controllers know of no such night"
                                + warnings.stream().map("\n"::concat).collect(Collectors.joining())));
    }

    /** Returns false if this replica has ceased to lead. */
    private boolean commitAll(Supplier<Optional<RunLogChange>> news) {
        try {
            while (turns.take(() -> commitNext(news))) {
                LOG.debug("Stored news of jobs");
            }
            return true;
        } catch (CompletionException deposed) {
            LOG.debug("The next leader will list these jobs again", deposed);
            return false;
        }
    }

    private boolean commitNext(Supplier<Optional<RunLogChange>> news) {
        Optional<RunLogChange> next = news.get();
        next.ifPresent(leader::commit);
        return next.isPresent();
    }

    private Reply forget(Map<String, String> query) {
        String pattern = query.getOrDefault("name", "");
        // Listings are stored meanwhile, since this can take a minute. It covers the same of their runs as if they came
        // after it.
        ForgetOrder order = foresight.forgetting(pattern);
        // Another replica may have kept the runs of an earlier order.
        if (order.runs() == 0 && !foresight.hasForgotten(pattern)) {
            return Reply.text(404, "no run that has ended matches '" + pattern + "'");
        } else if (order.refusal().isPresent()) {
            return Reply.text(
                    507, "nothing was forgotten, since " + order.refusal().get());
        }
        try {
            turns.take(() -> commitNext(() -> Optional.of(order.change())));
        } catch (CompletionException deposed) {
            LOG.debug("The next leader may hold this order", deposed);
            return Reply.text(
                    503,
                    "this replica lost leadership while it stored the order. The runs may yet be forgotten; ask again to be sure");
        }
        Forgotten result = new Forgotten(pattern, order.runs());
        return query.containsKey("json") ? Reply.json(result) : Reply.text(Reply.OK, result.sentence());
    }
}
