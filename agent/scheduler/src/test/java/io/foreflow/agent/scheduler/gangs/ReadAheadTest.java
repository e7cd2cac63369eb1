package io.foreflow.agent.scheduler.gangs;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheCounts;
import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.ReadOn;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Reducer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the policies read, and in what order. */
class ReadAheadTest {
    private final CacheHost host = new CacheHost();

    @Test
    void smallBlocksAreReadOnceInLongRunsThoughMemoryHoldsOnlyAQuarter() {
        host.memoryBytes = 100 * MB;
        List<MapOutput> outputs = host.find(0, 20, 200, 100_000);

        assertThat(host.fetchAll(outputs, 0, 200)).isGreaterThan(3950);

        CacheCounts counts = host.scheduler.cacheCounts();
        assertThat(counts.readBytes()).isLessThan(410 * MB);
        assertThat(counts.usedBytes() + counts.wastedBytes()).isEqualTo(counts.readBytes());
        assertThat(counts.readBytes() / host.loaded.size()).isGreaterThan(3 * MB / 2);
        assertThat(counts.heldBytes()).isZero();
    }

    @Test
    void aShuffleOfMillionsOfBlocksIsReadAhead() {
        assertThat(host.fetchAll(host.find(0, 30, 200_000, 100), 0, 4)).isEqualTo(120);
    }

    @Test
    void aShuffleOfTooManyBlocksIsServedWithoutReadingAhead() {
        List<MapOutput> outputs = host.find(0, 330, 200_000, 100);

        assertThat(host.fetchAll(outputs, 0, 4)).isZero();
        assertThat(host.loaded).isEmpty();
    }

    @Test
    void aDiskReadsWholeGangsInTheOrderInWhichTheyBegan() {
        host.measureDisk();
        List<MapOutput> first = host.find(0, 3, 8, 4 * MB);
        List<MapOutput> second = host.find(1, 3, 8, 4 * MB);

        host.launch(second.get(0), 0, 8);
        host.nowNanos += 1000;
        host.launch(first.get(0), 0, 8);
        host.finishLoads();

        assertThat(host.loaded)
                .containsExactlyElementsOf(Stream.concat(second.stream(), first.stream())
                        .map(output -> new Block(output, 0, 8))
                        .toList());
    }

    @Test
    void newsOfAGangsMembersGathersBeforeAnyIsReadFor() {
        MapOutput output = host.find(0, 1, 8, 100_000).get(0);
        for (int partition : new int[] {5, 0, 7, 2}) {
            host.advise(
                    Advice.newBuilder().addReducers(reducer(output, partition).setGangWidth(8)));
            host.nowNanos += 10_000_000;
        }
        assertThat(host.scheduler.advance(host.nowNanos)).isLessThanOrEqualTo(10_000_000);
        assertThat(host.scheduler.cachedBytes()).isZero();

        host.nowNanos += 10_000_000;
        host.catchUp();
        assertThat(host.scheduler.cachedBytes()).isPositive();
    }

    @Test
    void aPartitionThatWouldFillTheMemoryJoinsNoGang() {
        host.measureDisk();
        List<MapOutput> outputs = IntStream.range(0, 20)
                .<MapOutput>mapToObj(
                        map -> new ListedOutput(Shuffle.of("job", 0), map, 0, 100, p -> p == 3 ? 60 * MB : MB))
                .toList();
        outputs.forEach(output -> host.scheduler.outputWritten(output, 0));
        host.launch(outputs.get(0), 0, 8);
        host.finishLoads();

        assertThat(host.loaded.subList(0, 40))
                .allMatch(range -> range.endPartition() == 3 || range.firstPartition() == 4);
    }

