package io.foreflow.lab.harness.cluster;

import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.lab.baselines.Presets;
import io.foreflow.lab.emulator.disk.DiskConfig;
import io.foreflow.lab.emulator.forwarder.ForwarderConfig;
import io.foreflow.lab.emulator.host.HardwareConfig;
import io.foreflow.lab.harness.hedera.HederaConfig;
import io.foreflow.lab.harness.routers.RouterPlan;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Target;
import io.foreflow.protocol.relay.RelayGroups;
import io.foreflow.protocol.relay.RelaySettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Every node's configuration for one policy. Switches and disks get the same physics whatever the policy. */
public final class Blueprint {
    public static final int CONTROLLERS = 3;
    public static final Size CONTROLLER_DISK = new Size(4_000_000_000L);

    /** The tunnel's sizes, before {@code scale}, and the least that scaling may leave of them. */
    private static final long CHUNK_BYTES = 512_000;

    /** Holds a disk's whole slice at scale 64. A slice split in two doubles the packets, and they are the lab's main cost. */
    private static final long CHUNK_MIN_BYTES = 10_000;

    private static final long WINDOW_BYTES = 2_000_000;
    private static final long WINDOW_MIN_BYTES = 20_000;
    /** What reports call a large fetch. */
    private static final long LARGE_BYTES = 1_000_000;

    /** Windows bound what the fabric holds. The model has no loss, so a port must hold all that they let in. */
    private static final Size PORT_BUFFER = new Size(1_000_000_000);

    /** The directories that all of a cluster's nodes share when they are on one machine, and the list of its jobs' names. */
    public record Files(Path topology, Path fabric, Path history, Path controllers, Optional<JobListing> jobs) {
        public Path dataOf(int controller) {
            return controllers.resolve("controller" + controller);
        }
    }

    private final HostLayout layout;
    private final Places places;
    private final io.foreflow.lab.scenario.Cluster hardware;
    private final int scale;
    private final Policy policy;
    private final Files files;
    private final Wiring wiring;
    private final Map<String, Address> addresses = new HashMap<>();
    private final List<Node> nodes = new ArrayList<>();

    public Blueprint(HostLayout layout, Policy policy, Files files, Wiring wiring) {
        this.layout = layout;
        this.places = layout.places();
        this.hardware = layout.scenario().cluster();
        this.scale = layout.scenario().scale();
        this.policy = requireRunnable(policy);
        this.files = files;
        this.wiring = wiring;
        IntStream.range(0, controllerCount()).forEach(this::addController);
        IntStream.range(0, hardware.spines()).forEach(spine -> addSwitch(new NodeId(Role.SPINE, spine)));
        IntStream.range(0, hardware.racks()).forEach(rack -> addSwitch(new NodeId(Role.LEAF, rack)));
        IntStream.range(0, hardware.hosts()).forEach(this::addHardware);
        if (policy != Policy.STOCK) {
            IntStream.range(0, hardware.hosts()).forEach(this::addAgent);
        }
        if (policy == Policy.HEDERA) {
            addHedera();
        }
    }

    public static Policy requireRunnable(Policy policy) {
        if (policy == Policy.VARYS) {
            throw new BadInputException(
                    "--policy: " + policy + " exists only in the simulator; use 'foreflow simulate'");
        }
        return policy;
    }

    public static String hardwareOf(int host) {
        return "hardware" + host;
    }

    /** Each after those that it connects to. */
    public List<Node> nodes() {
        return List.copyOf(nodes);
    }

    public int controllerCount() {
        return policy == Policy.FOREFLOW ? CONTROLLERS : 0;
    }

    public Topology topology() {
        return layout.topology();
    }

    private void addController(int index) {
        NodeId id = new NodeId(Role.CONTROLLER, index);
        Map<String, Object> settings = common(id);
        settings.put("listen", reachable(id, "listen"));
        settings.put(
                "replica",
                Map.of(
                        "id",
                        index,
                        "peers",
                        controllersFrom(id, "replica"),
                        "directory",
                        files.dataOf(index),
                        "quota",
                        CONTROLLER_DISK));
        settings.put("planner", layout.changes().planner(PlannerSettings.class));
        List<Address> pages = IntStream.range(0, controllerCount())
                .mapToObj(other -> reachable(new NodeId(Role.CONTROLLER, other), "status"))
                .toList();
        settings.put("page", Map.of("controllers", pages));
        files.jobs().ifPresent(listing -> settings.put("jobs", listing.settings()));
        add(id, Node.Kind.CONTROLLER, settings);
    }

    /** The scenario's counters are {@code stats_delay} old, and these are up to that. */
    private void addReporter(NodeId id, RouterPlan plan) {
        Map<String, Object> settings = common(id);
        settings.put("name", id.toString());
        settings.put("namespace", id.toString());
        settings.put("ports", plan.fabricPorts(id));
        settings.put("interval", Collections.max(List.of(hardware.statsDelay(), Duration.ofMillis(250))));
        settings.put("controllers", controllersFrom(id, "listen"));
        add(id, Node.Kind.REPORTER, settings);
    }

    private void addSwitch(NodeId id) {
        if (layout.routers().isPresent()) {
            if (controllerCount() > 0) {
                addReporter(id, layout.routers().get());
            }
            return;
        }
        Map<String, Object> settings = common(id);
        settings.put("tier", id.role());
        settings.put("index", id.index());
        settings.put("listen", reachable(id, "listen"));
        if (id.role() == Role.LEAF) {
            settings.put(
                    "spines",
                    IntStream.range(0, hardware.spines())
                            .mapToObj(spine -> reachable(new NodeId(Role.SPINE, spine), "listen"))
                            .toList());
        }
        settings.put("controllers", controllersFrom(id, "listen"));
        if (policy == Policy.HEDERA && id.role() == Role.LEAF) {
            settings.put("flow_port", local(id.index(), "flows"));
        }
        settings.put("stats_delay", hardware.statsDelay());
        settings.put("port_buffer", PORT_BUFFER);
        settings.put("lab", files.fabric());
        add(id, Node.Kind.SWITCH, settings);
    }

