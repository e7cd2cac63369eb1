package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** By a clock that work does not move, so only the leader's own pacing takes time. */
class LargeLedgerTest {
    private static final int LIVE = 300_000;
    private static final int BATCH = 10_000;

    private final Rig rig = new Rig(Fixtures::planner, Long.MAX_VALUE);
    private final Rig.Agent large = rig.start(0);
    private final Rig.Agent idle = rig.start(1);

    @BeforeEach
    void fill() {
        rig.pass(170);
        for (int first = 0; first < LIVE; first += BATCH) {
            large.announce(first, BATCH);
            rig.pass(10);
        }
        assertThat(rig.controller.ledger().size()).isEqualTo(LIVE);
    }

    @Test
    void aNewLeaderPlacesTheOldOnesAgainBeforeItsPlannerHasHeardOfThem() {
        rig.controller.startLeading(2);
        rig.pass(170);

        assertThat(large.sessions).isEqualTo(2);
        assertThat(large.isPlacing()).isTrue();
        assertThat(planned()).isLessThan(LIVE);
    }

    @Test
    void aReportDuringATakeoverIsAcknowledgedAtOnceAndReachesThePlanner() {
        rig.controller.startLeading(2);
        rig.pass(170);
        large.receiver.ended(Fixtures.completed(0L, LIVE - 1L));
        large.announce(LIVE, 5);
        rig.pass(3);
        assertThat(large.receiver.counts().acknowledged()).isEqualTo(LIVE + 5);

        rig.pass(200);

        assertThat(planned()).isEqualTo(LIVE + 3);
    }

    @Test
    void oneStallCostsEachAgentOneLeaseAndAFewFrames() {
        AtomicLong sentBytes = new AtomicLong();
        rig.onSend = message -> sentBytes.addAndGet(message.getSerializedSize());
        rig.pass(3000);
        sentBytes.set(0);

        rig.leaderRunning = false;
        rig.pass(200);
        rig.leaderRunning = true;
        rig.pass(3);

        assertThat(List.of(large, idle))
                .allMatch(agent -> agent.isPlacing() && agent.lapses == 1 && agent.sessions == 1);
        assertThat(sentBytes).hasValueLessThan(1000);
    }

    private long planned() {
        return rig.viewPlan().liveTransfers();
    }
}
