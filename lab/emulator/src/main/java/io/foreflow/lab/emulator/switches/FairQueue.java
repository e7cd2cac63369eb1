package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.Steering;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A port's waiting packets: strict priority between classes, and start-time fair queueing between the flows of a class,
 * which shares bytes max-min fairly whatever the packets' sizes. It owns the packets that it holds.
 */
final class FairQueue {
    private final TrafficClass[] classes =
            Stream.generate(TrafficClass::new).limit(Steering.CLASSES).toArray(TrafficClass[]::new);
    private long queuedBytes;

    void add(ByteBuf packet) {
        queuedBytes += packet.readableBytes();
        classes[Packet.priority(packet)].add(packet);
    }

    /** Whether packets of its flow and class are waiting. */
    boolean holdsFlowOf(ByteBuf packet) {
        Flow flow = classes[Packet.priority(packet)].flows.get(FlowKey.of(packet));
        return flow != null && !flow.packets.isEmpty();
    }

    /** Takes the packet whose turn it is. */
    @Nullable
    ByteBuf poll() {
        for (TrafficClass trafficClass : classes) {
            ByteBuf packet = trafficClass.poll();
            if (packet != null) {
                queuedBytes -= packet.readableBytes();
                return packet;
            }
        }
        return null;
    }

    /** Drops the newest packet of the longest flow in the lowest class, so that a flood costs only its sender. */
    void dropOne() {
        for (int i = classes.length - 1; i >= 0; i--) {
            ByteBuf packet = classes[i].pollLongest();
            if (packet != null) {
                queuedBytes -= packet.readableBytes();
                packet.release();
                return;
            }
        }
    }

    long queuedBytes() {
        return queuedBytes;
    }

    private static final class Flow {
        final long key;
        final ArrayDeque<ByteBuf> packets = new ArrayDeque<>(4);

        /** The class's clock at which this flow's next packet starts. */
        long turn;

        Flow(long key, long turn) {
            this.key = key;
            this.turn = turn;
        }
    }

    private static final class TrafficClass {
        private final Long2ObjectMap<Flow> flows = new Long2ObjectOpenHashMap<>();
        private final PriorityQueue<Flow> byTurn = new PriorityQueue<>(Comparator.comparingLong(flow -> flow.turn));

        /** Counts the bytes that a flow which never ran dry would have sent. */
        private long clock;

        void add(ByteBuf packet) {
            long key = FlowKey.of(packet);
            Flow flow = flows.get(key);
            if (flow == null) {
                flow = new Flow(key, clock);
                flows.put(key, flow);
                byTurn.add(flow);
            }
            flow.packets.add(packet);
        }

        @Nullable
        ByteBuf poll() {
            for (Flow flow = byTurn.poll(); flow != null; flow = byTurn.poll()) {
                ByteBuf packet = flow.packets.poll();
                if (packet == null) {
                    // An empty flow is remembered until its next turn. Otherwise it could jump the queue by running
                    // dry.
                    flows.remove(flow.key);
                    continue;
                }
                clock = flow.turn;
                flow.turn += packet.readableBytes();
                byTurn.add(flow);
                return packet;
            }
            return null;
        }

        @Nullable
        ByteBuf pollLongest() {
            return byTurn.stream()
                    .max(Comparator.comparingInt(flow -> flow.packets.size()))
                    .map(flow -> flow.packets.pollLast())
                    .orElse(null);
        }
    }
}
