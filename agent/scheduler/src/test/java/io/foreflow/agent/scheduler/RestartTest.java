package io.foreflow.agent.scheduler;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scheduler that starts in the middle of a shuffle, and is told what has been sent. */
class RestartTest {
    private final CacheHost host = new CacheHost();

    @Test
    void blocksThatWereSentAreNotRead() {
        List<MapOutput> outputs = host.find(0, 10, 100, 100_000);
        host.scheduler.sentEarlier(blocksOf(outputs, 0, 20), host.nowNanos);
        host.idle(1);
        assertThat(host.loaded).isEmpty();

        host.launch(outputs.get(0), 10, 40);
        host.idle(1);
        host.finishLoads();

        assertThat(host.loaded).isNotEmpty().allMatch(range -> range.firstPartition() >= 20);
    }

    @Test
    void theFirstReducerThatItSeesIsNeitherAStrayNorAlone() {
        List<MapOutput> outputs = host.find(0, 10, 200, 100_000);
        IntStream.range(0, 60).forEach(at -> host.scheduler.sentEarlier(blocksOf(outputs, at, at + 1), host.nowNanos));

        host.fetchAll(outputs, 60, 61);

        assertThat(host.loaded.subList(0, 10)).allMatch(range -> range.sizeBytes() >= MB);
    }

    @Test
    void blocksThatWereReadBeforeTheNewsCameAreNotKept() {
        List<MapOutput> outputs = host.find(0, 10, 20, 100_000);
        host.launch(outputs.get(0), 0, 20);
        host.idle(1);
        host.finishLoads();

        host.scheduler.sentEarlier(blocksOf(outputs, 0, 15), host.nowNanos);

        assertThat(host.scheduler.cachedBytes()).isEqualTo(5 * MB);
    }

    @Test
    void aBlockCountsOnceThoughItIsToldTwice() {
        List<MapOutput> outputs = host.find(0, 10, 100, 100_000);

        host.scheduler.sentEarlier(blocksOf(outputs, 0, 20), host.nowNanos);
        host.scheduler.sentEarlier(blocksOf(outputs, 0, 20), host.nowNanos);

        assertThat(host.scheduler.disks().get(0).remainingBytes()).isEqualTo(80 * MB);
    }

    @Test
    void blocksThatWereSentAreNotAnnounced() {
        List<MapOutput> outputs = host.find(0, 10, 4, 50 * MB);
        host.scheduler.sentEarlier(blocksOf(outputs.subList(0, 7), 0, 1), host.nowNanos);

        host.launch(outputs.get(0), 0, 1);

        assertThat(host.scheduler.counts().announcedBytes()).isEqualTo(150 * MB);
    }

    private static List<Block> blocksOf(List<MapOutput> outputs, int first, int end) {
        return outputs.stream().map(output -> new Block(output, first, end)).toList();
    }
}
