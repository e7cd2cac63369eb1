package io.foreflow.controller.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.foreflow.protocol.Packing;
import io.foreflow.wire.FromController;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each lapse asks for a replay, and on a starved core replays hold up the renewals of other leases. */
class StarvedShardTest {
    private static final int TRANSFERS_PER_AGENT = 48_000;
    private static final int BATCH_ROWS = 4000;
    private static final long ROW_NANOS = 700;

    /** After each piece of work, the shard waits this many times as long for its core. From about 20, lapses go on. */
    private static final int STARVATION = 14;

    private final Rig rig = new Rig(Fixtures::planner, Long.MAX_VALUE);
    private final List<Rig.Agent> agents = IntStream.range(
                    0, Fixtures.TOPOLOGY.hosts().size())
            .mapToObj(rig::start)
            .toList();

    @Test
    void oneStallCostsEachAgentOneLease() {
        rig.pass(200);
        for (int first = 0; first < TRANSFERS_PER_AGENT; first += BATCH_ROWS) {
            for (Rig.Agent agent : agents) {
                agent.announce(first, BATCH_ROWS);
            }
            rig.pass(50);
        }
        assertThat(rig.controller.ledger().size()).isEqualTo((long) agents.size() * TRANSFERS_PER_AGENT);
        rig.onSend = message -> {
            long workNanos = rowsOf(message) * ROW_NANOS;
            rig.shardWaitsUntilNanos = Math.max(rig.shardWaitsUntilNanos, rig.nowNanos) + (1 + STARVATION) * workNanos;
            rig.nowNanos += workNanos;
        };

        rig.shardWaitsUntilNanos = rig.nowNanos + MILLISECONDS.toNanos(250);
        rig.pass(10_000);

        assertThat(agents).extracting(agent -> agent.lapses).containsOnly(1);
        assertThat(agents).allMatch(agent -> agent.assigned.size() == TRANSFERS_PER_AGENT);
    }

    private static int rowsOf(FromController message) {
        return assertDoesNotThrow(() -> Packing.unpack(message.getAssignments()))
                .getLabelCount();
    }
}
