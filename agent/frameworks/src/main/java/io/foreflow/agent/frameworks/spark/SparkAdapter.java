package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.DeployedAdapter;
import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.agent.frameworks.files.Volume;
import io.foreflow.common.plan.Observer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Watches Apache Spark 3.5 and 4 through its index files, its executors' logs and the calls to its shuffle servers. */
public final class SparkAdapter extends DeployedAdapter {
    private final Layout layout;
    private final Catalog catalog;
    private final Applications applications;
    private final SparkCalls calls;
    private final Map<String, Calls> callsByFramework;

    public SparkAdapter(Deployment deployment, Observer observer) {
        this(deployment, observer, Layout.HOST);
    }

    public SparkAdapter(Deployment deployment, Observer observer, Layout layout) {
        super(deployment);
        this.layout = layout;
        ShuffleNames shuffles = new ShuffleNames();
        this.applications = new Applications(shuffles, deployment.limits(), observer);
        this.catalog = new Catalog(
                deployment,
                layout,
                executor -> new Store(executor, applications, shuffles, deployment.quota(), observer));
        this.calls = new SparkCalls(deployment, catalog, applications, shuffles);
        this.callsByFramework = Map.of(
                "spark",
                calls,
                SentLines.FRAMEWORK,
                new SentLines(catalog, new OldLogs(deployment, catalog), calls::opening));
    }

    @Override
    public void watch() {
        catalog.watch();
        for (Volume logs : deployment.logs()) {
            logs.tail(new LogTailer(deployment.quota(), layout.logName(), layout::isForeign, log -> reader(logs, log)));
        }
    }

    @Override
    public Optional<Calls> callsOf(String framework) {
        return Optional.ofNullable(callsByFramework.get(framework));
    }

    @Override
    public Function<String, Optional<Calls>> callsOfPod(Path hookDirectory) {
        Optional<Calls> own = layout.applicationOfHook(hookDirectory).map(calls::asOnlyOf);
        return framework -> own.filter(any -> framework.equals("spark"));
    }

    @Override
    public int outputs() {
        return catalog.countOutputs();
    }

    @Override
    public long unresolvedBlocks() {
        return calls.unresolvedBlocks();
    }

    private LogTailer.Reader reader(Volume logs, Path log) {
        return new LogTailer.Reader() {
            private Optional<ExecutorLog> known = Optional.empty();

            @Override
            public void line(String text, boolean old) {
                known = known.or(() -> layout.applicationOf(log).map(application -> logOf(application, logs, log)));
                known.ifPresent(reader -> reader.line(text, old));
            }

            @Override
            public int keptBytes() {
                return known.map(ExecutorLog::keptBytes).orElse(0);
            }
        };
    }

    private ExecutorLog logOf(String application, Volume logs, Path log) {
        if (layout.isOfPods()) {
            logs.onLoop(() -> applications.reducersOf(application).registered());
        }
        return new ExecutorLog(
                application,
                log,
                listing -> logs.onLoop(() -> catalog.logged(listing, () -> {})),
                line -> logs.onLoop(() -> applications.reducersOf(application).logged(line, System.nanoTime())));
    }
}
