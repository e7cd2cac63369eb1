package io.foreflow.lab.simulator.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.World;
import io.foreflow.lab.simulator.flow.ExactModel.Transfer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FlowNetworkTest {
    private static final Duration DEFAULT = Duration.ofMillis(1);
    private static final Duration FINE = Duration.ofNanos(1000);

    private static Cluster cluster(String disk) {
        return SettingsFile.parse(
                "{racks: 3, hosts_per_rack: 3, spines: 2, nic: 100MB/s, oversubscription: 2, disk: " + disk + "}",
                Cluster.class);
    }

    private static List<Transfer> transfers(long seed, int classes) {
        Random random = new Random(seed);
        return Stream.generate(() -> {
                    int from = random.nextInt(9);
                    return new Transfer(
                            2 * random.nextDouble(),
                            5_000_000 + random.nextInt(60_000_000),
                            from,
                            (from + 1 + random.nextInt(8)) % 9,
                            random.nextInt(2),
                            random.nextInt(classes));
                })
                .limit(40)
                .toList();
    }

    private static double[] simulate(Cluster cluster, List<Transfer> transfers, Duration tolerance) {
        World world = new World(1);
        Clock clock = world.hub().clock();
        FlowNetwork network = new FlowNetwork(world, cluster, tolerance);
        double[] ends = new double[transfers.size()];
        IntStream.range(0, ends.length).forEach(i -> {
            Transfer transfer = transfers.get(i);
            clock.after((long) (transfer.startSeconds() * 1e9), () -> {
                Flow flow = network.disk(transfer.from(), 0).open(transfer.bytes(), () -> ends[i] = clock.nowSeconds());
                network.connect(flow, transfer.from(), transfer.to());
                flow.shape(transfer.priority(), 0);
                if (cluster.rackOf(transfer.from()) != cluster.rackOf(transfer.to())) {
                    network.route(
                            flow, cluster.rackOf(transfer.from()), transfer.spine(), cluster.rackOf(transfer.to()));
                }
            });
        });
        world.runWhile(() -> Arrays.stream(ends).anyMatch(end -> end == 0), 1);
        return ends;
    }

    private static void assertNearlyExact(Cluster cluster, List<Transfer> transfers) {
        double[] exact = new ExactModel(cluster, transfers).endSeconds();

        assertThat(simulate(cluster, transfers, FINE)).containsExactly(exact, within(0.002));
        double exactMean = Arrays.stream(exact).average().orElseThrow();
        assertThat(Arrays.stream(simulate(cluster, transfers, DEFAULT))
                        .average()
                        .orElseThrow())
                .isCloseTo(exactMean, within(0.01 * exactMean));
    }

    @Property(seed = "1", tries = 25)
    void collapsingDisksAndLinksShareMaxMinFairly(@ForAll long seed) {
        assertNearlyExact(cluster("{seek: 0ms}"), transfers(seed, 1));
    }

    @Property(seed = "1", tries = 25)
    void classesHaveStrictPriority(@ForAll long seed) {
        assertNearlyExact(cluster("{rate: 1TB/s, collapsed: 1TB/s, seek: 0ms}"), transfers(seed, 3));
    }
}
