package io.foreflow.agent.scheduler.cache;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeadsTest {
    private static final int PARTITIONS = 100;

    private final List<Block> kept = new ArrayList<>();
    private final List<MapOutput> written = new ArrayList<>();
    private long othersMemoryBytes;
    private final CacheHost host = new CacheHost() {
        @Override
        public void keep(Block range) {
            kept.add(range);
        }

        @Override
        public void writeOut(MapOutput output) {
            written.add(output);
        }

        @Override
        public long hostMemoryBytes() {
            return memoryBytes + othersMemoryBytes;
        }
    };

    @BeforeEach
    void limitTheMemory() {
        host.memoryBytes = 100 * MB;
    }

    @Test
    void aLargeShuffleKeepsTheSameHeadOfEveryFile() {
        List<MapOutput> large = writeMaps(0, 400);
        assertThat(large).allSatisfy(output -> assertThat(headEnd(output)).isBetween(14, 25));
        assertThat(kept).map(Block::output).containsAll(large.subList(10, 400));
        assertThat(kept.get(kept.size() - 1).endPartition()).isBetween(14, 25);
    }

    @Test
    void aSmallShuffleStaysWholeBeforeAndAfterALargeOne() {
        List<MapOutput> before = writeMaps(0, 10);
        writeMaps(1, 400);
        assertThat(headBytes(writeMaps(2, 10))).isEqualTo(10 * MB);
        assertThat(headBytes(before)).isEqualTo(10 * MB);
    }

    @Test
    void headsFitInTheMemoryAndTakeItOnlyUntilTheyAreRead() {
        List<List<MapOutput>> shuffles = IntStream.range(0, 20)
                .mapToObj(shuffle -> writeMaps(shuffle, 10))
                .toList();
        assertThat(shuffles.stream().mapToLong(this::headBytes).sum()).isBetween(60 * MB, 100 * MB);
        shuffles.forEach(outputs -> host.fetchAll(outputs, 0, PARTITIONS));
        assertThat(headBytes(writeMaps(20, 70))).isEqualTo(70 * MB);
    }

    @Test
    void headsLeaveRoomForWhatIsBeingReadFromTheDisk() {
        readFromTheDisk(50);
        assertThat(headBytes(writeMaps(1, 400))).isBetween(15 * MB, 50 * MB);
    }

    @Test
    void aSmallShuffleStaysWholeBesideOneThatIsReadFromTheDisk() {
        readFromTheDisk(10);
        List<MapOutput> small = writeMaps(1, 10);
        writeMaps(2, 100);
        assertThat(host.dropped).map(Block::output).isNotEmpty().doesNotContainAnyElementsOf(small);
    }

    @Test
    void nothingIsDroppedThatFitsOnTheHostThoughNotInTheAgentsShare() {
        othersMemoryBytes = 400 * MB;
        writeMaps(0, 400);
        assertThat(host.dropped).isEmpty();
    }

    @Test
    void largeOutputsAreWrittenOutOnlyOnceShufflesCrowdTheMemory() {
        List<MapOutput> outputs = IntStream.range(0, 20)
                .mapToObj(map -> host.write(new ListedOutput(Shuffle.of("job", 0), map, 0, 4, p -> MB)))
                .toList();
        writeMaps(1, 5);
        assertThat(written).containsExactlyElementsOf(outputs.subList(5, 20));
    }

    private void readFromTheDisk(int reducers) {
        host.launch(host.find(0, 10, 400, 100_000).get(0), 0, reducers);
        host.idle(1);
        host.finishLoads();
    }

    /** Each of 1 MB. */
    private List<MapOutput> writeMaps(int shuffle, int maps) {
        return IntStream.range(0, maps)
                .mapToObj(map ->
                        host.write(new ListedOutput(Shuffle.of("job", shuffle), map, 0, PARTITIONS, p -> 10_000)))
                .toList();
    }

    private long headBytes(List<MapOutput> outputs) {
        return outputs.stream()
                .mapToLong(output -> output.sizeBytes(0, headEnd(output)))
                .sum();
    }

    private int headEnd(MapOutput output) {
        return host.dropped.stream()
                .filter(range -> range.output() == output)
                .mapToInt(Block::firstPartition)
                .min()
                .orElse(PARTITIONS);
    }
}
