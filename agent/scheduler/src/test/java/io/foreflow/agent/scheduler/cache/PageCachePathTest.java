package io.foreflow.agent.scheduler.cache;

import static io.foreflow.agent.scheduler.RunningHost.FAST;
import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.CacheHost;
import io.foreflow.agent.scheduler.RunningHost;
import io.foreflow.agent.scheduler.RunningHost.Pull;
import io.foreflow.agent.scheduler.RunningHost.Reader;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.TestHost;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.settings.Size;
import io.foreflow.wire.Observation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Odd blocks, crowds, full memory and slow readers, where loads wait in the kernel's queue. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PageCachePathTest {
    private RunningHost host = new RunningHost();

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aBlockOfSizeZeroGoesAtOnce(int partition) {
        MapOutput output = host.write(0, 0, 4, at -> at == 2 ? 100 : 0);
        Pull pull = host.new Reader(FAST).ask(output, partition);
        host.step();
        assertThat(pull.isReleased()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"30, 4000, 1000, 256", "30, 4000, 1000, 8", "8192, 4, 50000, 256", "16384, 1, 50000, 0"})
    void theWorkForOneFetchDoesNotGrowWithTheOthers(int streams, int blocks, long blockBytes, long megabytes) {
        host.memoryBytes = megabytes * MB;
        MapOutput output = host.write(0, 0, streams * blocks, at -> blockBytes);
        Reader reader = host.new Reader(FAST);
        for (int at = 0; at < streams * blocks; at++) {
            reader.ask(new Block(output, at, at + 1), at / blocks);
        }
        assertThat(host.runUntil(reader::isDone, 1200)).isTrue();
    }

    @Test
    void aConnectionThatKeepsOneDiskBusyStillFetchesFromAnIdleOne() {
        host = new RunningHost(TestHost.settings(false));
        MapOutput busy = host.write(0, 0, 8000, at -> 20_000);
        Reader reader = host.new Reader(FAST);
        for (int at = 0; at < 8000; at++) {
            reader.ask(new Block(busy, at, at + 1), at % 8);
        }
        host.run(1);

        Pull other = reader.ask(new Block(host.write(1, 1, 1, at -> 20_000), 0, 1), 8);

        assertThat(host.runUntil(other::isReleased, 2)).isTrue();
    }

    @Test
    void aShuffleThatBeginsWithNoMemoryIsReadInRunsOnceThereIsSome() {
        MapOutput output = host.write(0, 0, 400, at -> 100_000);
        Reader reader = host.new Reader(FAST);
        host.memoryBytes = -100_000;
        reader.ask(new Block(output, 0, 2), 0);
        assertThat(host.runUntil(reader::isDone, 1)).isTrue();

        host.memoryBytes = 1000 * MB;
        host.launch(output, 2, 400);

        assertThat(host.loaded).anyMatch(range -> range.sizeBytes() > MB);
    }

    @Test
    void aDiskThatIsAheadLeavesMemoryForTheEarlierRunsOfAnother() {
        host.memoryBytes = 200 * MB;
        host.disks.of(0).hung = true;
        List<MapOutput> outputs = IntStream.range(0, 8)
                .mapToObj(map -> host.write(0, map % 2, 2000, at -> 100_000))
                .toList();
        for (int first = 0; first < 2000; first += 50) {
            host.launch(outputs.get(0), first, first + 50);
            host.nowNanos += 1000;
        }

        host.run(10);

        assertThat(host.scheduler.cacheCounts().heldBytes()).isBetween(100 * MB, 150 * MB);
    }

    @Test
    void blocksThatAreAskedForStayWithinTheMemory() {
        host.memoryBytes = 32 * MB;
        List<MapOutput> outputs = IntStream.range(0, 24)
                .mapToObj(map -> host.write(0, 0, 60, at -> 500_000))
                .toList();
        for (int partition = 0; partition < 60; partition++) {
            Reader reader = host.new Reader(MB);
            for (MapOutput output : outputs) {
                reader.ask(new Block(output, partition, partition + 1), 0);
            }
        }
        assertThat(host.runUntil(host::areAllDone, 40)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"16, 8, true", "6, 20, true", "24, 5, true", "16, 8, false", "24, 5, false", "40, 0, false"})
    void slowReadersOfLongBlocksKeepNoOtherJobFromTheDisk(int readers, long megabytesPerSecond, boolean readsAhead) {
        host = new RunningHost(TestHost.settings(readsAhead));
        MapOutput output = host.write(0, 0, readers, at -> 1000 * MB);
        for (int partition = 0; partition < readers; partition++) {
            host.new Reader(megabytesPerSecond * MB).ask(output, partition);
        }
        host.run(10);

        Pull other = host.new Reader(FAST).ask(host.write(1, 0, 1, at -> 12 * MB), 0);

        assertThat(host.runUntil(other::isReleased, 5)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void aFewStoppedReadersAmongBriskOnesKeepNoOtherJobFromTheDisk(boolean readsAhead, boolean isHadoop) {
        host = new RunningHost(TestHost.settings(readsAhead));
        MapOutput output = host.write(0, 0, 8, at -> 4000 * MB);
        for (int partition = 0; partition < 8; partition++) {
            host.new Reader(partition < 3 ? 0 : FAST).ask(output, partition);
        }
        host.run(10);

        MapOutput small = isHadoop ? host.writeForOwnHost(1, 0, 1, at -> 12 * MB) : host.write(1, 0, 1, at -> 12 * MB);
        Pull other = host.new Reader(FAST).ask(small, 0);

        assertThat(host.runUntil(other::isReleased, 5)).as("%s", host).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"60, 5, 1000, true", "600, 5, 1000, true", "60, 40, 0, true"})
    void noFetchWaitsAtAnIdleDiskHoweverManyReadersAreSlow(
            int readers, long megabytesPerSecond, long memoryMegabytes, boolean areCached) {
        host.memoryBytes = memoryMegabytes * MB;
        host.new Reader(FAST).ask(host.write(1, 0, 1, at -> 150 * MB), 0);
        host.run(2);
        host.disks.of(0).cached = areCached;
        MapOutput output = host.write(0, 0, readers + 1, at -> 1000 * MB);
        for (int partition = 0; partition < readers; partition++) {
            host.new Reader(megabytesPerSecond * MB).ask(output, partition);
        }

        Pull fast = host.new Reader(FAST).ask(output, readers);

        assertThat(host.runUntil(fast::isReleased, 5)).as("%s", host).isTrue();
    }

    /** The readers want twice what the disk gives, so half of them wait. */
    @Test
    void slowReadersAreLetInUntilTheyFillADiskWithNoMemory() {
        host.memoryBytes = 0;
        MapOutput output = host.write(0, 0, 60, at -> 1000 * MB);
        IntStream.range(0, 60).forEach(partition -> host.new Reader(5 * MB).ask(output, partition));
        host.run(5);

        long before = host.deviceBytes(0);
        host.run(10);

        // The server seeks for each 4 MB, which leaves 115 MB/s.
        assertThat(host.deviceBytes(0) - before).isGreaterThan(10 * 110 * MB);
    }

    @Test
    void noFetchWaitsBehindRunsThatAreCachedWhileOtherDisksAreRead() {
        host.memoryBytes = 20_000 * MB;
        host.disks.of(0).cached = true;
        host.disks.of(0).cachedNanos = 2_000_000;
        List<MapOutput> outputs = IntStream.range(0, 20_000)
                .mapToObj(map -> host.write(0, map % 2, 20, at -> 20_000))
                .toList();
        host.launch(outputs.get(0), 0, 20);
        host.run(2);
        Reader reader = host.new Reader(FAST);
        IntStream.rangeClosed(1, 5).forEach(at -> reader.ask(new Block(outputs.get(20_000 - 2 * at), 0, 1), 0));

        assertThat(host.runUntil(reader::isDone, 5)).as("%s", host).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void slowReadersThatAnIdleDiskLetInAreReadInRunsIfTheyAllSpeedUp(boolean readsAhead) {
        host = new RunningHost(TestHost.settings(readsAhead));
        host.memoryBytes = 20 * MB;
        MapOutput output = host.write(0, 0, 12, at -> 500 * MB);
        List<Pull> pulls = IntStream.range(0, 12)
                .mapToObj(at -> host.new Reader(5 * MB).ask(output, at))
                .toList();
        host.run(5);
        assertThat(pulls).allMatch(Pull::isReleased);

        host.readers.forEach(reader -> reader.bytesPerSecond = FAST);
        host.run(3);

        assertThat(pulls).filteredOn(pull -> !pull.isReadInRuns()).hasSizeLessThan(4);
    }

    @Test
    void aBlockThatAStoppedReaderIsBeingSentIsLoadedOnlyOnceForAnother() {
        MapOutput output = host.write(0, 0, 1, at -> 400_000);
        host.memoryBytes = 0;
        Reader busy = host.new Reader(0);
        busy.ask(host.write(1, 1, 1, at -> 20 * MB), 0);
        host.run(1);
        Pull second = busy.ask(output, 0);
        host.new Reader(0).ask(output, 0);
        host.run(1);
        assertThat(second.isReleased()).isFalse();

        host.memoryBytes = 1000 * MB;
        busy.bytesPerSecond = FAST;

        assertThat(host.runUntil(second::isReleased, 3)).isTrue();
        assertThat(host.loaded).hasSizeLessThan(3);
    }

    @Test
    void slowReadersAreAllServedAtTheirOwnPace() {
        host = new RunningHost(TestHost.settings(false));
        expectSlowReadersToEndIn(60);
    }

    @Test
    void slowReadersAreAllServedAtTheirOwnPaceWhenReadAhead() {
        expectSlowReadersToEndIn(60);
    }

    @Test
    void slowReadersAreAllServedAtTheirOwnPaceWithNoMemory() {
        host.memoryBytes = 0;

        expectSlowReadersToEndIn(60);
    }

    @Test
    @ExpectedToFail(value = "a fetch that was let in cannot be held again", withExceptions = AssertionError.class)
    void slowReadersThatAllSpeedUpDoNotCrowdADiskWithNoMemory() {
        host.memoryBytes = 0;
        MapOutput output = host.write(0, 0, 24, at -> 1000 * MB);
        List<Reader> readers = IntStream.range(0, 24)
                .mapToObj(unused -> host.new Reader(5 * MB))
                .toList();
        List<Pull> pulls = IntStream.range(0, 24)
                .mapToObj(at -> readers.get(at).ask(output, at))
                .toList();
        host.run(60);

        readers.forEach(reader -> reader.bytesPerSecond = FAST);
        host.run(2);

        assertThat(pulls.stream().filter(Pull::isReleased).count()).isLessThanOrEqualTo(12);
    }

    @Test
    void hundredsOfScatteredFetchesAreHeldForUnderAMinute() {
        assertThat(longestHoldOfScatteredFetches(24, 0)).isLessThan(60);
    }

    @Test
    void scatteredFetchesBesideLongBlocksAreHeldForUnderAMinute() {
        assertThat(longestHoldOfScatteredFetches(24, 2)).isLessThan(60);
    }

    @Test
    void aThousandScatteredFetchesWithMemoryForRunsAreHeldForUnderAMinute() {
        host.memoryBytes = 12_000 * MB;
        assertThat(longestHoldOfScatteredFetches(48, 0)).isLessThan(60);
    }

    /** Each reducer keeps 20 fetches open, in its own order of maps. That is under 30 s of the disk's time. */
    private double longestHoldOfScatteredFetches(int reducers, int reducersOfLongBlocks) {
        List<MapOutput> outputs = IntStream.range(0, 200)
                .mapToObj(map -> host.write(0, 0, reducers, at -> at < reducersOfLongBlocks ? 20 * MB : 3 * MB))
                .collect(Collectors.toCollection(ArrayList::new));
        Random random = new Random(1);
        List<Iterator<MapOutput>> unasked = new ArrayList<>();
        for (int partition = 0; partition < reducers; partition++) {
            Collections.shuffle(outputs, random);
            unasked.add(List.copyOf(outputs).iterator());
            host.new Reader(FAST);
        }
        List<Pull> pulls = new ArrayList<>();
        while (host.nowNanos < 90 * CacheHost.SECOND) {
            for (int partition = 0; partition < reducers; partition++) {
                Reader reader = host.readers.get(partition);
                while (reader.openFetches() < 20 && unasked.get(partition).hasNext()) {
                    pulls.add(reader.ask(unasked.get(partition).next(), partition));
                }
            }
            host.step();
        }
        return pulls.stream().mapToDouble(Pull::heldSeconds).max().orElseThrow();
    }

    /** Each needs 38 s, and the disk 30 s for all. */
    private void expectSlowReadersToEndIn(int seconds) {
        MapOutput output = host.write(0, 0, 24, at -> 190 * MB);
        IntStream.range(0, 24).forEach(partition -> host.new Reader(5 * MB).ask(output, partition));
        assertThat(host.runUntil(host::areAllDone, seconds)).as("%s", host).isTrue();
    }

    @Test
    void aSpinningDiskThatSeemedFastWhileItsFilesWereCachedIsFoundOut() {
        host = new RunningHost(TestHost.settings(false));
        MapOutput output = host.write(0, 0, 400, at -> 30 * MB);
        host.disks.of(0).cached = true;
        IntStream.range(0, 200).forEach(partition -> host.new Reader(FAST).ask(output, partition));
        host.runUntil(host::areAllDone, 60);

        host.disks.of(0).cached = false;
        IntStream.range(200, 400).forEach(partition -> host.new Reader(FAST).ask(output, partition));
        host.run(10);

        assertThat(host.scheduler.disks().get(0).seeks()).isTrue();
        assertThat(host.scheduler.disks().get(0).streams()).isLessThanOrEqualTo(4);
    }

    @Test
    void tinyBlocksThatAreAskedForTogetherAreReadTogetherThoughMemoryIsFull() {
        host.memoryBytes = 32 * MB;
        List<MapOutput> outputs = IntStream.range(0, 30)
                .mapToObj(map -> host.write(0, 0, 20_000, at -> 1000))
                .toList();
        for (int task = 0; task < 10; task++) {
            Reader reader = host.new Reader(FAST);
            for (int at = task * 2000; at < (task + 1) * 2000; at++) {
                reader.ask(new Block(outputs.get(29), at, at + 1), task);
            }
        }
        assertThat(host.runUntil(host::areAllDone, 10)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, 16", "16, 1", "4, 12"})
    void smallBlocksHoldNoLongOneForAMinute(int connections, int tasks) {
        List<MapOutput> small = IntStream.range(0, 40)
                .mapToObj(map -> host.write(0, 0, 4000, at -> 250_000))
                .toList();
        List<Reader> reducers =
                IntStream.range(0, 48).mapToObj(at -> host.new Reader(FAST)).toList();
        MapOutput output = host.write(1, 0, 1000, at -> 100 * MB);
        List<Pull> pulls = new ArrayList<>();
        for (int at = 0; at < connections; at++) {
            Reader reader = host.new Reader(FAST);
            IntStream.range(0, tasks).forEach(task -> pulls.add(reader.ask(output, pulls.size())));
        }
        for (int partition = 0; host.nowNanos < 60 * CacheHost.SECOND; host.step()) {
            for (Reader reducer : reducers.stream().filter(Reader::isDone).toList()) {
                for (MapOutput map : small) {
                    reducer.ask(new Block(map, partition, partition + 1), partition);
                }
                partition++;
            }
        }
        assertThat(pulls).as("%s", host).allMatch(Pull::isReleased);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "false, 0", "true, 4"})
    void fetchesBehindAHungDiskKeepNoOtherJobFromAHealthyOne(boolean readsAhead, int limit) {
        host = hostWith(readsAhead, limit);
        host.memoryBytes = 0;
        List<MapOutput> sick = IntStream.range(0, 8)
                .mapToObj(disk -> host.write(0, 1 + disk, 1, at -> 100_000))
                .toList();
        MapOutput healthy = host.write(1, 0, 8, at -> 40 * MB);
        for (int at = 0; at < 8; at++) {
            host.disks.of(1 + at).hung = true;
            Reader reader = host.new Reader(FAST);
            reader.ask(sick.get(at), 0);
            host.step();
            reader.ask(healthy, at);
        }
        host.run(20);
        host.memoryBytes = 1000 * MB;

        Pull other = host.new Reader(FAST).ask(host.write(2, 0, 1, at -> 12 * MB), 0);

        assertThat(host.runUntil(other::isReleased, 5)).isTrue();
    }

    @Test
    void theControllerHearsOfAHugeShufflesProgressAsOftenAsOfASmallOnes() {
        CacheHost guided = new CacheHost();
        guided.memoryBytes = 0;
        guided.scheduler.resumed(0);
        List<MapOutput> outputs = guided.find(0, 1, 1000, 100 * MB);
        guided.idle(1);
        guided.observations.clear();

        guided.fetchAll(outputs, 0, 1);
        guided.idle(1);

        assertThat(guided.observations)
                .flatMap(Observation::getDemandsList)
                .anyMatch(demand -> demand.getBytesByDisk(0) == 99_900 * MB);
    }

    @ParameterizedTest
    @ValueSource(longs = {2000, 100 * MB})
    void filesThatCannotBeLoadedCostNoOtherJobItsRuns(long blockBytes) {
        List<MapOutput> odd = IntStream.range(0, 60)
                .mapToObj(map -> host.write(0, 0, 200, at -> blockBytes))
                .toList();
        List<MapOutput> good = IntStream.range(0, 60)
                .mapToObj(map -> host.write(1, 0, 200, at -> 50_000))
                .toList();
        host.unloadable.addAll(odd);
        odd.forEach(output -> host.new Reader(0).ask(output, 0));
        host.run(0.2);
        host.readers.forEach(Reader::close);

        host.launch(good.get(0), 0, 200);
        host.run(6);

        assertThat(host.scheduler.cacheCounts().readBytes()).isEqualTo(600 * MB);
    }

    @Test
    void readingAheadStopsWhileNoReducerComesForItAndGoesOnWhenOneDoes() {
        host.memoryBytes = 12_000 * MB;
        List<MapOutput> outputs = IntStream.range(0, 60)
                .mapToObj(map -> host.write(0, 0, 200, at -> 500_000))
                .toList();
        host.launch(outputs.get(0), 0, 200);
        host.run(45);
        assertThat(host.scheduler.cacheCounts().readBytes()).isLessThan(2000 * MB);

        host.new Reader(FAST).ask(outputs.get(0), 0);
        host.run(8);

        assertThat(host.scheduler.cacheCounts().readBytes()).isGreaterThan(2500 * MB);
    }

    @Test
    void aBadSectorIsLeftToTheServer() {
        MapOutput output = host.write(0, 0, 400, at -> 100_000);
        host.badBlocks.add(new Block(output, 15, 16));
        host.launch(output, 0, 20);
        for (int partition = 0; partition < 20; partition++) {
            host.new Reader(FAST).ask(output, partition);
            host.run(1);
        }
        Pull beyond = host.new Reader(FAST).ask(output, 399);
        host.run(1);

        assertThat(host.areAllDone()).isTrue();
        assertThat(host.failedLoads).isOne();
        assertThat(beyond.wasReadAhead()).isTrue();
    }

    @Test
    void aFileWhoseLoadHasFailedIsReadAheadOnceItCanBe() {
        MapOutput output = host.write(0, 0, 200, at -> 50_000);
        host.unloadable.add(output);
        host.new Reader(FAST).ask(output, 0);
        assertThat(host.runUntil(host::areAllDone, 0.5)).isTrue();
        host.unloadable.clear();
        host.run(32);

        Pull later = host.new Reader(FAST).ask(output, 1);
        host.run(0.5);

        assertThat(later.wasReadAhead()).isTrue();
    }

    @Test
    void aLongBlockWhoseFirstRunHangsGoesToTheServerAsSoonAsItsDiskIsBack() {
        host.disks.of(0).hung = true;
        Pull pull = host.new Reader(FAST).ask(host.write(0, 0, 1, at -> 100 * MB), 0);
        assertThat(host.runUntil(pull::isReleased, 63)).isFalse();

        host.disks.of(0).hung = false;

        assertThat(host.runUntil(pull::isReleased, 0.2)).isTrue();
    }

    /** A limit of 0 is none. */
    private static RunningHost hostWith(boolean readsAhead, int limit) {
        SchedulerSettings usual = TestHost.settings(true);
        return new RunningHost(new SchedulerSettings(
                usual.memory(),
                new Size(MB),
                Optional.empty(),
                true,
                usual.announce(),
                usual.alone(),
                readsAhead,
                Optional.empty(),
                Optional.of(limit).filter(set -> set > 0)));
    }
}
