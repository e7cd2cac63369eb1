package io.foreflow.agent.scheduler;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static io.foreflow.agent.scheduler.TestHost.MEMORY;
import static io.foreflow.agent.scheduler.TestHost.REMOTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.TestHost.Pull;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RunsTest {
    private final TestHost host = new TestHost(SchedulerSettings.foreflow(MEMORY));
    private final MapOutput output = host.write(0, 12 * MB);
    private final Block run = new Block(output, 4, 7);

    /** Leaves it busy for a moment more, so that what comes next waits. */
    @BeforeEach
    void measureTheDisk() {
        MapOutput urgent = host.write(1, 45 * MB);
        host.order(urgent, output);
        request(urgent, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11);
        host.run(2.7);
        assertThat(host.readAhead).isEmpty();
    }

    @Test
    void waitingNeighboursAreReadInOneStreamAndThenPassNoGate() {
        List<Pull> pulls = request(output, 5, 6, 4);
        Pull apart = host.request(output, 9);
        host.run(1.5);
        assertThat(host.readAhead).containsExactly(run);
        assertThat(host.released).contains(apart).doesNotContainAnyElementsOf(pulls);

        finishRun(true);
        assertThat(pulls).allMatch(pull -> pull.remainingBytes == 0);
        assertThat(host.disk().streams()).isZero();
        assertThat(host.scheduler.cachedBytes()).isZero();
    }

    @Test
    void aPredictedNeighbourIsKeptUntilItIsCalledOff() {
        host.relay(output, 6, REMOTE);
        request(output, 5, 4);
        host.run(1.5);
        assertThat(host.readAhead).containsExactly(run);
        finishRun(true);
        assertThat(host.scheduler.cachedBytes()).isEqualTo(12 * MB);

        host.scheduler.outputRemoved(output, host.nowNanos);
        host.run(2);
        assertThat(host.scheduler.cachedBytes()).isZero();
    }

    @Test
    void theFetchesOfARunThatFailsGoToTheDiskOneByOne() {
        List<Pull> pulls = request(output, 5, 6, 4);
        host.run(1.5);
        finishRun(false);

        assertThat(pulls).allMatch(pull -> pull.remainingBytes == 0);
        assertThat(host.readAhead).containsExactly(run);
        assertThat(host.scheduler.cachedBytes()).isZero();
    }

    @Test
    void aFetchThatIsGivenUpDuringItsRunLeavesNothingBehind() {
        List<Pull> pulls = request(output, 5, 6, 4);
        host.run(1.5);
        host.scheduler.ended(pulls.get(0), false, host.nowNanos);
        finishRun(true);

        assertThat(host.released).doesNotContain(pulls.get(0)).contains(pulls.get(1), pulls.get(2));
        assertThat(host.scheduler.cachedBytes()).isZero();
    }

    private List<Pull> request(MapOutput file, int... partitions) {
        return Arrays.stream(partitions)
                .mapToObj(partition -> host.request(file, partition))
                .toList();
    }

    private void finishRun(boolean complete) {
        host.scheduler.readAheadEnded(run, complete, host.nowNanos);
        host.run(2);
    }
}
