package io.foreflow.agent.scheduler;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static io.foreflow.agent.scheduler.TestHost.MEMORY;
import static io.foreflow.agent.scheduler.TestHost.REMOTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.TestHost.Pull;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Reducer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StagingTest {
    private final TestHost host = new TestHost(SchedulerSettings.foreflow(MEMORY));
    private final MapOutput first = host.write(0, 600 * MB);
    private final MapOutput second = host.write(0, 600 * MB);
    private final Block staged = new Block(first, 7, 8);

    @BeforeEach
    void stageTwoBlocksOfWhichOneFits() {
        host.order(first);
        host.relay(first, 7, REMOTE);
        host.advise(Advice.newBuilder()
                .addStage(Reducer.newBuilder().setShuffle(first.shuffle().key()).setFirstPartition(7)));
        assertThat(host.readAhead).containsExactly(staged);
    }

    @Test
    void aFetchWaitsForItsBlockThenPassesNoGateAndLeavesItsMemoryToTheNext() {
        Pull pull = host.request(first, 7);
        assertThat(host.released).isEmpty();

        finishReading(true);
        assertThat(host.released).containsExactly(pull);
        assertThat(host.disk().streams()).isZero();

        host.run(5);
        assertThat(host.readAhead).containsExactly(staged, new Block(second, 7, 8));
    }

    @Test
    void aFetchGoesToTheDiskIfTheReadFails() {
        Pull pull = host.request(first, 7);
        finishReading(false);
        host.run(5);

        assertThat(pull.remainingBytes).isZero();
    }

    @Test
    void aBlockThatIsNoLongerPredictedIsDropped() {
        finishReading(true);
        host.scheduler.outputRemoved(first, host.nowNanos);
        host.run(2);

        assertThat(host.dropped).contains(staged);
    }

    @Test
    void aCachedFetchThatTheNetworkStarvesRisesToTheTopClass() {
        finishReading(true);
        Pull pull = host.request(first, 7);
        pull.networkRate = 0;
        host.run(50);

        assertThat(pull.steering.priority()).isZero();
    }

    private void finishReading(boolean complete) {
        host.scheduler.readAheadEnded(staged, complete, host.nowNanos);
        host.run(0.01);
    }
}
