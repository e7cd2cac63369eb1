package io.foreflow.lab.simulator.policy;

import io.foreflow.lab.baselines.Hedera;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.fetch.BlockFetch;
import io.foreflow.lab.simulator.fetch.Rack;
import io.foreflow.lab.simulator.fetch.Racks;
import io.foreflow.lab.simulator.flow.Flow;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Polls the leaves' flow counters for {@link Hedera}, which gets them as late as the product gets its own. */
final class HederaPoller implements CentralPolicy {
    private final Clock clock;
    private final Racks racks;
    private final FlowNetwork network;
    private final Cluster cluster;
    private final Hedera hedera;
    private boolean isActive;

    HederaPoller(Clock clock, Racks racks) {
        this.clock = clock;
        this.racks = racks;
        this.network = racks.network();
        this.cluster = network.cluster();
        this.hedera = new Hedera(cluster.topology(1), Rack.LARGE_BYTES);
        clock.every(Hedera.ROUND_NANOS, this::poll);
    }

    @Override
    public void setActive(boolean nowActive) {
        isActive = nowActive;
    }

    private void poll() {
        Long2ObjectMap<BlockFetch> fetches = new Long2ObjectOpenHashMap<>();
        List<Hedera.Reading> readings = new ArrayList<>();
        for (int rack = 0; rack < cluster.racks(); rack++) {
            for (BlockFetch fetch : racks.get(rack).leaving()) {
                Flow flow = fetch.flow();
                fetches.put(fetch.flowKey(), fetch);
                readings.add(new Hedera.Reading(
                        fetch.flowKey(),
                        fetch.output().host(),
                        fetch.destination(),
                        fetch.spine(),
                        flow == null ? 0 : flow.sentBytes()));
            }
        }
        clock.after(cluster.statsDelay().toNanos(), () -> place(readings, fetches));
    }

    private void place(List<Hedera.Reading> readings, Long2ObjectMap<BlockFetch> fetches) {
        if (!isActive) {
            return;
        }
        int[] rules = new int[cluster.racks()];
        for (Hedera.Pin pin : hedera.place(
                readings, (rack, spine) -> network.uplink(rack, spine).isUp())) {
            int rack = cluster.rackOf(pin.flow().source());
            racks.get(rack).pin(fetches.get(pin.flow().flowKey()), pin.spine(), ++rules[rack]);
        }
    }
}
