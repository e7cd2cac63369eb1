package io.foreflow.agent.scheduler.cache;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host with a page cache, whose loads have all found their pages there. */
class AllCachedTest {
    private long othersMemoryBytes;
    private boolean isFlash;
    private final CacheHost host = new CacheHost() {
        @Override
        public long hostMemoryBytes() {
            return memoryBytes + othersMemoryBytes;
        }

        @Override
        public boolean mayAnyDiskSeek() {
            return !isFlash;
        }
    };
    private final List<MapOutput> files;

    AllCachedTest() {
        host.launch(host.find(0, 70, 10, 1000).get(0), 0, 10);
        host.idle(1);
        while (!host.loads.isEmpty()) {
            host.finishLoad(Load.Outcome.WAS_CACHED);
        }
        files = host.find(1, 20, 100, 100_000);
        host.launch(files.get(0), 0, 4);
    }

    @Test
    void smallBlocksPassAndOnlyOneProbeIsRead() {
        assertThat(letPass(files, 0)).isTrue();
        assertThat(host.scheduler.expectsTransfers(host.nowNanos)).isFalse();
        assertThat(host.loads)
                .singleElement()
                .extracting(load -> load.range().sizeBytes())
                .isEqualTo(100_000L);
    }

    @Test
    void aBlockThatOnlySeemsCachedWasNotReadAhead() {
        Fetch fetch = host.request(files.get(7), 50);

        assertThat(host.released).contains(fetch);
        assertThat(fetch.wasReadAhead()).isFalse();
    }

    @Test
    void blocksThatHavePassedAreNotReadAheadOnceAProbeHasMissed() {
        letPass(files, 0);
        files.forEach(file -> host.scheduler.passed(new Block(file, 0, 1), 100_000, host.nowNanos));
        host.loaded.clear();

        host.finishLoad(Load.Outcome.FROM_DISK);

        assertThat(letPass(files, 1)).isFalse();
        assertThat(host.loaded)
                .filteredOn(range -> files.contains(range.output()))
                .isNotEmpty()
                .allMatch(range -> range.firstPartition() > 0);
    }

    @Test
    void probesGoOnWhileBlocksPassThoughNoNewStreamComes() {
        letPass(files, 0);
        host.finishLoad(Load.Outcome.WAS_CACHED);
        host.idle(1);

        host.scheduler.passed(new Block(files.get(3), 0, 1), 100_000, host.nowNanos);

        assertThat(host.loads).hasSize(1);
    }

    @Test
    void emptyBlocksAreNotProbedAndPutNoProbeOff() {
        host.finishLoad(Load.Outcome.WAS_CACHED);
        MapOutput sparse = host.write(new ListedOutput(Shuffle.of("job", 2), 0, 0, 10, p -> p == 9 ? 1000 : 0));
        host.idle(1);

        for (int stream = 0; stream < 100; stream++) {
            letPass(List.of(sparse), 0);
        }

        assertThat(host.loads)
                .singleElement()
                .extracting(load -> load.range().sizeBytes())
                .isEqualTo(1000L);
    }

    @Test
    void anEmptyLoadIsNoMiss() {
        assertThat(Load.Outcome.of(0, 0)).isEqualTo(Load.Outcome.WAS_CACHED);
    }

    @Test
    void aProbeThatDoesNotEndCountsAsAMiss() {
        host.idle(1);
        letPass(files, 0);
        assertThat(letPass(files, 1)).isFalse();
    }

    @Test
    void blocksPassIfTheShufflesFitInTheHostsMemoryThoughNotInTheAgentsShare() {
        host.memoryBytes = 300 * MB;
        othersMemoryBytes = 300 * MB;
        assertThat(letPass(files, 0)).isTrue();
    }

    @Test
    void nothingPassesOnceTheShufflesMayNotFit() {
        host.memoryBytes = 300 * MB;
        assertThat(letPass(files, 0)).isFalse();
    }

    @Test
    void onFlashOnlyWhatIsUnsentHasToFit() {
        host.memoryBytes = 300 * MB;
        isFlash = true;
        assertThat(host.scheduler.hasNothingToGain()).isFalse();

        files.forEach(file -> host.scheduler.passed(new Block(file, 0, 50), 5_000_000, host.nowNanos));
        assertThat(host.scheduler.hasNothingToGain()).isTrue();

        isFlash = false;
        assertThat(host.scheduler.hasNothingToGain()).isFalse();
    }

    @Test
    void requestsAreHeldAgainWhileAnyBlockIsTooLongToBeTakenForCached() {
        host.memoryBytes = 1000 * MB;
        assertThat(host.scheduler.wouldHoldNothing()).isTrue();

        MapOutput skewed = host.find(2, 1, 2, CacheProbe.BLOCK_MAX_BYTES + 1).get(0);
        assertThat(host.scheduler.hasNothingToGain()).isTrue();
        assertThat(host.scheduler.wouldHoldNothing()).isFalse();

        host.scheduler.outputRemoved(skewed, host.nowNanos);
        assertThat(host.scheduler.wouldHoldNothing()).isTrue();
    }

    @Test
    void aFetchWaitsBehindNoRunsThoughTheShufflesDoNotFit() {
        host.memoryBytes = 300 * MB;
        List<MapOutput> many = host.find(2, 1000, 200, 2000);
        host.launch(many.get(0), 0, 1);
        Fetch fetch = host.request(many.get(999), 0);

        int loads = 0;
        for (; !host.released.contains(fetch); loads++) {
            host.finishLoad(Load.Outcome.WAS_CACHED);
        }

        assertThat(loads).isLessThan(20);
    }

    @Test
    void largeBlocksAreStillScheduledSoThatTheyCanBeSteered() {
        List<MapOutput> large = host.find(2, 2, 4, 2 * MB);
        host.launch(large.get(0), 0, 1);
        assertThat(letPass(large, 0)).isFalse();
        assertThat(host.scheduler.expectsTransfers(host.nowNanos)).isTrue();
    }

    @Test
    void aStreamThatNamesADeletedFileDoesNotPass() {
        host.scheduler.outputRemoved(files.get(7), host.nowNanos);
        assertThat(letPass(files, 0)).isFalse();
    }

    private boolean letPass(List<MapOutput> outputs, int partition) {
        List<Block> blocks = outputs.stream()
                .map(file -> new Block(file, partition, partition + 1))
                .toList();
        boolean passes = host.scheduler.letPass(blocks, 1, host.nowNanos);
        host.scheduler.advance(host.nowNanos);
        return passes;
    }
}
