package io.foreflow.lab.emulator.switches;

import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusServer;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.LabLink;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.foreflow.lab.emulator.tunnel.Deferred;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.SwitchClient;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Rules;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A running switch: its sockets, its timers, and its lines to the controller and the lab. One event loop does it all. */
public final class SwitchNode implements AutoCloseable {
    private static final long TICK_MILLIS = 1;
    private static final long REDIAL_MILLIS = 50;
    private static final long COUNT_MILLIS = 250;

    private final SwitchConfig config;
    private final Network network;
    private final EventLoop loop = Network.dataLoop("switch");
    /** Once for all the links that had something, so that each neighbour is written to once. */
    private final Deferred sweep = new Deferred(loop, this::advance);

    private final StatusServer status = new StatusServer();
    private final History history;
    private final Switch plane;
    private final SwitchStatus view;
    private final SwitchClient controller;
    private final LabLink lab;
    private int port;
    private boolean tickPending;

    private SwitchNode(SwitchConfig config, Topology topology) {
        this.config = config;
        network = Network.of(config.tls());
        history = HistoryFiles.open(config.history(), config.node().toString());
        long bufferBytes = config.portBuffer().bytes();
        plane = config.tier() == SwitchConfig.Tier.LEAF
                ? new Leaf(topology, config.index(), bufferBytes, history, System.nanoTime())
                : new Spine(topology, config.index(), bufferBytes, System.nanoTime());
        view = new SwitchStatus(config.node(), plane, status.metrics());
        controller = new SwitchClient(
                loop,
                ControllerAccess.of(network, config.controllers(), topology),
                config.node(),
                history,
                status.metrics(),
                this::install);
        lab = new LabLink(config.lab(), config.node(), loop, new Hardware());
    }

    /** Blocks until it listens. A leaf's links to its spines come up soon after. */
    public static SwitchNode start(SwitchConfig config, Topology topology) {
        SwitchNode node = new SwitchNode(config, topology);
        try {
            node.open();
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** What {@code /health} says. Not for the switch's own thread. */
    public boolean isReady() {
        return loop.submit(plane::isReady).syncUninterruptibly().getNow();
    }

    /** Where it listens, which says more than the setting if that has port 0. */
    public Address address() {
        return new Address(config.listen().host(), port);
    }

    @Override
    public void close() {
        lab.close();
        status.close();
        controller.close();
        Network.stop(loop);
        plane.ports.forEach(stopped -> stopped.evacuate(ByteBuf::release, System.nanoTime()));
    }

    private void open() {
        config.spines().forEach(network::requireAllowed);
        Channel listener = network.listen(loop, config.listen(), channel -> attach(channel, null));
        port = ((InetSocketAddress) listener.localAddress()).getPort();
        for (int spine = 0; spine < config.spines().size(); spine++) {
            dial(new NodeId(NodeId.Role.SPINE, spine), config.spines().get(spine));
        }
        config.flowPort().ifPresent(address -> Network.PLAIN.listen(loop, address, this::serveFlows));
        loop.scheduleWithFixedDelay(this::beat, 0, Hello.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        loop.scheduleWithFixedDelay(this::count, 0, COUNT_MILLIS, TimeUnit.MILLISECONDS);
        status.health(loop, plane::isReady)
                .json("/api/status", loop, () -> Map.of("switch", view.latest(), "control", controller.status()))
                .listen(config.status(), network, Optional.empty());
    }

    private void attach(Channel channel, @Nullable NodeId dialled) {
        new LinkHandler(plane, dialled, this::leasedNow, sweep::request).addTo(channel);
    }

    private void dial(NodeId spine, Address address) {
        ChannelFuture connecting = network.connect(loop, address, channel -> attach(channel, spine));
        Channel channel = connecting.channel();
        connecting.addListener(done -> {
            if (done.isSuccess()) {
                channel.writeAndFlush(Packet.writeGreeting(channel.alloc().buffer(), config.index()));
            }
        });
        channel.closeFuture().addListener(closed -> {
            if (!loop.isShuttingDown()) {
                loop.schedule(() -> dial(spine, address), REDIAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    /** The time to switch packets at. A switch that wakes from a pause loses its lapsed rules before it uses them. */
    private long leasedNow() {
        long nowNanos = System.nanoTime();
        if (plane.rules.hasLabelRules() && !controller.isLeased(nowNanos)) {
            install(Rules.getDefaultInstance());
        }
        return nowNanos;
    }

    private void advance() {
        if (plane.advance(leasedNow()) && !tickPending) {
            tickPending = true;
            loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void tick() {
        tickPending = false;
        advance();
    }

    private void beat() {
        plane.beat(leasedNow());
        advance();
    }

    private void count() {
        Counters counters = plane.count(System.nanoTime());
        view.update(counters);
        loop.schedule(() -> report(counters), config.statsDelay().toNanos(), TimeUnit.NANOSECONDS);
    }

    private void serveFlows(Channel scheduler) {
        FlowPort.receive(scheduler, FlowPort.Pins.class, table -> plane.rules.pin(table.pins()));
        Runnable sample = () -> {
            FlowPort.Sample flows = plane.sampleFlows();
            loop.schedule(
                    () -> FlowPort.send(scheduler, flows), config.statsDelay().toNanos(), TimeUnit.NANOSECONDS);
        };
        Future<?> sampling = loop.scheduleWithFixedDelay(sample, 0, COUNT_MILLIS, TimeUnit.MILLISECONDS);
        scheduler.closeFuture().addListener(closed -> {
            sampling.cancel(false);
            plane.rules.pin(List.of());
        });
    }

    private void report(Counters counters) {
        long ageNanos = System.nanoTime() - counters.getSampledNanos();
        controller.report(counters.toBuilder().setAgeNanos(ageNanos).build());
    }

    private void install(Rules rules) {
        plane.rules.install(rules);
        history.record("rules", "offered", rules.getRulesCount(), "held", plane.rules.size());
    }

    private final class Hardware implements LabLink.Hardware {
        @Override
        public void apply(Conditions conditions) {
            plane.apply(conditions, leasedNow());
            advance();
        }

        @Override
        public List<Usage> takeUsages() {
            advance();
            return plane.ports.stream().map(Port::takeUsage).toList();
        }

        @Override
        public Tally tally() {
            return plane.tally();
        }
    }
}
