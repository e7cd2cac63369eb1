package io.foreflow.agent.proxy;

import io.foreflow.agent.proxy.RetriedFetches.Way;
import io.foreflow.common.model.Topology;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Takes a reducer's fetches to the host that they name. On a real network they go to that host's agent or, failing
 * that, to its shuffle server as they would without Foreflow. So a host that has no agent, or that the topology has
 * wrong, costs time and no fetch.
 */
final class FetchRoutes {
    /** How long Hadoop itself waits for a NodeManager that is restarting. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Allows for two lost packets. A host's kernel answers even while its agent is busy or away. */
    private static final int CONNECT_TIMEOUT_MILLIS = 3500;

    private final Sockets sockets;
    private final Bootstrap connector;
    private final Outages outages;
    private final List<Topology.Host> hosts;
    private final InetSocketAddress source;
    private final Map<String, Integer> hostsByName = new HashMap<>();

    FetchRoutes(Sockets sockets, Topology topology, int host, Duration patience) {
        this.sockets = sockets;
        this.outages = new Outages(patience);
        this.hosts = topology.hosts();
        this.source = new InetSocketAddress(hosts.get(host).address(), 0);
        this.connector = sockets.guardedConnector()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                // Otherwise a local port serves one connection in all, and not one for each remote host.
                .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
        for (int i : topology.serving().toArray()) {
            hostsByName.put(hosts.get(i).name().toLowerCase(Locale.ROOT), i);
            hostsByName.put(hosts.get(i).address(), i);
        }
    }

    /** The host with this name or address, or else the one whose name is this one without its domain. */
    Optional<Integer> hostNamed(String name) {
        return exactly(name).or(() -> exactly(name.split("\\.", 2)[0]));
    }

    Duplex overNetwork(ProxyRequest first, int agentPort) {
        String name = first.host();
        String listed = hostNamed(name).map(host -> hosts.get(host).address()).orElse(name);
        // A short name may be another domain's too, so then the name server's word comes first.
        InetSocketAddress agent =
                InetSocketAddress.createUnresolved(exactly(name).isPresent() ? listed : name, agentPort);
        return over(
                first,
                // The other agent knows this host by the address that the connection comes from.
                Way.of(sockets, () -> connector.connect(agent, source)),
                Way.of(sockets, () -> connector.connect(listed, agentPort)),
                Way.of(sockets, () -> connector.connect(name, first.port())));
    }

    Duplex over(ProxyRequest first, Way... ways) {
        Optional<String> lastReply = first.isTunnel() ? Optional.empty() : Optional.of(HttpProxy.SERVER_DOWN);
        return new RetriedFetches(sockets.loop(), first.server(), List.of(ways), outages, lastReply);
    }

    private Optional<Integer> exactly(String name) {
        return Optional.ofNullable(hostsByName.get(name.toLowerCase(Locale.ROOT)));
    }
}
