package io.foreflow.lab.harness.run;

import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.lab.FileTrees;
import io.foreflow.lab.harness.cluster.Figures;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.faults.Events;
import io.foreflow.lab.harness.faults.Relays;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.CoreWait;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.report.OutputFolder;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.report.RunReport.Delivery;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.Policy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One policy's measured run of any workload: a cluster, the scenario's events played on it, the history's audit and the
 * report. Wait for the {@link #cluster} to be ready, {@link #begin}, run the jobs, then {@link #finish}.
 */
public final class Trial implements AutoCloseable {
    private static final String LOGS = "logs";
    private static final String HISTORY = "history";

    private final Sandbox sandbox;
    private final HostLayout layout;
    private final Policy policy;
    private final Optional<Path> keptIn;
    private final Progress progress;
    private final Relays relays;
    private final LabCluster cluster;
    private final History history;
    private @Nullable Events events;
    private CoreWait switchesWait = new CoreWait(Stream.of());
    private CoreWait serversWait = new CoreWait(Stream.of());

    /** Starts the nodes and returns at once. Their history and logs end up in {@code out/POLICY}. */
    public Trial(Sandbox sandbox, HostLayout layout, Policy policy, Optional<Path> out, Progress progress)
            throws IOException {
        this.sandbox = sandbox;
        this.layout = layout;
        this.policy = policy;
        this.keptIn = out.map(directory -> directory.resolve(policy.toString()));
        this.progress = progress;
        this.relays = new Relays(sandbox::address);
        this.cluster = new LabCluster(sandbox, layout, policy, Events.wiring(layout.scenario(), relays));
        this.history = HistoryFiles.open(Optional.of(cluster.files().history()), "lab");
    }

    /** What these policies' trials will write. */
    public static Stream<OutputFolder> foldersIn(Path out, List<Policy> policies) {
        return policies.stream().flatMap(policy -> Stream.of(LOGS, HISTORY)
                .map(name -> new OutputFolder(out.resolve(policy.toString()).resolve(name))));
    }

    public LabCluster cluster() {
        return cluster;
    }

    /** For what the workload's driver records. */
    public History history() {
        return history;
    }

    /**
     * Now is time 0, and the events start.
     *
     * @param hosts the workload's own process on each machine, which a fault of the whole machine strikes too
     */
    public Instant begin(List<Child> hosts) {
        return begin(hosts, 0);
    }

    /** The scenario's last {@code drawnFaults} events are random ones. */
    Instant begin(List<Child> hosts, int drawnFaults) {
        switchesWait = new CoreWait(cluster.nodes().stream()
                .filter(node -> node.kind() == Node.Kind.SWITCH)
                .map(node -> cluster.child(node.name()).process()));
        serversWait = new CoreWait(hosts.stream().map(Child::process));
        cluster.livePage().ifPresent(progress::say);
        history.record("night_began", "policy", policy.toString());
        events = new Events(layout.scenario(), drawnFaults, cluster, hosts, relays, history, progress::say);
        return cluster.begin();
    }

    public Duration elapsed() {
        return Objects.requireNonNull(events).elapsed();
    }

    /** Call it often. Throws if an event went wrong, or if a process has ended that no event accounts for. */
    public void requireSound() {
        Objects.requireNonNull(events).requireSound();
    }

    /** Call as soon as the last job has ended. Stops the cluster. */
    public RunReport finish(List<JobSpan> jobs, Delivery delivery, @Nullable Double boundS, Figures.Findings workload)
            throws IOException {
        history.record(
                "night_ended",
                "jobs",
                jobs.size(),
                "jobs_failed",
                jobs.stream().filter(JobSpan::failed).count(),
                "files",
                historyBytes());
        requireSound();
        Objects.requireNonNull(events).close();
        double coreWait = switchesWait.share();
        if (coreWait > RunReport.CORE_WAIT_NOTABLE) {
            progress.say("the switches waited for a core " + Math.round(100 * coreWait)
                    + "% of the time, so this machine slowed the run; free some cores, or use fewer hosts");
        }
        double serverWait = serversWait.worstShare();
        Figures figures = cluster.figures();
        if (keptIn.isPresent()) {
            cluster.saveStatuses(sandbox.logs());
        }
        cluster.close();
        Figures.Findings findings = Audit.of(cluster.files().history(), Duration.ZERO, workload);
        return figures.report(
                jobs,
                delivery,
                boundS,
                findings.with("core_wait_share", coreWait).with(Figures.SERVER_WAIT, serverWait));
    }

    @Override
    public void close() throws IOException {
        if (events != null) {
            events.close();
        }
        cluster.close();
        relays.close();
        keep(LOGS, sandbox.logs());
        keep(HISTORY, cluster.files().history());
    }

    private Map<String, Long> historyBytes() throws IOException {
        Path directory = cluster.files().history();
        Map<String, Long> bytesByName = new TreeMap<>();
        for (Path file : FileTrees.files(directory)) {
            bytesByName.put(file.toString(), Files.size(directory.resolve(file)));
        }
        return bytesByName;
    }

    private void keep(String name, Path directory) throws IOException {
        if (keptIn.isPresent()) {
            new OutputFolder(keptIn.get().resolve(name)).replaceWith(List.of(directory));
        }
    }
}
