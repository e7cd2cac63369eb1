package io.foreflow.agent.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.disks.DeviceCounts;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ObservationTest {
    private static final long S = 1_000_000_000;
    private static final long MB = 1_000_000;

    private final FetchMeter meter = new FetchMeter(shuffle -> false, 0);
    private final ConnectionMeter connection = meter.connected(0);
    private long nowNanos;
    private boolean isCached;
    private final List<Long> probed = Collections.synchronizedList(new ArrayList<>());
    private final CacheSample.Pages pages = (output, offset) -> () -> probed.add(offset) && isCached;
    private final Observation observation = new Observation(meter, List.of(), pages, Runnable::run, () -> nowNanos);
    private long readBytes;
    /** Just short of where Linux's counters wrap. */
    private long readMillis = (1L << 32) - 10;

    @BeforeEach
    void begin() {
        pass(0, 0, 0);
    }

    /** The server is slow, for want of processors, or because sixteen tasks share the connection. */
    @Test
    void longWaitsAreNotTheDisksIfTheyReadNothing() {
        List<FetchTiming> fetches = IntStream.range(0, 16).mapToObj(this::ask).toList();
        pass(10, 8192, 1);
        fetches.forEach(fetch -> fetch.ended(40 * MB, false, nowNanos));
        pass(1, 0, 0);

        Observation.Summary summary = observation.summary();
        assertThat(summary.fetchedBytes()).isEqualTo(640 * MB);
        assertThat(summary.readBytes()).isEqualTo(8192);
        assertThat(summary.diskWaitS()).isEqualTo(0.001);
    }

    @Test
    void countsOverlappingWaitsOnceAndNeitherIdleHoursNorTheirReads() {
        for (int job = 0; job < 2; job++) {
            List<FetchTiming> fetches = List.of(ask(0), ask(1));
            pass(4, 80 * MB, 4000);
            fetches.forEach(fetch -> fetch.ended(50 * MB, false, nowNanos));
            pass(1, 0, 0);
            pass(60, 0, 0);
            pass(7200, 900_000 * MB, 7_000_000);
        }

        assertThat(observation.summary())
                .usingRecursiveComparison()
                .ignoringFields("waited")
                .isEqualTo(new Observation.Summary(
                        200 * MB, 0, 10, 8, 0, 160 * MB, 20 * MB, 0.8, 0, MB, 0.05, false, List.of(), false,
                        List.of()));
    }

    @Test
    void aDiskThatOthersKeepBusyCountsOnlyWhileAFetchIsAtTheServer() {
        ask(0).ended(MB, false, S / 1000);
        pass(1, 20 * MB, 1000);
        pass(1, 20 * MB, 1000);

        assertThat(observation.summary().diskWaitS()).isEqualTo(0.001);
        assertThat(observation.summary().quietReadingShare()).isEqualTo(1);
    }

    @Test
    void allReadingCountsAsAWaitIfFetchesAreKnownOnlyOnceTheyHaveEnded() {
        observation.tick(false, true);
        pass(0, 0, 0);
        ask(0).ended(MB, false, 0);
        pass(1, 20 * MB, 900);

        assertThat(observation.summary().diskWaitS()).isEqualTo(0.9);
        assertThat(observation.summary().untimed()).isTrue();
    }

    @Test
    void findsAShuffleCachedByPagesThatNoFetchHasReached() {
        isCached = true;

        Queue<Runnable> loop = new ConcurrentLinkedQueue<>();
        Observation sampling = new Observation(meter, List.of(), pages, loop::add, () -> nowNanos);

        await().pollInSameThread().until(() -> {
            Stream.ofNullable(loop.poll()).forEach(Runnable::run);
            IntStream.range(0, 8).forEach(fetch -> ask(3));
            sampling.tick(true, false);
            return sampling.summary().foundCached();
        });

        assertThat(probed.get(0)).isEqualTo(1000);
    }

    @Test
    void stopsSeekingForSamplesOnceShufflesAreKnownToBeOnDisk() {
        CacheSample sample = new CacheSample(pages);
        var output = new ListedOutput(Shuffle.of("app", 0), 0, 0, 16, partition -> 100);
        List<CacheSample.Page> many = sample.beyond(Collections.nCopies(5000, new Block(output, 0, 1)));
        isCached = true;
        sample.test(many);
        assertThat(sample.foundCached()).isTrue();

        isCached = false;
        sample.test(many);

        assertThat(sample.foundCached()).isFalse();
        assertThat(probed).hasSize(5020);
    }

    @Test
    void countsNeitherBytesNorTimeOfOtherModes() {
        ask(0).ended(40 * MB, false, S);
        pass(1, 40 * MB, 1000);
        Observation.Summary observed = observation.summary();

        observation.tick(false, false);
        ask(1).ended(700 * MB, false, 2 * S);
        pass(1, 700 * MB, 1000);

        assertThat(observation.summary()).isEqualTo(observed);
    }

    @Test
    void namesADirectoryThatHasNoDevice() {
        assertThat(Devices.read(List.of(Path.of("/proc"))).uncounted()).containsExactly("/proc");
    }

    @Test
    void aTrickleOfFetchesDoesNotHideThatNearlyAllBytesWaited() {
        FetchTiming bulk = ask(0);
        pass(10, 200 * MB, 10_000);
        bulk.ended(200 * MB, false, nowNanos);
        pass(1, 0, 0);
        for (int task = 1; task <= 4; task++) {
            pass(29, 0, 0);
            ask(task).ended(1000, false, nowNanos);
            pass(1, 0, 0);
        }

        assertThat(waited().fetchedBytes()).isGreaterThan(observation.summary().fetchedBytes() / 2);
        assertThat(waited().longest().diskWaitS()).isEqualTo(10);
        assertThat(waited().longest().inUseS()).isEqualTo(11);
    }

    @Test
    void aStreamThatFetchesMuchFromMemoryBeforeAndAfterDoesNotHideItsWait() {
        stream(0);
        FetchTiming bulk = ask(0);
        pass(10, 200 * MB, 10_000);
        bulk.ended(200 * MB, false, nowNanos);
        stream(1000);

        assertThat(observation.summary().waitedNotably()).isFalse();
        assertThat(waited().longestName()).isEqualTo("app/0");
        assertThat(waited().fetchedBytes()).isEqualTo(200 * MB);
        assertThat(waited().longest().inUseS()).isEqualTo(11);
    }

    @Test
    void whatAJobComputesBetweenItsShufflesCountsAsTheirTime() {
        for (int shuffle = 0; shuffle < 20; shuffle++) {
            FetchTiming fetch = ask(Shuffle.of("app", shuffle), 0);
            pass(1, 20 * MB, 1000);
            fetch.ended(20 * MB, false, nowNanos);
            pass(1, 0, 0);
            pass(30, 0, 0);
        }

        assertThat(observation.summary().waited()).isEmpty();
    }

    @Test
    void aShuffleThatSeeksIsToldOfThoughASequentialOneWaitedLonger() {
        FetchTiming sequential = ask(Shuffle.of("sort", 0), 0);
        pass(20, 3000 * MB, 20_000);
        sequential.ended(3000 * MB, false, nowNanos);
        stream(0);
        FetchTiming seeking = ask(0);
        pass(10, 400 * MB, 10_000);
        seeking.ended(400 * MB, false, nowNanos);
        stream(1000);

        assertThat(observation.summary().waited())
                .extracting(Observation.Waited::longestName, Observation.Waited::finding)
                .containsExactly(tuple("app/0", Finding.SLOW_DISKS), tuple("sort/0", Finding.NO_SEEKS));
    }

    private Observation.Waited waited() {
        return assertThat(observation.summary().waited()).singleElement().actual();
    }

    private void stream(int firstBatch) {
        for (int batch = firstBatch; batch < firstBatch + 300; batch++) {
            ask(Shuffle.of("stream", batch), 0).ended(MB, false, nowNanos);
            pass(1, 0, 0);
        }
    }

    private FetchTiming ask(int task) {
        return ask(Shuffle.of("app", 0), task);
    }

    private FetchTiming ask(Shuffle shuffle, int task) {
        var output = new ListedOutput(shuffle, task, task, 16, partition -> 100);
        return connection.arrived(new Block(output, task, task + 1), false, nowNanos);
    }

    /** Ends a period in which the one disk has read so much, in so long. */
    private void pass(long seconds, long bytes, long millis) {
        nowNanos += seconds * S;
        readBytes += bytes;
        readMillis = (readMillis + millis) % (1L << 32);
        observation.endPeriod(new Devices.Reading(
                Map.of(
                        Path.of("sda"),
                        new DeviceCounts(readBytes / MB, readBytes, readMillis, 0, 0, 0, 0, readMillis, 0)),
                List.of()));
    }
}
