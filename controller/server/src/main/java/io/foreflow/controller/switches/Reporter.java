package io.foreflow.controller.switches;

import io.foreflow.common.BadInputException;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.model.TopologyWatch;
import io.foreflow.common.net.Network;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.switches.PortSource.Port;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.SwitchClient;
import io.foreflow.protocol.roster.RosterWatch;
import io.foreflow.wire.Counters;
import io.foreflow.wire.TopologySummary;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Speaks for one real switch: it sends the leader that switch's port counters. It never changes the switch. */
final class Reporter implements Runnable, AutoCloseable {
    private static final Duration READING_LIMIT = Duration.ofSeconds(10);
    private static final Logger LOG = LoggerFactory.getLogger(Reporter.class);

    private final ReporterConfig config;
    private final EventLoop loop;
    private final PortSource source;
    private final Samples samples;
    private final SwitchClient controller;
    private final RosterWatch rosterWatch;
    private final TopologyWatch topologyWatch;
    private volatile List<Port> ports = List.of();
    /** Why the last reading failed, or empty. */
    private volatile String problem = "";

    Reporter(ReporterConfig config, Topology topology, PortSource source, EventLoop loop) throws IOException {
        NodeId node = SwitchNames.parse(config.name(), topology);
        checkPorts(config, node, topology);
        this.config = config;
        this.loop = loop;
        this.source = new TimedPorts(source, READING_LIMIT);
        this.samples =
                new Samples(topology.uplink().bytesPerSecond(), config.snmp().isEmpty());
        Network network = Network.of(config.tls(), node);
        StatusServer status = new StatusServer();
        // A real switch's rules are static, and agents choose among them, so the leader's tables are not needed.
        this.controller = new SwitchClient(
                loop,
                ControllerAccess.of(network, config.controllers(), topology),
                node,
                HistoryFiles.openWithoutWaiting(config.history(), node.toString()),
                status.metrics(),
                rules -> {});
        this.rosterWatch = RosterWatch.start(network, config.controllers(), controller::guide);
        status.health(loop, () -> !ports.isEmpty())
                .json(
                        "/api/status",
                        loop,
                        () -> Map.of("ports", ports, "problem", problem(), "control", controller.status()))
                .listen(config.status(), network, Optional.empty());
        this.topologyWatch = new TopologyWatch(config.topology(), topology);
        topologyWatch.start(next -> follow(node, next));
    }

    private static void checkPorts(ReporterConfig config, NodeId node, Topology topology) {
        boolean leaf = node.role() == NodeId.Role.LEAF;
        int count = leaf ? topology.spines() : topology.countRacks();
        // The last racks may be out of service.
        int needed = leaf ? count : topology.servingRacks().length();
        if (config.ports().size() < needed || config.ports().size() > count) {
            throw new BadInputException(
                    "ports: " + node + " needs " + needed + ", one for each " + (leaf ? "spine" : "rack"));
        }
    }

    /** A topology that does not suit its other settings is ignored, and both ends then say that it has another. */
    private void follow(NodeId node, Topology next) {
        checkPorts(config, node, next);
        if (!next.uplink().equals(topologyWatch.current().uplink())) {
            throw new BadInputException("the uplinks' rate differs, which takes a restart");
        }
        TopologySummary summary = ControllerAccess.summarise(next);
        loop.execute(() -> controller.topologyChanged(summary));
    }

    @Override
    public void close() {
        topologyWatch.close();
        rosterWatch.close();
        controller.close();
    }

    /** Never returns. Reading blocks, so it has a thread of its own. */
    @Override
    public void run() {
        while (true) {
            long startNanos = System.nanoTime();
            poll();
            LockSupport.parkNanos(config.interval().toNanos() - (System.nanoTime() - startNanos));
        }
    }

    String problem() {
        return problem;
    }

    void poll() {
        try {
            List<Port> read = source.read();
            Counters counters = samples.take(read, System.nanoTime());
            loop.execute(() -> controller.report(counters));
            if (ports.isEmpty()) {
                LOG.info("Reading the counters of {}", config.name());
            }
            ports = read;
            problem = "";
        } catch (IOException e) {
            String cause = String.valueOf(e.getMessage());
            if (!cause.equals(problem)) {
                LOG.warn("Cannot read the counters of {}: {}", config.name(), cause);
            }
            ports = List.of();
            problem = cause;
        }
    }
}
