package io.foreflow.agent.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.status.Intervals;
import io.foreflow.common.status.Traffic;
import io.foreflow.common.status.Waits;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.wire.ShuffleReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FetchMeterTest {
    private static final long S = 1_000_000_000;

    private final Set<String> passing = new HashSet<>();
    private final FetchMeter meter = new FetchMeter(passing::contains, 0);
    private final ConnectionMeter connection = meter.connected(0);

    @Test
    void findsTheOneSlowReceiverAmongThousands() {
        Block block = block(0);
        for (int host = 0; host < 2000; host++) {
            for (int receiver : new int[] {host, host < 1000 ? host : 3000}) {
                ConnectionMeter client = meter.connected(receiver);
                client.pacedBy(Wait.SENDING, 0);
                client.arrived(block, false, 0).ended(1, false, 1_000_000);
            }
        }

        ShuffleReport report = meter.takeUnreported(1, 1_000_000).get(0);
        assertThat(report.getSlowestReceiver()).isEqualTo(3000);
        assertThat(report.getSlowestReceiverMicros()).isBetween(1_000_000L - 4_000_000 / 9, 1_000_000L);
    }

    @Test
    void aConnectionAtRestCostsASampleNothing() {
        FetchTiming fetch = connection.arrived(block(0), false, 0);
        assertThat(meter.waiting).containsExactly(connection);
        fetch.ended(100, false, S);
        assertThat(meter.waiting).isEmpty();
    }

    @Test
    void aChangeToPassThroughMarksTheShufflesThatHaveOutputs() {
        meter.outputWritten(block(0).output(), 0);
        meter.outputWritten(new ListedOutput(Shuffle.of("on-trial", 0), 0, 0, 1, partition -> 100), 0);
        meter.takeUnreported(10, S);
        passing.add("app/0");
        meter.beganPassingThrough();

        assertThat(meter.takeUnreported(10, 2 * S)).singleElement().matches(ShuffleReport::getPassedThrough);
    }

    @Test
    void whatIsReadAheadCountsThoughNoFetchIsSeen() {
        meter.loaded(block(0), 0);

        assertThat(meter.takeUnreported(10, S).get(0).getLoadedBytes()).isEqualTo(100);
    }

    @Test
    void aReducerWaitsOnceHoweverManyBlocksItAsksFor() {
        FetchTiming first = connection.arrived(block(0), true, 0);
        FetchTiming second = connection.arrived(block(1), true, 0);
        first.sent(2 * S);
        second.sent(2 * S);
        first.ended(100, true, 3 * S);
        connection.pacedBy(Wait.SENDING, 7 * S);
        second.ended(100, false, 8 * S);

        ShuffleReport report = meter.takeUnreported(10, 10 * S).get(0);
        assertThat(Waits.of(report.getWaits())).isEqualTo(new Waits(2, 5, 1, 0));
        assertThat(Traffic.of(report.getTraffic())).isEqualTo(new Traffic(200, 0, 0, 0, 0));
        assertThat(report.getReadAheadBytes()).isEqualTo(100);
        assertThat(report.getSlowestDisk()).isOne();
        assertThat(report.getSlowestDiskMicros()).isEqualTo(4_000_000);
        assertThat(List.of(report.getFirstFetchAgeMillis(), report.getLastFetchAgeMillis()))
                .containsExactly(10_000L, 2000L);
        assertThat(report.getHeld() + report.getReading() + report.getSending()).isZero();
        assertThat(meter.takeUnreported(10, 11 * S)).isEmpty();
    }

    @Test
    void aLeaderIsToldOfEachIntervalOfFetchingOnce() {
        connection.arrived(block(0), false, 0).ended(100, false, S);
        assertThat(meter.takeUnreported(10, 2 * S).get(0).getFetchingAgeMillisList())
                .containsExactly(2000L, 1000L);

        connection.arrived(block(0), false, 41 * S).ended(100, false, 42 * S);
        assertThat(meter.takeUnreported(10, 42 * S).get(0).getFetchingAgeMillisList())
                .containsExactly(41_000L, 41_000L, 1000L, 0L);

        meter.reportAllAgain();
        assertThat(meter.takeUnreported(10, 42 * S).get(0).getFetchingAgeMillisList())
                .containsExactly(42_000L, 41_000L, 1000L, 0L);
    }

    @Test
    void manyShortIntervalsKeepTheirSumForTheLeaderAndTheNext() {
        Intervals leader = Intervals.keepingSum(256);
        for (long second = 0; second < 1000; second++) {
            connection.arrived(block(0), false, second * S).ended(100, false, second * S + S / 100);
            leader.addFetches(meter.takeUnreported(1, (second + 1) * S).get(0), (second + 1) * 1000);
        }
        assertThat(leader.seconds()).isEqualTo(10);

        meter.reportAllAgain();
        ShuffleReport all = meter.takeUnreported(1, 1000 * S).get(0);
        Intervals next = Intervals.keepingSum(256);
        next.addFetches(all, 1_000_000);
        assertThat(next.seconds()).isEqualTo(10);
    }

    @Test
    void shortPausesBetweenManyTasksFetchesAreNoFetching() {
        Intervals leader = Intervals.keepingSum(256);
        for (long millis = 0; millis < 40_000; millis += 50) {
            long nanos = millis * 1_000_000;
            connection.arrived(block(0), false, nanos).ended(100, false, nanos + S / 500);
            if (millis % 1000 == 950) {
                ShuffleReport news = meter.takeUnreported(1, nanos + S / 100).get(0);
                assertThat(news.getFetchingAgeMillisList()).hasSizeLessThanOrEqualTo(millis < 1000 ? 40 : 16);
                leader.addFetches(news, millis + 10);
            }
        }

        assertThat(leader.seconds()).isEqualTo(1.6);
    }

    @Test
    void aHoldShowsWhileItLastsAndFadesAfterwards() {
        FetchTiming held = connection.arrived(block(0), true, 0);
        assertThat(meter.sample(6 * S).getHoldLongestMillis()).isEqualTo(6000);
        held.sent(7 * S);
        held.ended(100, false, 8 * S);

        assertThat(meter.sample(31 * S).getHoldLongestMillis()).isEqualTo(7000);
        assertThat(meter.sample(62 * S).getHoldLongestMillis()).isZero();
    }

    private static Block block(int disk) {
        return new Block(new ListedOutput(Shuffle.of("app", 0), disk, disk, 1, partition -> 100), 0, 1);
    }
}
