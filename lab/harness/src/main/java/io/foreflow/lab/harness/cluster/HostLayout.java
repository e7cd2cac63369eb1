package io.foreflow.lab.harness.cluster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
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

    private final Places places;
    private final SettingChanges changes;
    private final Scenario scenario;
    private final String framework;
    private final int shufflePort;
    private final List<Integer> plainPorts;
    private final int proxyPort;
    private final List<Address> mapReduceServers;
    private List<Address> servers;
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
        this.places = places;
        this.changes = changes;
        this.scenario = scenario;
        this.framework = framework;
        this.shufflePort = places.port();
        this.plainPorts = Stream.generate(places::port).limit(plainPortCount).toList();
        this.servers = newServers();
        this.proxyPort = hasTwoServers() ? places.port() : shufflePort;
        this.mapReduceServers = hasTwoServers() ? newServers() : servers;
    }

    /**
     * For executors that serve their own blocks. They advertise the port that they listen on, so each takes the shuffle
     * port at its host's address, and a host has no route to itself. Call it before anything starts.
     */
    public HostLayout withServersOnShufflePort() {
        servers = IntStream.range(0, hosts())
                .mapToObj(host -> new Address(address(host), shufflePort))
                .toList();
        return this;
    }

    /** Joins the hosts by kernel routers, in place of the emulated switches. Call it before anything starts. */
    public void useRouters(RouterPlan plan) {
        if (usesProxy() || server(0).port() == shufflePort) {
            throw new BadInputException("--fabric kernel works only with Spark's external shuffle service");
        }
        routers = Optional.of(plan);
    }

    public Optional<RouterPlan> routers() {
        return routers;
    }

    public Topology topology() {
        Topology uniform = scenario.cluster().topology(scenario.scale());
        List<Topology.Host> hosts = IntStream.range(0, hosts())
                .mapToObj(host -> new Topology.Host(name(host), address(host), uniform.rackOf(host)))
                .toList();
        Topology.Marks marks = routers.isPresent() ? Topology.Marks.PATHS_AND_CLASSES : Topology.Marks.NONE;
        return new Topology(uniform.spines(), uniform.nic(), uniform.uplink(), uniform.ruleCapacity(), hosts, marks);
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

    public String name(int host) {
        return "h" + host;
    }

    /** The host's own address, on which its servers listen at the plain ports. */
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

    /** Where the framework's shuffle server must really listen. */
    public Address server(int host) {
        return servers.get(host);
    }

    /** The port that clients know every shuffle server by. */
    public int shufflePort() {
        return shufflePort;
    }

    /** Where MapReduce's shuffle server must really listen. It is the {@link #server}, unless that is Spark's. */
    public Address mapReduceServer(int host) {
        return mapReduceServers.get(host);
    }

    /** Whether clients name each {@link #mapReduceServer}'s own port and go through a {@link #proxy}. */
    public boolean usesProxy() {
        return framework.equals("hadoop") || hasTwoServers();
    }

    /** Whether clients reach each {@link #server} at a {@link #routeAddress}. */
    public boolean usesRoutes() {
        return !framework.equals("hadoop");
    }

    /** Whether Spark and MapReduce share each host's disks. */
    public boolean hasTwoServers() {
        return framework.equals("yarn");
    }

    /** The HTTP proxy of a host's clients. */
    public Address proxy(int host) {
        return new Address(address(host), proxyPort);
    }

    /** Carried from {@link #routeAddress} to the same port of the other host's {@link #address}. */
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

    private List<Address> newServers() {
        return Stream.generate(() -> Address.loopback(places.port()))
                .limit(hosts())
                .toList();
    }
}
