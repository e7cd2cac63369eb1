package io.foreflow.lab.harness.storm.workload;

import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Reports;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The workload of one storm, the same in every process. There are three map outputs for every 40 fetches, in shuffles of
 * Zipf-distributed size, and each sends a block to 13 or 14 reducers. A block's size is its reducer's Zipf weight times
 * a log-normal draw. Reducers favour some hosts, so a few racks take much of the storm.
 */
public final class Storm {
    public static final int DISKS = 24;

    private static final int MAPS_PER_SHUFFLE = 1000;
    private static final int REDUCERS_MAX = 40;
    private static final double SHUFFLE_SKEW = 0.8;
    private static final double PARTITION_SKEW = 0.7;
    private static final double HOTTEST_BLOCK_BYTES = 100e6;
    private static final long BLOCK_MIN_BYTES = 2_000_000;

    /** One map's output: its blocks, and the host of each partition's reducer. */
    public record Output(long offsetNanos, Shuffle shuffle, Transfers transfers, IntList reducerHosts) {}

    private record Exchange(Shuffle shuffle, int[] reducerHosts) {}

    private final StormSpec spec;
    private final int hosts;
    private final int maps;
    private final List<Exchange> exchanges = new ArrayList<>();
    private final Map<Integer, List<Reducer>> reducersByHost = new HashMap<>();
    private final Zipf popularity;

    public Storm(StormSpec spec, int hosts) {
        this.spec = spec;
        this.hosts = hosts;
        this.maps = (int) Math.max(1, spec.fetches() * 3L / 40);
        int shuffles = Math.max(1, maps / MAPS_PER_SHUFFLE);
        this.popularity = new Zipf(shuffles, SHUFFLE_SKEW);
        SplittableRandom random = randomFor(-1);
        int hottestHost = random.nextInt(hosts);
        int reducers = Math.min(REDUCERS_MAX, (spec.fetches() + maps - 1) / maps);
        for (int i = 0; i < shuffles; i++) {
            int[] reducerHosts = random.doubles(reducers)
                    .mapToInt(draw -> (hottestHost + (int) (draw * draw * hosts)) % hosts)
                    .toArray();
            exchanges.add(new Exchange(Shuffle.of("storm-" + spec.seed() + "-" + spec.number(), i), reducerHosts));
            for (int partition = 0; partition < reducers; partition++) {
                reducersByHost
                        .computeIfAbsent(reducerHosts[partition], host -> new ArrayList<>())
                        .add(Reducer.newBuilder()
                                .setShuffle(exchanges.get(i).shuffle().key())
                                .setFirstPartition(partition)
                                .setEndPartition(partition + 1)
                                .setHost(reducerHosts[partition])
                                .build());
            }
        }
    }

    public StormSpec spec() {
        return spec;
    }

    /** In the order that they finish. */
    public List<Output> outputsOf(int host) {
        SplittableRandom random = randomFor(host);
        List<Output> outputs = new ArrayList<>();
        int count = (maps - host + hosts - 1) / hosts;
        long[] offsetsNanos =
                random.longs(count, 0, spec.spreadNanos() + 1).sorted().toArray();
        for (int i = 0; i < count; i++) {
            long map = host + (long) i * hosts;
            int blocks = (int) ((map + 1) * spec.fetches() / maps - map * spec.fetches() / maps);
            Exchange exchange = exchanges.get(popularity.draw(random));
            outputs.add(new Output(
                    offsetsNanos[i],
                    exchange.shuffle(),
                    blocks(exchange, blocks, random),
                    IntList.of(exchange.reducerHosts())));
        }
        return outputs;
    }

    public List<Reducer> reducersOn(int host) {
        return reducersByHost.getOrDefault(host, List.of());
    }

    private static Transfers blocks(Exchange exchange, int count, SplittableRandom random) {
        Transfers.Builder batch =
                Transfers.newBuilder().addShuffles(exchange.shuffle().key());
        int disk = random.nextInt(DISKS);
        for (int partition = 0; partition < count; partition++) {
            double bytes = HOTTEST_BLOCK_BYTES * Math.pow(partition + 1, -PARTITION_SKEW);
            batch.addShuffle(0)
                    .addPartition(partition)
                    .addDestination(Reports.UNBOUND)
                    .addDisk(disk)
                    .addSizeBytes(BLOCK_MIN_BYTES + (long) (bytes * Math.exp(random.nextGaussian())));
        }
        return batch.build();
    }

    private SplittableRandom randomFor(int host) {
        long storm = new SplittableRandom(spec.seed()).nextLong() + spec.number();
        return new SplittableRandom(new SplittableRandom(storm).nextLong() + host);
    }
}
