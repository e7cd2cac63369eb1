package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.Json;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.status.StatusClient;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.protocol.transfers.BatchWriter;
import io.foreflow.wire.Endings;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A hundred hosts announce a shuffle of 24 million transfers, and end them all at once. */
@Tag("long")
class LargeDeletionIT {
    private static final Rate RATE = Rate.parse("10Gbit/s");
    private static final Topology TOPOLOGY = Topology.uniform(5, 20, 4, RATE, RATE, 4000);
    private static final int HOSTS = TOPOLOGY.hosts().size();
    private static final int MAPS_OF_HOST = 240;
    private static final int PARTITIONS = 1000;
    private static final int BLOCKS_OF_HOST = MAPS_OF_HOST * PARTITIONS;

    @AutoClose
    private final Sandbox sandbox = Sandbox.open(0);

    @AutoClose
    private final StatusClient client = new StatusClient(Network.PLAIN);

    private final EventLoopGroup loops = Network.eventLoops("agents", 2);

    @AfterEach
    void stopAgents() {
        Network.stop(loops);
    }

    @Test
    void theControllerStaysUnderAGigabyte() throws IOException, InterruptedException {
        ShippedController controller = new ShippedController(sandbox, TOPOLOGY, "");
        List<DeafAgent> agents = IntStream.range(0, HOSTS)
                .mapToObj(host -> new DeafAgent(loops.next(), List.of(controller.listen), TOPOLOGY, host))
                .toList();
        awaitStatus(controller, "agents_leased", HOSTS);

        for (int shuffle = 0; shuffle < 3; shuffle++) {
            announceAndDelete(controller, agents, shuffle);
        }

        assertThat(controller.proportionalBytes()).isLessThan(ShippedController.SMALL_MAX_BYTES);
    }

    private void announceAndDelete(ShippedController controller, List<DeafAgent> agents, int shuffle)
            throws InterruptedException {
        for (int map = shuffle * MAPS_OF_HOST; map < (shuffle + 1) * MAPS_OF_HOST; map++) {
            for (DeafAgent agent : agents) {
                announce(agent, map);
                Thread.sleep(2);
            }
        }
        awaitStatus(controller, "live_transfers", HOSTS * BLOCKS_OF_HOST);

        Endings all = Endings.newBuilder()
                .addAllSequence(LongStream.range((long) shuffle * BLOCKS_OF_HOST, (shuffle + 1L) * BLOCKS_OF_HOST)
                        .boxed()
                        .toList())
                .build();
        agents.forEach(agent -> agent.say(link -> link.ended(all)));
        awaitStatus(controller, "live_transfers", 0);
    }

    private static void announce(DeafAgent agent, long map) {
        BatchWriter output = new BatchWriter();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            output.add(map * PARTITIONS + partition, 1, partition, Reports.UNBOUND, 0, 1 << 22);
        }
        agent.say(link -> output.finish().forEach(link::announce));
    }

    private void awaitStatus(ShippedController controller, String field, int value) {
        await().atMost(Duration.ofMinutes(3))
                .ignoreExceptions()
                .until(() -> Json.MAPPER
                                .readTree(client.get(controller.status, "/api/status")
                                        .join()
                                        .body())
                                .required(field)
                                .asInt()
                        == value);
    }
}
