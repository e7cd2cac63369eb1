package io.foreflow.agent.scheduler.scans;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.queue.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskScansTest {
    private static final long MB = 1 << 20;
    private static final long STEP = 2 * MB;
    private static final long FILE = 128 * MB;
    private static final String COLD_UNTIL_READ = "only reading its first step shows that it is cold";

    private final List<Run> loading = new ArrayList<>();
    private long spareBytes = 1000 * MB;
    private long shuffleBytes;
    private long nanosPerByte = 6;
    private long nowNanos;

    /** A cold read may take its first step with no turn. */
    private boolean mayStepFirst = true;

    private final ScanMemory memory = new ScanMemory(() -> spareBytes, () -> shuffleBytes);
    private final DiskQueue order = new DiskQueue(new DiskCost(), DiskCost.USUAL_SEEK_BYTES, null);
    private final DiskScans disk = new DiskScans(memory, STEP, order);

    private final class Reader extends Scan {
        boolean hasMissed;
        final List<Run> loaded = new ArrayList<>();
        final List<Run> dropped = new ArrayList<>();

        Reader(String file, long start, long end) {
            super(file, FILE, FILE - (64 << 10), start, end);
            disk.reached(this, start, nowNanos++);
        }

        @Override
        protected void load(Run run) {
            assertThat(hasMissed && run.overtakes)
                    .as("a later run takes no turn")
                    .isFalse();
            loaded.add(run);
            loading.add(run);
        }

        @Override
        protected void drop(Run run) {
            assertThat(position).isGreaterThanOrEqualTo(run.end);
            dropped.add(run);
        }

        /** Returns whether it has more to read. */
        boolean stepIfReleased() {
            if (begunTo > position && position + STEP >= end) {
                disk.ended(this);
                return false;
            } else if (begunTo > position) {
                disk.reached(this, position + STEP, nowNanos++);
            }
            return true;
        }

        /** Its first step needs the disk, so it asks for a turn. Nothing but that step may go without one. */
        Reader miss() {
            if (!mayStepFirst) {
                return this;
            }
            assertThat(loaded).map(Run::sizeBytes).containsExactly(STEP);
            disk.loadEnded(loading.remove(loading.size() - 1), Outcome.FROM_DISK, nowNanos);
            stepIfReleased();
            hasMissed = true;
            assertThat(loaded).filteredOn(run -> run.overtakes).hasSize(1);
            return this;
        }

        boolean hadNoTurn() {
            return loaded.size() == (mayStepFirst ? 1 : 0);
        }

        Reader finish(Outcome outcome) {
            do {
                endLoads(outcome);
            } while (stepIfReleased());
            return this;
        }

        List<Long> runsMb() {
            return loaded.stream().map(run -> run.sizeBytes() / MB).toList();
        }
    }

    @BeforeEach
    void measureTheDisk() {
        new Reader("first", 0, 8 * MB).finish(Outcome.FROM_DISK);
    }

    @Test
    void aScanInShortPositionalReadsIsReadAheadAndScatteredReadsAreNot() {
        long bytes = 256 << 10;
        List<Run> scanned = new ArrayList<>();
        List<Run> scattered = new ArrayList<>();
        for (long start = 0; start < 32 * MB; start += bytes) {
            scanned.addAll(read("scanned", start, start + bytes).loaded);
            scattered.addAll(read("scattered", 2 * start, 2 * start + bytes).loaded);
        }

        long loadedTo = 0;
        int seeks = 0;
        for (Run run : scanned) {
            seeks += run.end > loadedTo ? 1 : 0;
            loadedTo = Math.max(loadedTo, run.end);
        }
        assertThat(seeks).isLessThan(12);
        assertThat(loadedTo).isLessThanOrEqualTo(36 * MB);
        assertThat(scattered).allMatch(run -> run.sizeBytes() == bytes);
    }

    @Test
    void rangesAreReadOneAfterAnotherAndNoFurther() {
        Reader first = new Reader("a", 4, 4 + 50 * MB).miss();
        Reader second = new Reader("b", 0, 50 * MB).miss();
        while (second.hadNoTurn()) {
            endLoad(0, Outcome.FROM_DISK);
        }
        assertThat(first.begunTo).isEqualTo(first.end);
        assertThat(first.finish(Outcome.FROM_DISK).loaded.stream()
                        .mapToLong(Run::sizeBytes)
                        .sum())
                .isEqualTo(50 * MB);
    }

    @Test
    void aStreamEarnsItsRuns() {
        Reader stream = new Reader("a", 0, FILE);
        do {
            endLoads(Outcome.FROM_DISK);
            assertThat(stream.begunTo).isBetween(Math.min(FILE, stream.position * 5 / 4), 2 * stream.position + STEP);
        } while (stream.stepIfReleased());
    }

    @Test
    void theNextRunIsBegunBeforeTheReaderNeedsIt() {
        Reader reader = new Reader("a", 0, 100 * MB).miss();
        endLoads(Outcome.FROM_DISK);
        while (loading.isEmpty()) {
            reader.stepIfReleased();
        }
        assertThat(reader.position).isEqualTo((mayStepFirst ? STEP : 0) + 32 * MB);
    }

    @Test
    void longReadsTakeTurnsAndShortOnesGoPastThem() {
        for (int i = 0; i < 5; i++) {
            new Reader("a" + i, 0, 60 * MB).miss();
        }
        assertThat(loading).hasSize(2).allMatch(run -> !run.overtakes && run.scan.file.equals("a0"));
        Run footer = new Reader("b", FILE - 8, FILE).loaded.get(0);
        assertThat(footer.overtakes).isTrue();
        assertThat(footer.sizeBytes()).isEqualTo(64 << 10);
    }

    @Test
    @ExpectedToFail(value = COLD_UNTIL_READ, withExceptions = AssertionError.class)
    void aColdLongReadTakesTheHeadOnlyInItsTurn() {
        new Reader("a", 0, 60 * MB).miss();

        assertThat(read("b", 0, 60 * MB).loaded).noneMatch(run -> run.overtakes);
    }

    @Test
    void aLongReadWhoseFooterNeededTheDiskTakesTheHeadOnlyInItsTurn() {
        read("a", FILE - 8, FILE);

        assertThat(read("a", 0, 60 * MB).loaded).isNotEmpty().noneMatch(run -> run.overtakes);
    }

    @Test
    void aColdFooterCountsOnlyForTheNextLongReadWithinFiveSeconds() {
        read("a", FILE - 8, FILE);
        read("a", 0, 8 * MB);
        assertThat(read("a", 0, 8 * MB).loaded.get(0).overtakes).isTrue();

        read("b", FILE - 8, FILE);
        nowNanos += 5_000_000_000L;
        assertThat(read("b", 0, 8 * MB).loaded.get(0).overtakes).isTrue();
    }

    @Test
    void aLongReadAsksForItsTurnWhileItsFirstStepIsOnItsWay() {
        Reader reader = new Reader("a", 0, 60 * MB);

        endLoad(0, Outcome.FROM_DISK);

        assertThat(reader.position).isZero();
        assertThat(loading).isNotEmpty().noneMatch(run -> run.overtakes);
    }

    @Test
    void aTurnOutlastsOneCachedSliceButNotTwo() {
        read("a", FILE - 8, FILE);
        Reader reader = new Reader("a", 0, 60 * MB);

        endLoad(0, Outcome.WAS_CACHED);
        assertThat(reader.loaded).noneMatch(run -> run.overtakes);

        endLoad(0, Outcome.WAS_CACHED);
        assertThat(reader.loaded).last().matches(run -> run.overtakes);
    }

    @ParameterizedTest
    @ValueSource(longs = {60 * MB, FILE})
    void aCachedScanWaitsForNoTurn(long end) {
        new Reader("a", 0, 60 * MB).miss();
        int slices = loading.size();

        Reader cached = new Reader("b", 0, end);
        for (long step = 0; step < end / STEP; step++) {
            while (loading.size() > slices) {
                endLoad(slices, Outcome.WAS_CACHED);
            }
            cached.stepIfReleased();
        }

        assertThat(cached.begunTo).isEqualTo(end);
    }

    @Test
    void smallerReadsGoFirstButNotForEver() {
        spareBytes = 100_000 * MB;
        new Reader("a", 0, 60 * MB).miss();
        Reader large = new Reader("b", 0, 60 * MB).miss();
        long startNanos = nowNanos;
        List<Reader> small = new ArrayList<>();
        while (large.hadNoTurn()) {
            while (small.stream().filter(Reader::hadNoTurn).count() < 3) {
                small.add(new Reader("c" + small.size(), 0, 6 * MB).miss());
            }
            endLoad(0, Outcome.FROM_DISK);
        }
        assertThat((nowNanos - startNanos) / 1e9).isBetween(1.0, 4.0);
    }

    @ParameterizedTest
    @ValueSource(longs = {6, 250})
    void aShuffleWaitsOnlySecondsBehindAHundredScansOnAnyDisk(long diskNanosPerByte) {
        spareBytes = 100_000 * MB;
        nanosPerByte = diskNanosPerByte;
        read("a", 0, 40 * MB);
        for (int i = 0; i < 100; i++) {
            new Reader("b" + i, 0, 100 * MB).miss();
        }
        List<Long> begunNanos = new ArrayList<>();
        long dueNanos = nowNanos + 2_000_000_000L;
        order.add(
                new Transfer() {
                    @Override
                    public long beginSlice(long bytes) {
                        begunNanos.add(nowNanos);
                        return MB;
                    }

                    @Override
                    public boolean hasMore() {
                        return false;
                    }
                },
                dueNanos - nowNanos,
                nowNanos);
        while (begunNanos.isEmpty()) {

            endLoad(0, Outcome.FROM_DISK);
        }
        assertThat((nowNanos - dueNanos) / 1e9).isLessThan(5);
    }

    @Test
    void runsAreShortOnASlowDiskAndInLittleMemory() {
        spareBytes = 16 * MB;
        assertThat(read("a", 0, 40 * MB).runsMb()).allMatch(size -> size <= 4);

        spareBytes = 1000 * MB;
        nanosPerByte = 250;
        read("b", 0, 40 * MB);
        assertThat(read("c", 0, 40 * MB).runsMb()).containsOnly(2L);
    }

    @Test
    void onlyLongScansThatCrowdShufflesAreDropped() {
        assertThat(read("a", 0, 20 * MB).dropped).isEmpty();

        shuffleBytes = 600 * MB;
        assertThat(read("b", 0, 20 * MB)).matches(reader -> reader.dropped.equals(reader.loaded));
        assertThat(read("c", 0, 3 * MB).dropped).isEmpty();
        assertThat(new Reader("d", 0, 20 * MB).finish(Outcome.WAS_CACHED).dropped)
                .isEmpty();
    }

    @Test
    void aTableThatIsReadAgainStaysIfItFits() {
        shuffleBytes = 600 * MB;
        read("small", 0, 100 * MB);
        assertThat(read("small", 0, 100 * MB).dropped).isEmpty();

        for (int i = 0; i < 12; i++) {
            read("large" + i, 0, 100 * MB);
        }
        assertThat(read("large0", 0, 100 * MB).dropped).isNotEmpty();
    }

    @Test
    void everyReaderEndsAndNoByteIsLoadedTwiceWhateverHappens() {
        Random random = new Random(1);
        List<Reader> open = new ArrayList<>();
        for (int turn = 0; turn < 50_000 || !open.isEmpty(); turn++) {
            assertThat(turn).isLessThan(100_000);
            spareBytes = random.nextLong(500 * MB);
            shuffleBytes = random.nextLong(500 * MB);
            if (turn < 50_000 && open.size() < 20) {
                long start = random.nextLong(FILE - MB);
                open.add(new Reader("f" + turn % 50, start, Math.min(FILE, start + 1 + random.nextLong(FILE))));
            }
            if (!loading.isEmpty() && random.nextBoolean()) {
                endLoad(random.nextInt(loading.size()), Outcome.values()[random.nextInt(3)]);
            }
            Reader reader = open.get(random.nextInt(open.size()));
            if (random.nextInt(100) == 0) {
                disk.ended(reader);
                open.remove(reader);
            } else if (!reader.stepIfReleased()) {
                assertThat(reader.loaded).allMatch(run -> run.sizeBytes() > 0);
                assertThat(reader.loaded.stream().mapToLong(Run::sizeBytes).sum())
                        .isEqualTo(reader.end - reader.start);
                open.remove(reader);
            }
        }
        endLoads(Outcome.FROM_DISK);
        assertThat(memory.aheadBytes).isZero();
    }

    /** The same, where not even a first step may go out of turn. */
    @Nested
    class WithNoFirstStep {
        @BeforeEach
        void allowNone() {
            mayStepFirst = false;
        }

        @Test
        @ExpectedToFail(value = COLD_UNTIL_READ, withExceptions = AssertionError.class)
        void rangesAreReadOneAfterAnother() {
            rangesAreReadOneAfterAnotherAndNoFurther();
        }

        @Test
        @ExpectedToFail(value = COLD_UNTIL_READ, withExceptions = AssertionError.class)
        void theNextRunIsBegunInTime() {
            theNextRunIsBegunBeforeTheReaderNeedsIt();
        }

        @Test
        @ExpectedToFail(value = COLD_UNTIL_READ, withExceptions = AssertionError.class)
        void longReadsTakeTurns() {
            longReadsTakeTurnsAndShortOnesGoPastThem();
        }

        @Test
        @ExpectedToFail(value = COLD_UNTIL_READ, withExceptions = AssertionError.class)
        void smallerReadsGoFirst() {
            smallerReadsGoFirstButNotForEver();
        }

        @ParameterizedTest
        @ValueSource(longs = {6, 250})
        void aShuffleWaitsOnlySeconds(long diskNanosPerByte) {
            aShuffleWaitsOnlySecondsBehindAHundredScansOnAnyDisk(diskNanosPerByte);
        }
    }

    private Reader read(String file, long start, long end) {
        return new Reader(file, start, end).finish(Outcome.FROM_DISK);
    }

    private void endLoads(Outcome outcome) {
        while (!loading.isEmpty()) {
            endLoad(0, outcome);
        }
    }

    private void endLoad(int index, Outcome outcome) {
        Run run = loading.remove(index);
        nowNanos += nanosPerByte * run.sizeBytes();
        disk.loadEnded(run, outcome, nowNanos);
    }
}
