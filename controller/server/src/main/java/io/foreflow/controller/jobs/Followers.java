package io.foreflow.controller.jobs;

import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.Outage;
import io.foreflow.controller.planner.jobs.SavedLog;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Follows the sources that one version of the settings names, each on a thread of its own. */
final class Followers implements AutoCloseable {
    /** Where news of jobs goes. */
    interface Store {
        /** Stores news until there is none. Returns false if this replica has ceased to lead. */
        boolean commitAll(Supplier<Optional<RunLogChange>> news);
    }

    final JobSettings settings;
    private final Foresight foresight;
    private final JobWatch.Leader leader;
    private final Store store;
    private final SourceHealth health;
    /** The sources that list the present. */
    private final List<String> liveUrls = new ArrayList<>();

    private final ScheduledExecutorService threads;

    /** @param earlierSources those that this replica followed until now. At its start, no source counts as added */
    Followers(
            JobSettings settings,
            List<String> earlierSources,
            Foresight foresight,
            JobWatch.Leader leader,
            Store store,
            MeterRegistry metrics) {
        this.settings = settings;
        this.foresight = foresight;
        this.leader = leader;
        this.store = store;
        health = new SourceHealth(settings.sources(), System::currentTimeMillis, metrics);
        threads = Executors.newScheduledThreadPool(
                settings.sources().size(), new DefaultThreadFactory("job-sources", true));
        SourceReader reader = new SourceReader(settings.kerberos(), settings.kubernetes());
        for (String url : settings.sources()) {
            JobSource source = new JobSource(url, reader, settings.tags());
            if (!source.isSaved()) {
                liveUrls.add(url);
            }
            Pace.repeat(
                    threads,
                    Foresight.LISTING_PERIOD,
                    source.isSaved(),
                    new Follower(source, !earlierSources.contains(url))::poll);
        }
    }

    List<SourceFailure> failures() {
        return health.failures();
    }

    Outage outage() {
        List<SourceFailure> failing =
                liveUrls.stream().flatMap(url -> health.failureOf(url).stream()).toList();
        LongSummaryStatistics since =
                failing.stream().mapToLong(SourceFailure::sinceMillis).summaryStatistics();
        boolean isOfAll = !failing.isEmpty()
                && failing.size() == liveUrls.size()
                && failing.stream().noneMatch(failure -> failure.cause() == SourceFailure.Cause.INCOMPLETE);
        return new Outage(since.getMin(), isOfAll ? since.getMax() : Long.MAX_VALUE);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        health.removeGauges();
    }

    private final class Follower {
        private final JobSource source;

        /** The latest end that has been stored of this source, by its own clock. */
        private long endedMillis;

        /** Of a saved log whose runs have been stored. Another source may yet list a run that they cover. */
        private Optional<SavedLog> ordersToForget = Optional.empty();

        /**
         * Whether the operator has just added it, while this replica led. Only then may a saved log undo an order to forget, or one
         * that stays among the sources would do so at each failover.
         */
        private boolean isJustAdded;

        /** Those that stood then. */
        private List<Forgetting> earlierOrders = List.of();

        Follower(JobSource source, boolean isAdded) {
            this.source = source;
            isJustAdded = isAdded;
        }

        void poll() {
            if (!leader.leads()) {
                endedMillis = 0;
                ordersToForget = Optional.empty();
                isJustAdded = false;
                earlierOrders = List.of();
                health.forget(source);
                return;
            }
            health.asking(source);
            try {
                if (source.isSaved()) {
                    restore();
                } else {
                    list();
                }
                health.answered(source);
            } catch (IOException | RuntimeException e) {
                LoggerFactory.getLogger(Followers.class).debug("A job source failed", e);
                health.failed(source, e);
            }
        }

        private void restore() throws IOException {
            if (isJustAdded) {
                isJustAdded = false;
                earlierOrders = foresight.runs().rest().getForgettingsList();
            }
            SavedLog saved = source.saved(ordersToForget.isEmpty(), foresight.runs()::lacks)
                    .or(() -> ordersToForget)
                    .orElseThrow();
            ordersToForget = Optional.empty();
            Restorer restorer = new Restorer(foresight, leader, store);
            String name = SourceReader.withoutSecrets(source.url);
            restorer.lift(earlierOrders, saved, name);
            earlierOrders = List.of();
            if (restorer.restore(saved, name, () -> health.forget(source))) {
                ordersToForget = Optional.of(SavedLog.of(saved.rest()));
            }
        }

        private boolean storeListed(List<JobRun> listed) {
            health.notAsking(source);
            return store.commitAll(() -> foresight.newsIn(listed));
        }

        private void list() throws IOException {
            List<JobRun> listed = source.list(endedMillis, soFar -> {
                storeListed(soFar);
                health.asking(source);
            });
            if (storeListed(listed)) {
                // One end that is dated far ahead must not hide those to come.
                endedMillis = Math.min(
                        System.currentTimeMillis(),
                        listed.stream().mapToLong(JobRun::getEndMillis).reduce(endedMillis, Math::max));
            }
        }
    }
}
