package io.foreflow.sim.policy;

import io.foreflow.baselines.Hedera;
import io.foreflow.scenario.Cluster;
import io.foreflow.sim.clock.Clock;
import io.foreflow.sim.fetch.BlockFetch;
import io.foreflow.sim.fetch.Rack;
import io.foreflow.sim.fetch.Racks;
import io.foreflow.sim.flow.Flow;
import io.foreflow.sim.flow.Network;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Polls the leaves' flow counters for {@link Hedera}, which gets them as late as the product gets its own. */
final class HederaLoop implements Controller {
    private final Clock clock;
    private final Racks racks;
    private final Network network;
    private final Cluster cluster;
    private final Hedera hedera;
    private boolean inOffice;

    HederaLoop(Clock clock, Racks racks) {
        this.clock = clock;
        this.racks = racks;
        this.network = racks.network();
        this.cluster = network.cluster();
        this.hedera = new Hedera(cluster.topology(1), Rack.LARGE_BYTES);
        clock.every(Hedera.ROUND_NANOS, this::poll);
    }

    @Override
    public void setInOffice(boolean nowInOffice) {
        inOffice = nowInOffice;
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
        if (!inOffice) {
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
