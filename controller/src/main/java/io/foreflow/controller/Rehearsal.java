package io.foreflow.controller;

import io.foreflow.control.AgentClient;
import io.foreflow.control.BatchWriter;
import io.foreflow.core.history.History;
import io.foreflow.core.model.Topology;
import io.foreflow.core.net.Network;
import io.foreflow.core.plan.Guidance;
import io.foreflow.core.settings.Address;
import io.foreflow.planner.PlannerSettings;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs storms through a throwaway controller on loopback, so that the JVM has compiled the storm's path before the real
 * one serves. Followers need it most: they run none of that path until the moment that they take over.
 */
final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** A smaller cluster has no storm that cold code could not answer in time. */
    private static final int HOSTS_MIN = 200;

    private static final int AGENTS = 100;
    private static final int REPORTS_PER_AGENT = 400;
    private static final int REPORTS_PER_SHUFFLE = 8;
    private static final int ROWS_MAX = 250;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** Announces a new batch whenever the last is acknowledged, and ends an earlier one. */
    private static final class Actor implements Guidance {
        private final int host;
        private final int hosts;
        private final AgentClient client;
        private final CountDownLatch finished;
        private final SplittableRandom random;
        private int reports;
        private long nextSequence;
        private long endedBelow;

        Actor(int host, int hosts, AgentClient client, CountDownLatch finished) {
            this.host = host;
            this.hosts = hosts;
            this.client = client;
            this.finished = finished;
            this.random = new SplittableRandom(host);
        }

        void act() {
            if (reports++ == REPORTS_PER_AGENT) {
                finished.countDown();
                return;
            }
            Endings.Builder endings = Endings.newBuilder();
            for (; endedBelow < nextSequence - 2 * ROWS_MAX; endedBelow++) {
                endings.addSequence(endedBelow);
            }
            client.ended(endings.build());
            long shuffle = reports / REPORTS_PER_SHUFFLE;
            client.observed(observation(shuffle));
            BatchWriter batch = new BatchWriter();
            for (int rows = random.nextInt(1, ROWS_MAX); rows > 0; rows--) {
                long sizeBytes = 1L << random.nextInt(20, 32);
                batch.add(
                        nextSequence++, shuffle + rows % 2, rows, random.nextInt(hosts), random.nextInt(4), sizeBytes);
            }
            batch.finish().forEach(client::announce);
        }

        private Observation observation(long shuffle) {
            Observation.Builder observation = Observation.newBuilder()
                    .addDemands(Demand.newBuilder().setShuffle(shuffle - 2))
                    .addDemands(Demand.newBuilder()
                            .setShuffle(shuffle)
                            .setName("rehearsal/" + shuffle)
                            .addBytesByDisk(random.nextLong(1L << 33))
                            .addBytesByDisk(random.nextLong(1L << 33)));
            if (random.nextInt(AGENTS / 4) == 0) {
                observation.addReducers(Reducer.newBuilder()
                        .setShuffle(shuffle)
                        .setFirstPartition(host)
                        .setEndPartition(host + 1)
                        .setHost(host));
            }
            return observation.build();
        }

        @Override
        public void resumed(long nowNanos) {}

        @Override
        public void advised(Advice advice, long nowNanos) {}

        @Override
        public void assigned(Assignments assignments, long nowNanos) {}

        @Override
        public void lapsed(long nowNanos) {}
    }

    private Rehearsal() {}

    /** Takes a few seconds. */
    static void run(Topology topology, PlannerSettings settings) throws InterruptedException {
        int hosts = topology.hosts().size();
        if (hosts < HOSTS_MIN) {
            return;
        }
        long startedNanos = System.nanoTime();
        MeterRegistry meters = new CompositeMeterRegistry();
        EventLoopGroup loops = Network.eventLoops("rehearsal", 2);
        List<AgentClient> clients = new ArrayList<>();
        try (Stage stage = new Stage(topology, settings)) {
            List<Address> addresses = List.of(stage.address());
            CountDownLatch finished = new CountDownLatch(AGENTS);
            for (int i = 0; i < AGENTS; i++) {
                EventLoop loop = loops.next();
                int host = i * hosts / AGENTS;
                AgentClient client = new AgentClient(loop, Network.PLAIN, addresses, host, History.NONE, meters);
                Actor actor = new Actor(host, hosts, client, finished);
                clients.add(client);
                client.start(actor, acknowledged -> loop.execute(actor::act));
                loop.execute(actor::act);
            }
            boolean whole = finished.await(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            LOG.info("Rehearsed {}in {} ms", whole ? "" : "in part ", (System.nanoTime() - startedNanos) / 1_000_000);
        } finally {
            clients.forEach(AgentClient::close);
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
