package io.foreflow.agent.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.wiring.PredictiveScheduler;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each shuffle has 50 million blocks, whose book takes some 50 MB. */
class WideShufflesTest {
    private static final int PARTITIONS = 250_000;

    private final Set<Shuffle> named = new HashSet<>();
    private final List<MapOutput> files = new ArrayList<>();
    private final CacheHost host = new CacheHost() {
        @Override
        public void hasTooManyBlocks(Shuffle shuffle) {
            named.add(shuffle);
        }
    };

    @Test
    void shufflesThatStayAfterTheyWereReadMakeRoomForTheNext() {
        for (int shuffle = 0; shuffle < 6; shuffle++) {
            assertThat(hitsOfLastReducer(write(shuffle))).isEqualTo(200);
            host.idle(10);
        }

        assertThat(bookedBlocks()).isLessThanOrEqualTo(128_000_000);
        assertThat(named).isEmpty();
        assertThat(hitsOfLastReducer(files.subList(0, 200))).as("read again").isEqualTo(200);
    }

    @Test
    void aShuffleThatFindsAllRoomInUseIsNamedAndLeavesRoomForASmallOne() {
        List<MapOutput> first = write(0);
        hitsOfLastReducer(first);
        host.request(new Fetch(new Block(first.get(0), 0, 1), 1));
        List<MapOutput> second = write(1);

        assertThat(hitsOfLastReducer(second)).isZero();
        assertThat(host.fetchAll(host.find(2, 10, 10, 1000), 0, 10)).isEqualTo(100);
        assertThat(named).containsExactly(second.get(0).shuffle());
    }

    private List<MapOutput> write(int shuffle) {
        for (int map = 0; map < 200; map++) {
            files.add(new Wide(Shuffle.of("job", shuffle), map, 0, PARTITIONS, 100));
            host.write(files.get(files.size() - 1));
        }
        return List.copyOf(files.subList(files.size() - 200, files.size()));
    }

    private int hitsOfLastReducer(List<MapOutput> outputs) {
        return host.fetchAll(outputs, PARTITIONS - 1, PARTITIONS);
    }

    private long bookedBlocks() {
        return PARTITIONS
                * files.stream()
                        .filter(file ->
                                Objects.requireNonNull(((PredictiveScheduler) host.scheduler).inventory.find(file))
                                                .blocks
                                        != null)
                        .count();
    }

    private record Wide(Shuffle shuffle, long attempt, int disk, int partitions, long partitionMaxBytes)
            implements MapOutput {
        @Override
        public long offsetOf(int partition) {
            return partition * partitionMaxBytes;
        }
    }
}
