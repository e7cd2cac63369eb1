package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.kubernetes.PodAddresses;
import io.foreflow.agent.marks.MarkExpiry;
import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Topology;
import io.foreflow.linux.SocketDiagnostics;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** Where hooked servers' connections lead, and what steers them. The event loop owns it. */
public final class Paths {
    /** Marks end so long before the lease, which leaves 70 of the promised 200 ms for a thread that runs late. */
    private static final long MARGIN_NANOS = 30_000_000;

    final MarkExpiry expiry = new MarkExpiry();

    private final int ownHost;
    private final Supplier<Optional<SocketMarks>> marks;
    private final LongUnaryOperator leaseLeftNanos;
    private final SocketDiagnostics sockets = new SocketDiagnostics();
    private final Map<String, Integer> hostsByAddress = new HashMap<>();
    private final Map<String, Integer> hostsByName = new HashMap<>();
    private final PodAddresses pods = new PodAddresses();
    /** How many connections hooks have reported at each of their servers' ports. */
    private final Map<Integer, Integer> connectionsByPort = new HashMap<>();

    private int[] racks = {};
    private int spines;
    private boolean isServing;
    private boolean expectsRules;

    /** The marks are empty until a topology has asked for them. The lease is the controller's. */
    public Paths(int ownHost, Supplier<Optional<SocketMarks>> marks, LongUnaryOperator leaseLeftNanos) {
        this.ownHost = ownHost;
        this.marks = marks;
        this.leaseLeftNanos = leaseLeftNanos;
    }

    public void follow(Topology topology) {
        hostsByAddress.clear();
        hostsByName.clear();
        topology.serving().forEach(host -> {
            hostsByAddress.put(topology.hosts().get(host).address(), host);
            hostsByName.put(topology.hosts().get(host).name(), host);
        });
        racks = topology.hosts().stream().mapToInt(Topology.Host::rack).toArray();
        spines = topology.spines();
        isServing = hostsByName.containsValue(ownHost);
        expectsRules = isServing
                && MarkExpiry.expectsRules(topology.hosts().get(ownHost).address());
    }

    /** A node's name there is its host's in the topology. */
    public PodAddresses pods() {
        return pods;
    }

    int hostOf(InetSocketAddress client) {
        // A client on this host comes from loopback if the host's name leads there, as it does on Debian.
        InetAddress address = client.getAddress();
        return Optional.ofNullable(hostsByAddress.get(address.getHostAddress()))
                .or(() -> pods.nodeOf(address).map(hostsByName::get))
                .orElse(address.isLoopbackAddress() ? ownHost : Fetch.UNKNOWN_HOST);
    }

    int spines() {
        return spines;
    }

    int ownRack() {
        return rackOf(ownHost);
    }

    void countConnections(int serverPort, int change) {
        connectionsByPort.merge(serverPort, change, (old, more) -> old + more == 0 ? null : old + more);
    }

    boolean isHooked(int serverPort) {
        return connectionsByPort.containsKey(serverPort);
    }

    /** Negative for a host that the topology has lost. */
    int rackOf(int host) {
        return host < racks.length ? racks[host] : -1;
    }

    boolean areMarked() {
        return marks.get().filter(SocketMarks::isOn).isPresent();
    }

    /** Whether any connection has a mark, or is waiting for one. */
    boolean hasMarks() {
        return marks.get().filter(SocketMarks::isWatching).isPresent();
    }

    boolean areMarkedByLinux() {
        return expectsRules && areMarked();
    }

    /** Empty unless a connection to that host is to be steered now. */
    Optional<SocketMarks> marksTo(int host) {
        return host != ownHost && host != Fetch.UNKNOWN_HOST && areMarked() ? marks.get() : Optional.empty();
    }

    /** A hook's marks end with the controller's lease. Its own lease would run on, and the two would add up to over 200 ms. */
    int marksMillis(long nowNanos) {
        return (int) TimeUnit.NANOSECONDS.toMillis(Math.max(0, leaseLeftNanos.applyAsLong(nowNanos) - MARGIN_NANOS));
    }

    /** Not once either host has left the topology. */
    boolean isSteered(InetSocketAddress client) {
        return isServing && marksTo(hostOf(client)).isPresent();
    }

    Optional<ByteBuffer> tcpInfo(InetSocketAddress server, InetSocketAddress client) {
        return sockets.tcpInfo(server, client);
    }
}
