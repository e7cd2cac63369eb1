package io.foreflow.agent.scheduler;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.wire.Demand;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the planner hears of a shuffle of 100 MB. */
class DemandTest {
    private final CacheHost host = new CacheHost();
    private final List<MapOutput> outputs = host.find(0, 10, 100, 100_000);

    @Test
    void onlyWhatThisAgentHasSentIsCharged() {
        host.scheduler.sentEarlier(
                outputs.stream().map(output -> new Block(output, 0, 20)).toList(), host.nowNanos);
        host.fetchAll(outputs, 20, 50);
        outputs.forEach(output -> host.scheduler.outputRemoved(output, host.nowNanos));
        host.idle(2);

        assertThat(sentBytes()).isEqualTo(30 * MB);
    }

    @Test
    void aSelfJoinPaysTwiceAndHasWorkLeftUntilItsLastPartition() {
        for (int partition = 0; partition < 100; partition++) {
            assertThat(host.scheduler.disks().get(0).remainingBytes()).isEqualTo((100 - partition) * MB);
            host.fetchAll(outputs, partition, partition + 1);
            host.fetchAll(outputs, partition, partition + 1);
        }
        host.idle(2);

        assertThat(sentBytes()).isBetween(199 * MB, 200 * MB);
    }

    @Test
    void aStageThatIsRunAgainPaysAsItGoes() {
        host.fetchAll(outputs, 0, 40);
        host.fetchAll(outputs, 0, 40);
        host.idle(2);

        assertThat(sentBytes()).isBetween(70 * MB, 80 * MB);
    }

    @Test
    @ExpectedToFail(value = "only reading ahead notices a second read", withExceptions = AssertionError.class)
    void aSecondReadHasWorkLeftThoughNothingIsReadAhead() {
        CacheHost bare = new CacheHost(TestHost.settings(false));
        List<MapOutput> files = bare.find(0, 10, 100, 100_000);
        bare.fetchAll(files, 0, 100);
        bare.fetchAll(files, 0, 50);

        assertThat(bare.scheduler.disks().get(0).remainingBytes()).isPositive();
    }

    private long sentBytes() {
        return host.observations.stream()
                .flatMap(observation -> observation.getDemandsList().stream())
                .mapToLong(Demand::getSentBytes)
                .sum();
    }
}
