package io.foreflow.lab.harness.cluster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.routers.RouterPlan;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.SettingChanges;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a workload and the cluster under it agree on: each host's addresses and directories. It is the same for every
 * policy, so a framework can stay up while clusters come and go.
 */
public final class HostLayout {
    /** Each pair of hosts has a loopback address, with one byte for each of the two. */
    public static final int HOSTS_MAX = 250;

    /**
     * A server's thread stops while it waits for a disk, and in the model every connection reads at once. Netty deals connections
     * out to its threads in turn, and starts each thread only when it is needed.
     */
    public static final int SERVER_THREADS = 256;

    private static final long SOCKET_BUFFER_BYTES = 1_000_000;
    private static final long SOCKET_BUFFER_MIN_BYTES = 4_000;

    private final Places places;
    private final SettingChanges changes;
    private final Scenario scenario;
    private final String framework;
    private final int shufflePort;
    private final List<Integer> plainPorts;
    private final int mapReducePort;
    private final List<Address> diskReads;
    private boolean scalesServersBuffers = true;
    private Optional<RouterPlan> routers = Optional.empty();

    /**
     * Lays out the scenario's {@code cluster} at its {@code scale}, on this machine.
     *
     * @param framework the adapter's name, such as {@code spark}
     * @param plainPortCount how many ports to carry between hosts besides the shuffle service's
     */
    public HostLayout(Sandbox sandbox, Scenario scenario, String framework, int plainPortCount) {
        this(Places.in(sandbox), scenario, framework, plainPortCount, new SettingChanges());
    }

    public HostLayout(Places places, Scenario scenario, String framework, int plainPortCount, SettingChanges changes) {
        if (scenario.cluster().hosts() > HOSTS_MAX) {
            throw new BadInputException("the lab runs at most " + HOSTS_MAX + " hosts, and " + scenario.name() + " has "
                    + scenario.cluster().hosts());
        }
        if (scenario.cluster().spines() > CodePoints.COUNT) {
            throw new BadInputException("marks can name at most " + CodePoints.COUNT + " spines, and " + scenario.name()
                    + " has " + scenario.cluster().spines() + "; use 'foreflow simulate'");
        }
        this.places = places;
        this.changes = changes;
        this.scenario = scenario;
        this.framework = framework;
        this.shufflePort = places.port();
        this.plainPorts = Stream.generate(places::port).limit(plainPortCount).toList();
        this.mapReducePort = framework.equals("yarn") ? places.port() : shufflePort;
        this.diskReads = Stream.generate(() -> Address.loopback(places.port()))
                .limit(hosts())
                .toList();
    }

    /** Joins the hosts by kernel routers, in place of the emulated switches. Call it before anything starts. */
    public void useRouters(RouterPlan plan) {
        if (!framework.equals("spark")) {
            throw new BadInputException("--fabric kernel works only with standalone Spark");
        }
        routers = Optional.of(plan);
    }

    /** Lets the kernel size the shuffle servers' send buffers. Call it before anything starts. */
    public void useFullSendBuffers() {
        scalesServersBuffers = false;
    }

    public Optional<RouterPlan> routers() {
        return routers;
    }

    public Topology topology() {
        Topology uniform = scenario.cluster().topology(scenario.scale());
        List<Topology.Host> hosts = IntStream.range(0, hosts())
                .mapToObj(host -> new Topology.Host(name(host), address(host), uniform.rackOf(host)))
                .toList();
        return new Topology(
                uniform.spines(),
                uniform.nic(),
                uniform.uplink(),
                uniform.ruleCapacity(),
                hosts,
                Topology.Marks.PATHS_AND_CLASSES);
    }

    public Places places() {
        return places;
    }

    SettingChanges changes() {
        return changes;
    }

    public Scenario scenario() {
        return scenario;
    }

    public String framework() {
        return framework;
    }

    public int hosts() {
        return scenario.cluster().hosts();
    }

    /** As events and reports name it, but with a hyphen, since it is a host name. */
    public String name(int host) {
        return scenario.cluster().nameOf(host).replace('/', '-');
    }

    /** The host's own address, on which its servers listen. */
    public String address(int host) {
        return routers.map(plan -> plan.hostAddress(host)).orElseGet(() -> places.loopback(0, 1 + host));
    }

    /** The framework's local directories, one on each emulated disk. */
    public List<Path> disks(int host) {
        return IntStream.range(0, scenario.cluster().disksPerHost())
                .mapToObj(disk -> places.bulkDirectory(name(host) + "/disk" + disk))
                .toList();
    }

    /** Where the framework keeps its tasks' logs. */
    public Path logs(int host) {
        return places.bulkDirectory(name(host) + "/work");
    }

    /** Where the host's agent meets the hooks. */
    public Path hooks(int host) {
        return places.bulkDirectory(name(host) + "/hook");
    }

    /** What a process needs to serve shuffles on this host. */
    public ServerOptions serverOptions(int host) {
        return new ServerOptions(
                hooks(host),
                address(host),
                diskReads(host).port(),
                scalesServersBuffers ? socketBuffer() : new Size(0));
    }

    /** Where the host's servers ask its emulated disks for bytes. */
    public Address diskReads(int host) {
        return diskReads.get(host);
    }

    /** Small enough that the network can hold a disk's stream back. */
    Size socketBuffer() {
        return new Size(Math.max(SOCKET_BUFFER_MIN_BYTES, SOCKET_BUFFER_BYTES / scenario.scale()));
    }

    /** Where every shuffle server listens, at its host's {@link #address}. */
    public int shufflePort() {
        return shufflePort;
    }

    /** That of MapReduce's servers. It is the {@link #shufflePort}, unless that is Spark's. */
    public int mapReducePort() {
        return mapReducePort;
    }

    List<Integer> carriedPorts() {
        return Stream.concat(Stream.of(shufflePort, mapReducePort), plainPorts.stream())
                .distinct()
                .toList();
    }

    /** Like the shuffle servers' ports, these are carried from {@link #routeAddress} to the same port of the other host's {@link #address}. */
    public List<Integer> plainPorts() {
        return plainPorts;
    }

    /** The address at which one host reaches another, or itself. */
    public String routeAddress(int from, int to) {
        if (routers.isPresent()) {
            return routers.get().dialAddress(from, to);
        }
        return from == to ? address(to) : places.loopback(1 + from, 1 + to);
    }
}
