package io.foreflow.lab.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.lab.emulator.admin.FabricAdmin;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.routers.RouterHardware;
import io.foreflow.lab.harness.routers.Routers;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Policy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The switches, disks, agents and controllers of one policy, running in a sandbox. Any workload can sit on it. */
public final class LabCluster implements AutoCloseable {
    private final HostLayout layout;
    private final Policy policy;
    private final Blueprint.Files files;
    private final Blueprint blueprint;
    private final FabricAdmin fabric;
    private final Optional<RouterHardware> routers;
    private final Statuses statuses = new Statuses(Network.PLAIN);
    private final AgentCounts agentCounts;
    private final Map<String, Child> children = new LinkedHashMap<>();
    private Instant zero = Instant.now();

    /** Starts every node and returns at once. */
    public LabCluster(Sandbox sandbox, HostLayout layout, Policy policy, Wiring wiring) throws IOException {
        this.layout = layout;
        this.policy = policy;
        String name = policy + "-" + UUID.randomUUID().toString().substring(0, 8);
        Path configs = sandbox.directory(name);
        files = new Blueprint.Files(
                configs.resolve("topology.yaml"),
                sandbox.bulkDirectory(name + "/fabric"),
                sandbox.bulkDirectory(name + "/history"),
                sandbox.directory(name + "/data"),
                Optional.of(new JobListing(configs)));
        fabric = new FabricAdmin(files.fabric());
        routers = layout.routers().isPresent()
                ? Optional.of(new RouterHardware(
                        new Routers(layout.routers().get(), layout.topology()), files.fabric(), files.history()))
                : Optional.empty();
        blueprint = new Blueprint(layout, policy, files, wiring);
        agentCounts = new AgentCounts(statuses, blueprint.nodes());
        SettingsWriter.write(files.topology(), blueprint.topology());
        for (Node node : blueprint.nodes()) {
            Path config = SettingsWriter.write(configs.resolve(node.name() + ".yaml"), node.settings());
            children.put(node.name(), sandbox.start(node.name(), node.kind().jvm(config)));
        }
    }

    public JobListing jobListing() {
        return files.jobs().orElseThrow();
    }

    /** Where to watch the cluster, or nothing if the policy has no controllers. */
    public Optional<String> livePage() {
        return controllers().stream()
                .filter(node -> leads(statuses.of(node).join()))
                .findFirst()
                .map(leader -> "The live page is at http://" + leader.probe() + "/");
    }

    /** Returns once every node is ready. */
    public static LabCluster start(Sandbox sandbox, HostLayout layout, Policy policy) {
        try {
            LabCluster cluster = new LabCluster(sandbox, layout, policy, Wiring.DIRECT);
            cluster.awaitReady();
            return cluster;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void awaitReady() {
        for (Node node : nodes()) {
            child(node.name()).await("become ready", () -> statuses.isHealthy(node));
        }
        child(nodes().get(0).name())
                .await("see a leader lease every agent and switch", () -> statuses.areAllLeased(nodes()));
    }

    /** Call once the workload's shuffle servers have started. */
    public void awaitHooks() {
        nodes().stream().filter(node -> node.kind() == Node.Kind.AGENT).forEach(agent -> child(agent.name())
                .await(
                        "meet a hook",
                        () -> statuses.of(agent).join().path("hooks").asInt() > 0));
    }

    /** Whether a controller's status is that of an active leader. */
    public static boolean leads(JsonNode status) {
        return status.path("role").asText().equalsIgnoreCase("leader")
                && status.path("ready").asBoolean();
    }

    /** Now is time 0. */
    public Instant begin() {
        zero = Instant.now();
        return zero;
    }

    /** Covers the time from {@link #begin} until now. */
    public Figures figures() {
        Instant end = Instant.now();
        routers.ifPresent(RouterHardware::requireSound);
        LockSupport.parkNanos(FabricAdmin.READING_INTERVAL.multipliedBy(2).toNanos());
        try {
            return new Figures(policy, layout.scenario().scale(), fabric.report(zero, end), agentCounts.total());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Writes what each node says of itself now into {@code logs/NAME.status.json}. */
    public void saveStatuses(Path logs) throws IOException {
        for (Node node : nodes()) {
            if (child(node.name()).isAlive()) {
                Files.writeString(
                        logs.resolve(node.name() + ".status.json"),
                        statuses.of(node).join().toPrettyString());
            }
        }
    }

    /** Call as soon as the workload has ended. */
    public RunReport report(List<RunReport.JobSpan> jobs, RunReport.Delivery delivery, @Nullable Double boundS) {
        return figures().report(jobs, delivery, boundS, Figures.Findings.NONE);
    }

    public List<Node> nodes() {
        return blueprint.nodes();
    }

    public List<Node> controllers() {
        return nodes().subList(0, blueprint.controllerCount());
    }

    /** By its node's name: {@code controller0}, {@code spine1}, {@code leaf2}, {@code disks3} or {@code agent3}. */
    public Child child(String name) {
        return Objects.requireNonNull(children.get(name), name);
    }

    public boolean isKernelRouter(NodeId node) {
        return routers.isPresent() && (node.role() == NodeId.Role.LEAF || node.role() == NodeId.Role.SPINE);
    }

    public Blueprint.Files files() {
        return files;
    }

    public FabricAdmin fabric() {
        return fabric;
    }

    public Statuses statuses() {
        return statuses;
    }

    public AgentCounts agentCounts() {
        return agentCounts;
    }

    /** Stops this cluster's nodes, and nothing else in the sandbox. */
    @Override
    public void close() {
        statuses.close();
        Child.killAll(children.values());
        routers.ifPresent(RouterHardware::close);
    }
}
