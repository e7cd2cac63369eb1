package io.foreflow.lab.emulator.switches;

import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Counts the large fetches that leave a rack, from the first {@link #sample} on. Flows beyond its size go uncounted. */
final class FlowCounters {
    private static final int FLOWS_MAX = 100_000;

    /** On a crowded link, a flow may send less often than it is sampled. */
    private static final int ACTIVE_SAMPLES = 2;

    private static final int IDLE_SAMPLES_MAX = 20;

    private static final class Count {
        final int source;
        final int destination;
        int spine;
        long bytes;
        int idleSamples;

        Count(ByteBuf packet, int spine) {
            source = Packet.source(packet);
            destination = Packet.destination(packet);
            this.spine = spine;
        }
    }

    private final Long2ObjectMap<Count> counts = new Long2ObjectOpenHashMap<>();
    private boolean wanted;
    private long moves;

    void count(ByteBuf packet, int spine) {
        // A pooled connection's acknowledgements are one endless flow, which in time would pass for a large one.
        if (!wanted || !Packet.isLarge(packet)) {
            return;
        }
        long key = FlowKey.of(packet);
        Count count = counts.get(key);
        if (count == null) {
            if (counts.size() == FLOWS_MAX) {
                return;
            }
            count = new Count(packet, spine);
            counts.put(key, count);
        }
        moves += count.spine == spine ? 0 : 1;
        count.spine = spine;
        count.bytes += packet.readableBytes();
        count.idleSamples = 0;
    }

    /** Returns the flows that have sent lately, and forgets those that have long been silent. */
    List<FlowPort.Flow> sample() {
        wanted = true;
        List<FlowPort.Flow> active = new ArrayList<>();
        counts.forEach((key, count) -> {
            if (count.idleSamples++ < ACTIVE_SAMPLES) {
                active.add(new FlowPort.Flow(key, count.source, count.destination, count.spine, count.bytes));
            }
        });
        counts.values().removeIf(count -> count.idleSamples > IDLE_SAMPLES_MAX);
        return active;
    }

    /** How often a counted flow has changed its spine. */
    long moves() {
        return moves;
    }
}