    @Test
    void anIdleDiskWorksAheadThroughAllFilesSideBySideAndLeavesSomeMemoryFree() {
        host.measureDisk();
        IntStream.range(0, 4)
                .forEach(map -> host.scheduler.outputWritten(
                        CacheHost.hadoopOutput(0, map, 0, 200, p -> 4 * MB), host.nowNanos));
        host.idle(1);
        host.finishLoads();

        assertThat(host.loaded).extracting(Block::firstPartition).startsWith(0, 0, 0, 0, 8);
        assertThat(host.scheduler.cachedBytes()).isBetween(500 * MB, 800 * MB);
    }

    @Test
    void memoryIsGivenBackWhenThereIsLessOfIt() {
        host.measureDisk();
        host.write(CacheHost.hadoopOutput(0, 0, 0, 200, p -> 4 * MB));
        host.finishLoads();

        host.memoryBytes = 250 * MB;
        host.idle(1);

        assertThat(host.scheduler.cachedBytes()).isBetween(200 * MB, 250 * MB);
        assertThat(host.dropped).allMatch(range -> range.firstPartition() >= 50);
    }

    @Test
    void aCriticalReducersBlocksAreReadBeforeItAsks() {
        List<MapOutput> outputs = host.find(0, 2, 10, 450 * MB);
        host.scheduler.advised(
                Advice.newBuilder()
                        .addReducers(reducer(outputs.get(0), 7))
                        .addStage(reducer(outputs.get(0), 7))
                        .build(),
                host.nowNanos);
        host.idle(1);

        while (!host.runs.isEmpty()) {
            assertThat(host.runs).hasSizeLessThanOrEqualTo(2);
            ReadOn run = host.finishRun();
            assertThat(run.offset()).isBetween(7 * 450 * MB, 8 * 450 * MB - run.lengthBytes());
            assertThat(run.lengthBytes()).isLessThan(40 * MB);
        }

        assertThat(host.readOnBytes).isEqualTo(900 * MB);
        assertThat(host.fetchAll(outputs, 7, 8)).isEqualTo(2);
    }

    @Test
    void waitingNeighboursOfMiddlingSizeAreReadWithOneSeek() {
        host.measureDisk();
        host.request(host.find(0, 1, 1, 40 * MB).get(0), 0);
        MapOutput output = host.find(1, 1, 200, 10 * MB).get(0);
        List<Fetch> neighbours =
                IntStream.of(5, 4, 6).mapToObj(at -> host.request(output, at)).toList();

        host.finishRuns();
        host.finishLoads();

        assertThat(host.loaded).startsWith(new Block(output, 4, 7));
        assertThat(neighbours).allMatch(Fetch::wasReadAhead);
    }

    @Test
    void largeBlocksAreLeftAloneUntilTheyAreAskedFor() {
        host.measureDisk();
        MapOutput output = host.write(new ListedOutput(Shuffle.of("job", 0), 0, 0, 10, p -> 100 * MB));
        host.launch(output, 0, 8);
        host.idle(2);

        host.request(output, 3);
        host.finishRuns();

        assertThat(host.loaded).isEmpty();
        assertThat(host.readOnBytes).isBetween(MB, 100 * MB);
    }

    @Test
    void aDiskThatDoesNotSeekIsFoundOutByOneLoad() {
        host.request(host.find(0, 1, 1, 15 * MB).get(0), 0);

        // It gives 3 GB/s.
        while (!host.runs.isEmpty()) {
            ReadOn piece = host.runs.remove(0);
            host.nowNanos += piece.lengthBytes() / 3;
            host.scheduler.readOnEnded(piece, Load.Outcome.FROM_DISK, host.nowNanos);
            host.catchUp();
        }
        host.idle(5);

        assertThat(host.scheduler.disks().get(0).seeks()).isFalse();
    }

    @Test
    void theBlocksOfAReducerThatReadsTheFilesItselfAreFreedWithNoRequest() {
        MapOutput output = host.find(0, 3, 8, MB).get(0);
        host.scheduler.reducerSeen(output.shuffle(), 0, 1, host.nowNanos);
        host.launch(output, 1, 8);
        host.finishLoads();
        assertThat(host.scheduler.cachedBytes()).isEqualTo(24 * MB);

        host.idle(10);

        assertThat(host.scheduler.cachedBytes()).isEqualTo(21 * MB);
    }