    /** It is no target for faults, which can only favour it. */
    private void addHedera() {
        if (layout.routers().isPresent()) {
            throw new BadInputException("--policy: hedera needs the emulated switches' flow counters");
        }
        List<Address> leaves = IntStream.range(0, hardware.racks())
                .mapToObj(rack -> local(rack, "flows"))
                .toList();
        Address status = local(0, "hedera");
        HederaConfig settings = new HederaConfig(files.topology(), leaves, scaled(LARGE_BYTES, 1), status);
        nodes.add(new Node("hedera", Node.Kind.HEDERA, settings, status));
    }

    private void addHardware(int host) {
        NodeId id = new NodeId(Role.AGENT, host);
        Address status = reachable(id, "hardware");
        DiskConfig disks = new DiskConfig(
                layout.disks(host),
                hardware.disk().scaled(scale),
                layout.diskReads(host),
                local(host, "cache"),
                scaled(hardware.agentMemory().bytes(), 1));
        HardwareConfig settings = new HardwareConfig(
                host,
                files.topology(),
                disks,
                layout.routers().isPresent() ? Optional.empty() : Optional.of(forwarder(host)),
                Optional.of(files.fabric()),
                places.tls(id),
                Optional.of(files.history()),
                Optional.of(status));
        nodes.add(new Node(hardwareOf(host), Node.Kind.HARDWARE, settings, status));
    }

    private ForwarderConfig forwarder(int host) {
        return new ForwarderConfig(
                reachable(new NodeId(Role.LEAF, hardware.rackOf(host)), "listen"),
                layout.carriedPorts(),
                IntStream.range(0, hardware.hosts())
                        .mapToObj(to -> layout.routeAddress(host, to))
                        .toList(),
                scaled(CHUNK_BYTES, CHUNK_MIN_BYTES),
                scaled(WINDOW_BYTES, WINDOW_MIN_BYTES),
                layout.socketBuffer(),
                scaled(LARGE_BYTES, 1),
                policy == Policy.LOCAL_ADAPTIVE);
    }

    private void addAgent(int host) {
        NodeId id = new NodeId(Role.AGENT, host);
        Map<String, Object> settings = common(id);
        settings.put("host", host);
        settings.put("hook", layout.hooks(host));
        settings.put("framework", framework(host));
        settings.put("scheduler", Presets.scaledDown(scheduler(), scale));
        if (policy != Policy.FOREFLOW) {
            settings.put("steer", List.of());
        }
        settings.put("controllers", controllersFrom(id, "listen"));
        settings.put("relay", relay(id));
        settings.put("cache", local(host, "cache"));
        settings.put("state", id + ".state");
        add(id, Node.Kind.AGENT, settings);
    }

    private SchedulerSettings scheduler() {
        Size memory = hardware.agentMemory();
        return switch (policy) {
            case FOREFLOW -> layout.changes().scheduler(SchedulerSettings.class, memory);
            case LOCAL_READAHEAD ->
                Presets.localReadAhead(memory, hardware.disk().knee());
            case LOCAL_ADAPTIVE ->
                Presets.localSmallestFirst(memory, hardware.disk().knee());
            default -> Presets.local(memory, hardware.disk().knee());
        };
    }

    /** Relays run where the product would start them, and in any scenario that strikes one. */
    private Map<String, Object> relay(NodeId agent) {
        boolean used = hardware.hosts() >= RelaySettings.DEFAULT.fromHosts()
                || layout.scenario().events().stream()
                        .anyMatch(event -> event.effect().target().kind() == Target.Kind.RELAY);
        List<NodeId> relays = RelayGroups.relaysOf(topology(), agent.index()).stream()
                .filter(host -> used)
                .map(host -> new NodeId(Role.RELAY, host))
                .toList();
        return Map.of(
                "via",
                        relays.stream()
                                .map(relay -> wiring.route(agent, relay, reachable(relay, "listen")))
                                .toList(),
                "listen",
                        relays.stream()
                                .filter(relay -> relay.index() == agent.index())
                                .findAny()
                                .map(own -> reachable(own, "listen")));
    }

    private Map<String, Object> framework(int host) {
        return Map.of("name", layout.framework(), "disks", layout.disks(host), "logs", List.of(layout.logs(host)));
    }

    private Map<String, Object> common(NodeId id) {
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("topology", files.topology());
        settings.put("history", files.history());
        settings.put("status", reachable(id, "status"));
        settings.put("tls", places.tls(id));
        return settings;
    }

    private void add(NodeId id, Node.Kind kind, Map<String, Object> settings) {
        nodes.add(new Node(id.toString(), kind, settings, reachable(id, "status")));
    }

    private List<Address> controllersFrom(NodeId from, String purpose) {
        return IntStream.range(0, controllerCount())
                .mapToObj(index -> new NodeId(Role.CONTROLLER, index))
                .map(to -> to.equals(from) ? reachable(to, purpose) : wiring.route(from, to, reachable(to, purpose)))
                .toList();
    }

    private Address reachable(NodeId node, String purpose) {
        return addresses.computeIfAbsent(node + purpose, key -> new Address(places.machineOf(node), places.port()));
    }

    private Address local(int host, String purpose) {
        return addresses.computeIfAbsent(host + purpose, key -> Address.loopback(places.port()));
    }

    private Size scaled(long bytes, long leastBytes) {
        return new Size(Math.max(leastBytes, bytes / scale));
    }
}
