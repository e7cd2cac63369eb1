package io.foreflow.lab.emulator.switches;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;

/** Real switches joined by embedded channels, on a clock that the test advances. */
final class EmbeddedFabric {
    static final int BUFFER_BYTES = 100_000;

    private static final Topology TOPOLOGY = Topology.uniform(2, 2, 3, new Rate(1_000_000), new Rate(1_000_000), 2);

    private record Cable(int spine, EmbeddedChannel atLeaf, EmbeddedChannel atSpine) {}

    private final List<Switch> switches = new ArrayList<>();
    private final List<EmbeddedChannel> hosts = new ArrayList<>();
    private final List<Cable> cables = new ArrayList<>();
    private int[] spineLoads = new int[TOPOLOGY.spines()];
    private long nowMillis;

    EmbeddedFabric() {
        switches.add(new Leaf(TOPOLOGY, 0, BUFFER_BYTES, History.NONE, 0));
        switches.add(new Leaf(TOPOLOGY, 1, BUFFER_BYTES, History.NONE, 0));
        for (int spine = 0; spine < TOPOLOGY.spines(); spine++) {
            Spine plane = new Spine(TOPOLOGY, spine, BUFFER_BYTES, 0);
            switches.add(plane);
            for (int rack = 0; rack < 2; rack++) {
                cables.add(
                        new Cable(spine, attach(leaf(rack), new NodeId(NodeId.Role.SPINE, spine)), greet(plane, rack)));
            }
        }
        for (int host = 0; host < 4; host++) {
            hosts.add(greet(leaf(TOPOLOGY.rackOf(host)), host));
        }
        run(150);
    }

    Switch leaf(int rack) {
        return switches.get(rack);
    }

    EmbeddedChannel host(int host) {
        return hosts.get(host);
    }

    void apply(Conditions conditions) {
        switches.forEach(plane -> plane.apply(conditions, nowNanos()));
    }

    void run(int millis) {
        for (int i = 0; i < millis; i++, nowMillis++) {
            for (Switch plane : switches) {
                if (nowMillis % Hello.INTERVAL_MILLIS == 0) {
                    plane.beat(nowNanos());
                }
                plane.advance(nowNanos());
            }
            for (Cable cable : cables) {
                spineLoads[cable.spine()] += carry(cable.atLeaf(), cable.atSpine());
                carry(cable.atSpine(), cable.atLeaf());
            }
        }
    }

    int takeDelivered(int host) {
        int packets = host(host).outboundMessages().size();
        host(host).releaseOutbound();
        return packets;
    }

    int[] takeSpineLoads() {
        int[] loads = spineLoads;
        spineLoads = new int[loads.length];
        return loads;
    }

    private static int carry(EmbeddedChannel from, EmbeddedChannel to) {
        int packets = 0;
        for (ByteBuf packet = from.readOutbound(); packet != null; packet = from.readOutbound()) {
            packets += Hello.is(packet) ? 0 : 1;
            to.writeInbound(packet);
        }
        return packets;
    }

    private EmbeddedChannel greet(Switch plane, int source) {
        EmbeddedChannel channel = attach(plane, null);
        channel.writeInbound(Packet.writeGreeting(Unpooled.buffer(), source));
        return channel;
    }

    private EmbeddedChannel attach(Switch plane, NodeId dialled) {
        EmbeddedChannel channel = new EmbeddedChannel();
        new LinkHandler(plane, dialled, this::nowNanos, () -> {}).addTo(channel);
        return channel;
    }

    private long nowNanos() {
        return nowMillis * 1_000_000;
    }
}