    @Test
    void reducersThatNeverComeLoseTheirMemoryToThoseThatRun() {
        host.memoryBytes = 100 * MB;
        host.write(CacheHost.hadoopOutput(1, 0, 0, 1000, p -> MB));
        host.finishLoads();
        assertThat(host.scheduler.cachedBytes()).isGreaterThan(50 * MB);

        List<MapOutput> running = host.find(0, 4, 12, MB);
        host.launch(running.get(0), 0, 12);
        host.finishLoads();

        assertThat(host.scheduler.cacheCounts().wastedBytes()).isPositive();
        assertThat(host.fetchAll(running, 0, 12)).isEqualTo(48);
    }

    @Test
    void anAbandonedShuffleIsDroppedWhileAnotherNeedsTheMemory() {
        host.write(new ListedOutput(Shuffle.of("job", 1), 0, 0, 20, p -> 100 * MB));
        host.dropped.clear();
        MapOutput output = host.find(0, 1, 8, MB).get(0);
        host.launch(output, 0, 8);
        host.finishLoads();

        host.idle(62);

        assertThat(host.dropped).containsExactly(new Block(output, 0, 8));
        assertThat(host.scheduler.cachedBytes()).isZero();
    }

    @Test
    void aShuffleThatIsReadAgainIsReadAheadAgain() {
        host.memoryBytes = 100 * MB;
        List<MapOutput> outputs = host.find(0, 20, 200, 100_000);
        host.fetchAll(outputs, 0, 200);
        host.loaded.clear();

        assertThat(host.fetchAll(outputs, 0, 200)).isGreaterThan(3900);
        assertThat(host.loaded).hasSizeLessThan(400);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aShuffleThatLocalTasksHaveReadInPartIsReadAheadAgain(int thirdsReadHere) {
        host.memoryBytes = 1000 * MB;
        List<MapOutput> outputs = host.find(0, 20, 200, 100_000);
        Shuffle shuffle = outputs.get(0).shuffle();
        for (int partition = 0; partition < 200; partition++) {
            if (partition % 3 < thirdsReadHere) {
                host.scheduler.reducerSeen(shuffle, partition, partition + 1, host.nowNanos);
            } else {
                host.fetchAll(outputs, partition, partition + 1);
            }
        }
        host.scheduler.shuffleReadAgain(shuffle, host.nowNanos);
        host.loaded.clear();

        assertThat(host.fetchAll(outputs, 0, 200)).isGreaterThan(3900);
        assertThat(host.loaded).hasSizeLessThan(400);
    }

    @Test
    void tinyShufflesWhoseFilesStayDoNotKeepALargeOneFromBeingReadAhead() {
        for (int query = 1; query <= 1000; query++) {
            host.fetchAll(host.find(query, 2, 4, 10_000), 0, 4);
        }

        assertThat(host.fetchAll(host.find(0, 20, 200, 100_000), 0, 200)).isGreaterThan(3950);
    }

    @Test
    void theFilesOfAJobThatBypassesTheAgentAreLeftAloneUntilItAsks() {
        MapOutput output = host.write(new ListedOutput(Shuffle.of("canary", 0), 0, 0, 100, p -> MB) {
            @Override
            public boolean isFetchedThroughAgent() {
                return false;
            }
        });
        host.scheduler.reducerSeen(output.shuffle(), 0, 1, host.nowNanos);
        host.launch(output, 0, 8);
        host.idle(100);
        assertThat(host.loaded).isEmpty();
        assertThat(host.dropped).isEmpty();

        host.request(output, 0);
        assertThat(host.loaded).isNotEmpty();
    }

    private static Reducer.Builder reducer(MapOutput output, int partition) {
        return Reducer.newBuilder()
                .setShuffle(output.shuffle().key())
                .setFirstPartition(partition)
                .setEndPartition(partition + 1)
                .setHost(1);
    }
}
