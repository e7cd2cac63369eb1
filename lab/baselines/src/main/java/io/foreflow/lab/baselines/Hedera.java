package io.foreflow.lab.baselines;

import io.foreflow.common.model.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Hedera's scheduler: it finds the large flows in switch counters, estimates what each would send through a
 * non-blocking fabric, and gives each the first spine with room for that. It keeps no state between rounds.
 *
 * <p>Three changes from the paper favour it. A flow is large from a set count of bytes, since flows that share a disk
 * never reach the paper's tenth of a NIC. A flow tries its present spine first, which avoids needless moves. And one
 * that fits nowhere takes the least reserved path, where the paper leaves it to hashing.
 */
public final class Hedera {
    /** How often to poll the switches. The paper polls every five seconds, by when most fetches have ended. */
    public static final long ROUND_NANOS = 500_000_000L;

    /** A flow between racks, as its leaf counted it: {@code bytes} since it began, now on {@code spine}. */
    public record Reading(long flowKey, int source, int destination, int spine, long bytes) {}

    /** An exact rule for the source's leaf. */
    public record Pin(Reading flow, int spine) {}

    /** What port counters say of the link between a leaf and a spine. */
    public interface Ports {
        boolean isUp(int rack, int spine);
    }

    private final Topology topology;
    private final int racks;
    private final long largeBytes;

    public Hedera(Topology topology, long largeBytes) {
        this.topology = topology;
        this.racks = topology.countRacks();
        this.largeBytes = largeBytes;
    }

    /** Returns every rule that the leaves should hold until the next round, within their tables' capacity. */
    public List<Pin> place(List<Reading> readings, Ports ports) {
        List<Reading> large =
                readings.stream().filter(flow -> flow.bytes() >= largeBytes).toList();
        double[] demands = NaturalDemands.of(large, topology.hosts().size());
        Reservations reservations = new Reservations(ports);
        int[] rules = new int[racks];
        List<Pin> pins = new ArrayList<>();
        Comparator<Integer> largestFirst = Comparator.comparingDouble(i -> -demands[i]);
        for (int i :
                IntStream.range(0, demands.length).boxed().sorted(largestFirst).toList()) {
            Reading flow = large.get(i);
            int rack = topology.rackOf(flow.source());
            if (rules[rack] < topology.ruleCapacity()) {
                rules[rack]++;
                pins.add(new Pin(flow, reservations.reserve(flow, demands[i])));
            }
        }
        return pins;
    }

    /** What one round has promised on each link, in NICs. */
    private final class Reservations {
        private final double[][] up = new double[racks][topology.spines()];
        private final double[][] down = new double[racks][topology.spines()];
        private final double capacity = (double) topology.uplink().bytesPerSecond()
                / (double) topology.nic().bytesPerSecond();
        private final Ports ports;

        Reservations(Ports ports) {
            this.ports = ports;
        }

        int reserve(Reading flow, double demand) {
            int from = topology.rackOf(flow.source());
            int to = topology.rackOf(flow.destination());
            int best = flow.spine();
            double bestReserved = Double.POSITIVE_INFINITY;
            for (int turn = 0; turn < topology.spines() && bestReserved + demand > capacity; turn++) {
                int spine = (flow.spine() + turn) % topology.spines();
                double reserved = Math.max(up[from][spine], down[to][spine]);
                if (reserved < bestReserved && ports.isUp(from, spine) && ports.isUp(to, spine)) {
                    best = spine;
                    bestReserved = reserved;
                }
            }
            up[from][best] += demand;
            down[to][best] += demand;
            return best;
        }
    }
}
