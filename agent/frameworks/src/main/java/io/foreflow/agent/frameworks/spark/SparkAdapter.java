package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.Departure;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.DiskLocator;
import io.foreflow.agent.frameworks.files.Handoff;
import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.agent.frameworks.files.Lookups;
import io.foreflow.agent.frameworks.files.TreeWatcher;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.plan.Observer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Watches Apache Spark 3.5 and 4 through its index files, its executors' logs and its block transfer protocol. */
public final class SparkAdapter implements Adapter {
    private static final int APPLICATIONS_MAX = 256;
    private static final Duration LOG_REVIEW_PERIOD = Duration.ofSeconds(30);

    private final FrameworkSettings settings;
    private final Observer observer;
    private final Handoff fromIndexes;
    private final Handoff fromLogs;
    private final ShuffleNames shuffles = new ShuffleNames();
    private final Lookups lookups;
    private final Discovery discovery;
    private final Catalog catalog;
    private final Map<String, Reducers> applications = new Recent<>(APPLICATIONS_MAX);
    private final SparkConversation.Misses misses = new SparkConversation.Misses();
    private final List<TreeWatcher> watchers = new ArrayList<>();

    public SparkAdapter(FrameworkSettings settings, Executor loop, Lookups lookups, Observer observer) {
        this.settings = settings;
        this.observer = observer;
        this.fromIndexes = new Handoff(loop);
        this.fromLogs = new Handoff(loop);
        this.lookups = lookups;
        this.discovery = new Discovery(settings.logs(), new DiskLocator(settings.disks()));
        this.catalog = new Catalog(settings.disks().size(), discovery, lookups, shuffles, this::reducersOf, observer);
    }

    /** Logs have a thread to themselves, because a line is worth something for only a few milliseconds. */
    @Override
    public void watch() {
        TreeWatcher indexes = new TreeWatcher("spark-indexes", false);
        watchers.add(indexes);
        catalog.watchWith((store, directory) -> indexes.watch(directory, new IndexWatch(catalog, store, fromIndexes)));

        TreeWatcher logs = new TreeWatcher("spark-logs", true);
        watchers.add(logs);
        logs.reviewEvery(LOG_REVIEW_PERIOD);
        settings.logs().forEach(new LogTailer(logs, ExecutorLog.FILE_NAME, this::reader)::follow);
    }

    @Override
    public Conversation serve(Conversation.Listener listener) {
        return new SparkConversation(
                catalog, application -> reducersOf(application).coalescingSeen(), misses, listener);
    }

    @Override
    public Departure depart() {
        return new SparkDeparture(this::reducersOf);
    }

    @Override
    public Path fileOf(MapOutput output) {
        return ((IndexedOutput) output).dataFile();
    }

    @Override
    public Sight sight() {
        long rescans = watchers.stream().mapToLong(TreeWatcher::rescans).sum();
        return new Sight(catalog.countOutputs(), misses.blocks, misses.connections, rescans);
    }

    @Override
    public void close() {
        fromIndexes.close();
        fromLogs.close();
        lookups.close();
        watchers.forEach(TreeWatcher::close);
    }

    private LogTailer.Reader reader(Path log) {
        String application = LogTailer.applicationOf(log);
        return new ExecutorLog(
                log,
                (executor, paths) -> {
                    List<Store.Directory> directories = discovery.onDisks(paths);
                    fromLogs.execute(() -> catalog.listed(executor, directories));
                },
                line -> fromLogs.execute(() -> reducersOf(application).logged(line, System.nanoTime())));
    }

    private Reducers reducersOf(String application) {
        return applications.computeIfAbsent(
                application,
                name -> new Reducers((shuffle, first, end, nowNanos) ->
                        observer.reducerSeen(shuffles.of(name, shuffle), first, end, nowNanos)));
    }
}
