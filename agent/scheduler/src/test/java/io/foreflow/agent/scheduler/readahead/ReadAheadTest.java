package io.foreflow.agent.scheduler.readahead;

import static io.foreflow.agent.scheduler.readahead.TestCache.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    /** Four files of 40 blocks of 100 bytes. */
    private static List<MapOutput> write(TestCache host, int shuffle) {
        return Stream.generate(() -> host.write(shuffle, 40, partition -> 100))
                .limit(4)
                .toList();
    }

    private static void fetchAll(TestCache host, List<MapOutput> files) {
        for (int partition = 0; partition < 40; partition++) {
            for (MapOutput file : files) {
                host.request(file, partition, partition + 1);
                host.settle();
            }
        }
    }

    private static Stream<Integer> cachedPartitions(TestCache host) {
        return host.cached.stream().map(Block::firstPartition).distinct();
    }

    @Test
    void oneReadOfEachFileServesEveryReducer() {
        TestCache host = TestCache.waves(100_000);
        List<MapOutput> files = write(host, 0);
        host.launch(files.get(0), 0, 8);
        host.settle();
        fetchAll(host, files);

        assertThat(List.of(host.reads, host.hits, host.misses)).containsExactly(4, 160, 0);
        assertThat(host.memory.usedBytes()).isZero();
    }

    @Test
    void aReducerThatTakesMostOfEachFileStartsNoReads() {
        TestCache host = TestCache.waves(100_000);
        write(host, 0).forEach(file -> host.request(file, 0, 21));
        host.settle();

        assertThat(List.of(host.reads, host.misses)).containsExactly(0, 4);
    }

    @Test
    void shortMemoryGoesToTheLowestPartitionsAndSpareTimeToTheOthers() {
        TestCache host = TestCache.waves(2000);
        List<MapOutput> files = write(host, 0);
        host.launch(files.get(0), 0, 40);
        host.endRead(true);
        host.request(files.get(3), 30, 31);
        assertThat(host.held).hasSize(1);

        host.settle();

        assertThat(cachedPartitions(host)).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(host.misses).isOne();
    }

    @Test
    void aTinyShuffleGoesBeforeAnOlderLargeOne() {
        TestCache host = TestCache.waves(100_000);
        host.launch(write(host, 0).get(0), 0, 40);
        host.pass(SECOND);
        MapOutput tiny = host.write(1, 4, partition -> 100);
        host.launch(tiny, 0, 4);

        host.endRead(true);

        assertThat(host.reading).first().isEqualTo(new Block(tiny, 0, 4));
    }

    @Test
    void reducersThatHaveNotStartedAreReadForOnlyWhileNobodyWaits() {
        TestCache host = TestCache.waves(100_000);
        MapOutput file = host.write(0, 100, partition -> 1000);
        host.contended = true;
        host.launch(file, 0, 2);
        host.settle();
        assertThat(host.reads).isOne();

        host.contended = false;
        host.pass(SECOND);
        host.settle();
        assertThat(host.cached).hasSize(90);
    }

    @Test
    void reducersThatNeverComeLoseTheirMemoryToThoseThatRun() {
        TestCache host = TestCache.waves(2000);
        List<MapOutput> files = write(host, 0);
        host.launch(files.get(0), 0, 8);
        host.settle();

        host.pass(3 * SECOND);
        host.settle();

        assertThat(cachedPartitions(host)).containsExactlyInAnyOrder(4, 5, 6, 7);
    }

    @Test
    void aReducerThatReadsItsOwnHostsDiskIsLeftOut() {
        TestCache host = TestCache.waves(100_000);
        List<MapOutput> files = write(host, 0);
        host.readAhead.reducerBypasses(files.get(0).shuffle().key(), 5, 6, 0);
        host.launch(files.get(0), 0, 5);
        host.settle();

        assertThat(cachedPartitions(host)).hasSize(39).doesNotContain(5);
    }

    @Test
    void anAbandonedShuffleIsDropped() {
        TestCache host = TestCache.waves(100_000);
        host.launch(write(host, 0).get(0), 0, 8);
        host.settle();

        host.pass(61 * SECOND);

        assertThat(host.cached).isEmpty();
        assertThat(host.readAhead.advance(host.nowNanos)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aShuffleThatIsReadAgainIsReadAheadAgain() {
        TestCache host = TestCache.waves(100_000);
        List<MapOutput> files = write(host, 0);
        fetchAll(host, files);
        int firstHits = host.hits;

        fetchAll(host, files);

        assertThat(host.hits - firstHits).isGreaterThan(80);
    }

    @Test
    void aReadThatOutlivesItsWaveIsNotStartedAgain() {
        TestCache host = TestCache.waves(100_000);
        List<MapOutput> files = write(host, 0);
        host.launch(files.get(0), 0, 8);
        host.endRead(true);
        host.endRead(true);
        host.endRead(true);
        host.pass(61 * SECOND);

        host.launch(files.get(0), 0, 8);
        for (int read = 0; read < 3; read++) {
            // The old read is the last to end.
            Collections.rotate(host.reading, host.reading.get(0).output() == files.get(3) ? -1 : 0);
            host.endRead(true);
        }
        host.settle();

        assertThat(host.cached).hasSize(160);
    }

    @Test
    void largeBlocksAndFlashAreLeftAlone() {
        TestCache large = TestCache.waves(10_000_000);
        large.launch(large.write(0, 40, partition -> 4000), 0, 40);
        TestCache flash = TestCache.waves(100_000);
        flash.readNanos = 100_000;
        fetchAll(flash, write(flash, 0));

        assertThat(large.reads).isZero();
        assertThat(flash.reads).isOne();
    }

    @Test
    void theBaselineReadsOnFromAMissAndEvictsTheLeastRecentlyUsed() {
        TestCache host = new TestCache(1000, cache -> new FixedReadAhead(cache.memory, 400, cache));
        MapOutput file = host.write(0, 40, partition -> 100);
        for (int partition : new int[] {10, 8, 20, 11, 30}) {
            host.request(file, partition, partition + 1);
            host.settle();
        }

        assertThat(cachedPartitions(host)).containsExactlyInAnyOrder(12, 13, 31, 32, 33);
    }

    @Property(seed = "1", tries = 150)
    void whateverHappensEveryFetchGoesAndAllMemoryComesBack(@ForAll long seed, @ForAll boolean baseline) {
        Random random = new Random(seed);
        long memoryBytes = 500L << random.nextInt(8);
        TestCache host = baseline
                ? new TestCache(memoryBytes, cache -> new FixedReadAhead(cache.memory, 2000, cache))
                : TestCache.waves(memoryBytes);
        for (int step = 0; step < 500; step++) {
            disturb(host, random);
        }
        host.settle();
        assertThat(host.held).isEmpty();

        List.copyOf(host.files).forEach(host::remove);
        assertThat(host.cached).isEmpty();
        assertThat(host.memory.usedBytes()).isZero();
    }

    private static void disturb(TestCache host, Random random) {
        int dice = random.nextInt(100);
        if (host.files.isEmpty() || dice < 3) {
            long[] sizes = {0, 50, 100, 100, 100, 100, 100, 300, 300, 7000};
            host.write(random.nextInt(3), 30, partition -> sizes[random.nextInt(sizes.length)]);
            return;
        }
        MapOutput file = host.files.get(random.nextInt(host.files.size()));
        int partition = random.nextInt(28);
        if (dice < 4) {
            host.remove(file);
        } else if (dice < 6) {
            host.pass(random.nextInt(dice == 4 ? 70 : 4) * SECOND);
        } else if (dice < 9) {
            host.readAhead.reducerBypasses(file.shuffle().key(), partition, partition + 1, host.nowNanos);
        } else if (dice < 11 && !host.held.isEmpty()) {
            host.end(host.held.get(0), false);
        } else if (dice < 30 && !host.reading.isEmpty()) {
            host.endRead(dice > 12);
        } else if (dice < 65 && !host.sending.isEmpty()) {
            host.end(host.sending.get(0), dice > 33);
        } else {
            host.request(file, partition, partition + (dice > 95 ? 3 : 1));
        }
    }
}
