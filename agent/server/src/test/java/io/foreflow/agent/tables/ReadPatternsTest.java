package io.foreflow.agent.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.tables.ReadPatterns.Range;
import io.foreflow.hook.protocol.BlockCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadPatternsTest {
    private static final long KB = 1000;
    private static final long FILE_KB = 27_000;
    private static final long SECOND = 1_000_000_000;

    /** Starts and ends in turn, in kB. */
    private static final long[] NARROW = {300, 500, 2000, 3500, 9000, 9060, 20_000, 20_900};

    private final ReadPatterns patterns = new ReadPatterns();
    private String client = "executor";
    private long nowNanos;
    private int files;

    @Test
    void aTaskThatBeginsLikeAnEarlierOneIsExpectedToReadItsColumnsInALargerFile() {
        assertThat(scan(1, NARROW)).isEmpty();

        List<Range> expected = scan(1.1, NARROW);

        assertThat(expected).hasSize(3);
        for (int column = 1; column < 4; column++) {
            long start = (long) (1.1 * KB * NARROW[2 * column]);
            long end = (long) (1.1 * KB * NARROW[2 * column + 1]);
            assertThat(expected.get(column - 1).start()).isBetween(start - 500 * KB, start);
            assertThat(expected.get(column - 1).end()).isBetween(end, end + 500 * KB);
        }
    }

    @Test
    void twoScansOfOneTableEachGetTheirOwnColumns() {
        long[] other = {5000, 5400, 14_000, 15_000};
        scan(1, NARROW);
        scan(1, other);

        assertThat(scan(1, NARROW)).hasSize(3);
        assertThat(scan(1, other)).singleElement().matches(range -> range.start() > 13_000 * KB);
    }

    @Test
    void nothingIsExpectedOfAnotherSizeOrExecutorOrAfterAMinute() {
        scan(1, NARROW);
        assertThat(scan(1.2, NARROW)).isEmpty();

        client = "another";
        assertThat(scan(1, NARROW)).isEmpty();

        nowNanos += 60 * SECOND;
        assertThat(scan(1, NARROW)).isEmpty();
    }

    @Test
    void aScanThatNowEndsSoonerIsNoLongerExpectedToGoOn() {
        scan(1, NARROW);
        assertThat(scan(1, 300, 500)).isNotEmpty();

        nowNanos += 2 * SECOND;

        assertThat(scan(1, 300, 500)).isEmpty();
    }

    @Test
    void aRangeThatIsOnlyReadAgainIsNotExpected() {
        scan(1, 300, 500, 300, 500);

        assertThat(scan(1, 300, 500)).isEmpty();
    }

    @Test
    void nearColumnsComeInOneReadAndLongOnesAreLeftToTheirTurn() {
        long[] wide = {0, 100, 200, 320, 400, 450, 500, 11_000, 20_000, 20_100};
        scan(1, wide);

        assertThat(scan(1, wide))
                .singleElement()
                .matches(range -> range.start() == 100 * KB && range.end() >= 450 * KB && range.end() < 600 * KB);
    }

    @Test
    void aPredictionStaysWithinItsBlockAndEightMegabytesWhateverIsRead() {
        Random random = new Random(1);
        int predictions = 0;
        for (int table = 0; table < 1000; table++) {
            long[] reads = new long[2 * random.nextInt(1, 40)];
            for (int i = 0; i < reads.length; i += 2) {
                reads[i] = random.nextLong(FILE_KB - 100);
                reads[i + 1] = Math.min(FILE_KB, reads[i] + 1 + random.nextLong(5000));
            }
            scan(1, reads);
            List<Range> expected = scan(0.95, reads);

            assertThat(expected)
                    .allMatch(range -> range.start() >= 0 && range.bytes() > 0 && range.end() < 0.95 * FILE_KB * KB);
            assertThat(expected.stream().mapToLong(Range::bytes).sum()).isLessThanOrEqualTo(8 << 20);
            predictions += expected.isEmpty() ? 0 : 1;
        }
        assertThat(predictions).isGreaterThan(500);
    }

    /** One task reads a new file's footer and then these ranges. Returns all that was expected of it. */
    private List<Range> scan(double scale, long... kilobytes) {
        String file = "blk_" + files++;
        long fileBytes = (long) (scale * KB * FILE_KB);
        List<Range> expected = new ArrayList<>(read(file, fileBytes, fileBytes - 8, fileBytes));
        for (int i = 0; i < kilobytes.length; i += 2) {
            expected.addAll(
                    read(file, fileBytes, (long) (scale * KB * kilobytes[i]), (long) (scale * KB * kilobytes[i + 1])));
        }
        return expected;
    }

    private List<Range> read(String file, long fileBytes, long start, long end) {
        return patterns.after(new BlockCall(file, file + ".meta", 1, fileBytes, start, end, client), nowNanos++);
    }
}
