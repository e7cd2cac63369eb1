package io.foreflow.agent.scheduler.budget;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.common.model.MapOutput;
import io.foreflow.wire.Observation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a huge shuffle's chores and full tables mean for it, and for a small one beside it. */
class ChoresTest {
    private final CacheHost host = new CacheHost();

    @Test
    void aWalkThatTakesManySlicesReachesEveryOutputThatStays() {
        List<MapOutput> outputs = host.find(0, 20_000, 2, 20 * MB);
        host.launch(outputs.get(0), 0, 1);
        assertThat(predicted(20 * MB)).isBetween(1L, 10_000L);

        outputs.subList(19_000, 20_000).forEach(output -> host.scheduler.outputRemoved(output, host.nowNanos));
        host.catchUp();

        assertThat(predicted(20 * MB)).isEqualTo(19_000);
    }

    @Test
    void aSmallShuffleIsPredictedAtOnceBehindAHugeBacklog() {
        MapOutput huge = host.find(0, 2000, 200, 20 * MB).get(0);
        MapOutput small = host.find(1, 10, 2, 20 * MB + 1).get(0);
        host.launch(huge, 0, 200);

        host.launch(small, 0, 1);

        assertThat(host.scheduler.counts().announcedBytes() % (20 * MB)).isEqualTo(10);
    }

    @Test
    void aHugeShuffleLeavesRoomForAnothersPredictions() {
        host.launch(host.find(0, 2000, 200, 20 * MB).get(0), 0, 200);
        host.catchUp();
        assertThat(predicted(20 * MB)).isEqualTo(125_000);

        host.launch(host.find(1, 10, 2, 20 * MB).get(0), 0, 1);

        assertThat(predicted(20 * MB)).isEqualTo(125_010);
    }

    @Test
    void aNewLeaderHearsOfEveryShuffleThoughNotInOneReport() {
        IntStream.range(0, 1000).forEach(shuffle -> host.find(shuffle, 1, 1, MB));
        host.idle(10);
        host.observations.clear();

        host.scheduler.resumed(host.nowNanos);
        for (long dueNanos = 0; dueNanos < CacheHost.SECOND; dueNanos = host.scheduler.advance(host.nowNanos)) {
            host.nowNanos += dueNanos;
        }

        assertThat(host.observations).allMatch(report -> report.getDemandsCount() < 1000);
        assertThat(host.observations).flatMap(Observation::getDemandsList).hasSize(1000);
    }

    @Test
    void aMillionBlocksAreGivenBackByTheFirstSweepAfterMemoryHasShrunk() {
        host.launch(host.find(0, 500, 2000, 500).get(0), 0, 2000);
        do {
            host.catchUp();
        } while (host.finishLoads() > 0);
        assertThat(host.scheduler.cachedBytes()).isGreaterThan(450 * MB);

        host.memoryBytes = 10 * MB;
        host.idle(1);

        assertThat(host.scheduler.cachedBytes()).isLessThanOrEqualTo(10 * MB);
    }

    private long predicted(long blockBytes) {
        return host.scheduler.counts().announcedBytes() / blockBytes;
    }
}
