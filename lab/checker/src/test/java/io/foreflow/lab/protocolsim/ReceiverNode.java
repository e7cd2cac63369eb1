package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.Routes;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.receiver.ControllerLinks;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.ReceiverIo;
import io.foreflow.protocol.relay.RelayGroups;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;

/** What agents and switches share: one thread, a production {@link Receiver}, and its connections. */
abstract class ReceiverNode extends Node implements ControllerLinks {

    Life.Strand loop;
    Receiver receiver;
    int reconnections;

    private Line[] lines;
    private Routes[] routes;
    // Seen on the wire, and so not the receiver's own word.
    private long latestWordSentNanos;
    private long session;
    private Wiretap tap;
    private ControllerMachine guide;

    ReceiverNode(World world, NodeId id) {
        super(world, id);
    }

    abstract Receiver newReceiver(ReceiverIo surroundings);

    /** Takes a packet of the data path, on the loop. */
    abstract void onPacket(byte[] packet);

    @Override
    final void boot() {
        loop = life.newStrand();
        lines = new Line[world.controllers.size()];
        routes = Stream.generate(() -> new Routes(relays().size()))
                .limit(lines.length)
                .toArray(Routes[]::new);
        tap = null;
        receiver = newReceiver(new ReceiverIo(
                lines.length,
                this,
                new Random(time.random.nextLong()),
                history,
                world.sabotage.safeguards(),
                summary(),
                ExcerptCipher::new));
        loop.execute(this::tick);
        loop.every(100 * MS, this::connect);
    }

    @Override
    void died(boolean powerCut) {
        Arrays.stream(lines).filter(line -> line != null && !powerCut).forEach(Line::hangUp);
    }

    final void forward(ReceiverNode to, byte[] packet) {
        world.weather.send(this, to, () -> to.loop.execute(() -> to.onPacket(packet)));
    }

    /** Called whenever this node acts on a controller's guidance. */
    final void usedGuidance() {
        world.promises.guidedInTerm(id, receiver.status().term());
        world.promises.guided(id, time.now() - latestWordSentNanos, "since a controller sent it anything");
        if (tap != null) {
            tap.forEachLack((what, sinceNanos) -> world.promises.guided(id, time.now() - sinceNanos, what));
            world.promises.guided(id, guide.slowPlanningNanos(), "after its leader began a long round of planning");
        }
        world.promises.guided(
                id, world.promises.longestWaitNanos(id), "after an announcement that is not acknowledged");
    }

    final void arrived(Line line, int controller, FromController message, Wiretap itsTap, long sentNanos) {
        loop.execute(() -> {
            if (lines[controller] != line) {
                return;
            }
            line.worked = true;
            if (itsTap != null && itsTap.session == session && !message.hasStanding() && !message.hasClose()) {
                latestWordSentNanos = Math.max(latestWordSentNanos, sentNanos);
                guide = line.server;
                tap = itsTap;
                tap.arrived(message);
            }
            receiver.received(controller, message, time.now());
        });
    }

    final void lost(Line line, int controller) {
        loop.execute(() -> {
            if (lines[controller] == line) {
                lines[controller] = null;
                if (line.worked) {
                    routes[controller].lost();
                } else {
                    routes[controller].failed();
                }
                receiver.disconnected(controller, time.now());
            }
        });
    }

    @Override
    public final void send(int controller, ToController message) {
        session = message.hasHello() ? session : message.getSession();
        if (message.hasReport()) {
            tap.reportSent(time.now());
        }
        if (lines[controller] != null) {
            lines[controller].toController(world.sabotage.onReceiverMessage(message));
        }
    }

    @Override
    public final void reconnect(int controller) {
        Line line = Objects.requireNonNull(lines[controller]);
        reconnections++;
        line.hangUp();
        lost(line, controller);
    }

    boolean isRelayed() {
        int controller = receiver.status().controller();
        return controller >= 0 && lines[controller] != null && lines[controller].isRelayed();
    }

    private TopologySummary summary() {
        ControllerAccess access = ControllerAccess.of(Network.PLAIN, List.of(), World.TOPOLOGY);
        return (id.role() == NodeId.Role.AGENT
                        ? access.from(World.TOPOLOGY.hosts().get(id.index()), List.of())
                        : access)
                .topology();
    }

    private List<RelayMachine> relays() {
        return id.role() != NodeId.Role.AGENT || world.relays.isEmpty()
                ? List.of()
                : RelayGroups.relaysOf(World.TOPOLOGY, id.index()).stream()
                        .map(world.relays::get)
                        .toList();
    }

    /** Null to go straight to the controller. */
    private RelayMachine nextRelay(Routes ways) {
        while (ways.relay().isPresent()) {
            RelayMachine relay = relays().get(ways.relay().getAsInt());
            if (relay.life.isAlive()) {
                return relay;
            }
            ways.failed();
        }
        return null;
    }

    private void tick() {
        loop.schedule(this::tick, receiver.tick(time.now()));
    }

    private void dial(ControllerMachine server, int controller) {
        Line line = new Line(this, nextRelay(routes[controller]), server);
        lines[controller] = line;
        long dialledNanos = time.now();
        Runnable open = () -> {
            if (lines[controller] == line) {
                receiver.connected(controller, time.now() - dialledNanos, time.now());
            }
        };
        if (world.shakesHands) {
            world.weather.send(this, server, () -> world.weather.send(server, this, () -> loop.execute(open)));
        } else {
            open.run();
        }
    }

    private void connect() {
        for (ControllerMachine server : world.controllers) {
            int controller = server.id.index();
            if (lines[controller] == null && server.life.isAlive()) {
                dial(server, controller);
            }
        }
    }
}
