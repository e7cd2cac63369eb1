package io.foreflow.lab.simulator.policy;

import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.JobLoad;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.DeferredStep;
import io.foreflow.lab.simulator.fetch.BlockFetch;
import io.foreflow.lab.simulator.fetch.Gate;
import io.foreflow.lab.simulator.fetch.Output;
import io.foreflow.lab.simulator.fetch.Rack;
import io.foreflow.lab.simulator.fetch.Racks;
import io.foreflow.lab.simulator.flow.Flow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The clairvoyant baseline. It knows every size and placement, acts with no delay, and serves shuffles in the order of
 * their remaining bottlenecks, disks included. Varys sets rates at the hosts, so the order is strict on every link and
 * disk, with as many classes as there are shuffles, and what one shuffle cannot use goes to the next.
 */
final class Varys {
    private static final long REORDER_NANOS = 500_000_000;

    private final Racks racks;
    private final Cluster cluster;
    private final Map<Job, Coflow> coflows = new LinkedHashMap<>();
    private final List<DiskQueue> queues;
    private final int[] rankOfJob;
    private final DeferredStep reordering;

    /** A shuffle that has begun to fetch. */
    private static final class Coflow {
        final int job;
        final JobLoad load;
        double bottleneckSeconds;

        Coflow(Cluster cluster, Job job) {
            this.job = job.index();
            this.load = new JobLoad(cluster, job);
        }
    }

    Varys(Clock clock, Racks racks, int jobs) {
        this.racks = racks;
        this.cluster = racks.cluster();
        this.rankOfJob = new int[jobs];
        this.queues = IntStream.range(0, cluster.hosts() * cluster.disksPerHost())
                .mapToObj(disk -> new DiskQueue(racks.ofHost(disk / cluster.disksPerHost())))
                .toList();
        this.reordering = clock.decision(this::reorder);
        clock.every(REORDER_NANOS, reordering::request);
    }

    /** The same gate serves every host. */
    Gate gate() {
        return new Gate() {
            @Override
            public void requested(BlockFetch fetch) {
                if (rankOf(fetch) == 0) {
                    tellHub(fetch.output(), () -> coflowOf(fetch));
                }
                queueOf(fetch).add(fetch);
            }

            @Override
            public void ended(BlockFetch fetch, boolean complete) {
                if (complete) {
                    tellHub(
                            fetch.output(),
                            () -> coflowOf(fetch).load.delivered(fetch.output().map(), fetch.reducer()));
                }
                queueOf(fetch).remove(fetch);
                fetch.socket().fetches().forEach(other -> queueOf(other).serving.request());
            }

            @Override
            public void outputRemoved(Output output) {
                tellHub(output, () -> coflows.remove(output.job()));
            }
        };
    }

    private void tellHub(Output source, Runnable news) {
        racks.ofHost(source.host()).toHub().execute(news);
    }

    private Coflow coflowOf(BlockFetch fetch) {
        return coflows.computeIfAbsent(fetch.output().job(), job -> {
            reordering.request();
            return new Coflow(cluster, job);
        });
    }

    private DiskQueue queueOf(BlockFetch fetch) {
        return queues.get(
                fetch.output().host() * cluster.disksPerHost() + fetch.output().disk());
    }

    private int rankOf(BlockFetch fetch) {
        return rankOfJob[fetch.output().job().index()];
    }

    private void reorder() {
        List<Coflow> order = new ArrayList<>(coflows.values());
        order.forEach(coflow -> coflow.bottleneckSeconds = coflow.load.bottleneckSeconds());
        order.sort(Comparator.comparingDouble(coflow -> coflow.bottleneckSeconds));
        boolean changed = false;
        for (int rank = 0; rank < order.size(); rank++) {
            // From 1, because 0 marks a shuffle that has no rank yet.
            changed |= rankOfJob[order.get(rank).job] != rank + 1;
            rankOfJob[order.get(rank).job] = rank + 1;
        }
        if (changed) {
            queues.forEach(queue -> queue.serving.request());
        }
    }

    /** A gate that is told the knee and admits the most urgent fetch first. */
    private final class DiskQueue {
        private final List<BlockFetch> waiting = new ArrayList<>(0);
        private final List<BlockFetch> streams = new ArrayList<>(0);
        private final Rack rack;
        private final DeferredStep serving;

        DiskQueue(Rack rack) {
            this.rack = rack;
            serving = rack.zone().clock().decision(this::serve);
        }

        void add(BlockFetch fetch) {
            waiting.add(fetch);
            serving.request();
        }

        void remove(BlockFetch fetch) {
            if (!streams.remove(fetch)) {
                waiting.remove(fetch);
            }
            serving.request();
        }

        void serve() {
            int first = mostUrgent();
            for (; streams.size() < cluster.disk().knee() && first >= 0; first = mostUrgent()) {
                BlockFetch next = waiting.remove(first);
                streams.add(next);
                rack.start(next);
            }
            // The stream nearest its end inherits the rank of a more urgent fetch that waits for its slot.
            int waitingRank = first < 0 ? Integer.MAX_VALUE : rankOf(waiting.get(first));
            int heir = first < 0 ? -1 : nearestItsEnd();
            for (int i = 0; i < streams.size(); i++) {
                Flow flow = streams.get(i).flow();
                int rank = Math.min(rankOf(streams.get(i)), i == heir ? waitingRank : Integer.MAX_VALUE);
                if (flow != null) {
                    flow.shape(rank, 0);
                    flow.rankAtDisk(rank);
                }
            }
        }

        /** The place in {@link #waiting} of the most urgent fetch whose connection is free, or -1. */
        private int mostUrgent() {
            int best = -1;
            for (int i = 0; i < waiting.size(); i++) {
                BlockFetch fetch = waiting.get(i);
                if ((best < 0 || rankOf(fetch) < rankOf(waiting.get(best)))
                        && !fetch.socket().isBusy()
                        && !fetch.waitsForPrevious()) {
                    best = i;
                }
            }
            return best;
        }

        private int nearestItsEnd() {
            int best = 0;
            for (int i = 1; i < streams.size(); i++) {
                best = bytesLeft(streams.get(i)) < bytesLeft(streams.get(best)) ? i : best;
            }
            return best;
        }

        private static long bytesLeft(BlockFetch fetch) {
            Flow flow = fetch.flow();
            return flow == null ? 0 : fetch.sizeBytes() - flow.sentBytes();
        }
    }
}
