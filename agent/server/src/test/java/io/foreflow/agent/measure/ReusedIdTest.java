package io.foreflow.agent.measure;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.wire.ShuffleReport;
import org.junit.jupiter.api.Test;

/** With {@code spark.master.useAppNameAsAppId.enabled}, all runs of a job have one id. */
class ReusedIdTest {
    @Test
    void anOutputThatIsFoundAgainAfterItsDisksOutageIsNoNewRunAndCountsOnce() {
        FetchMeter meter = new FetchMeter(shuffle -> false, 0);
        var away = new ListedOutput(Shuffle.of("etl", 0), 0, 0, 1, partition -> 200);
        meter.outputWritten(away, 0);
        meter.outputWritten(new ListedOutput(Shuffle.of("etl", 0), 1, 1, 1, partition -> 40), 0);
        meter.outputRemoved(away, 1);
        meter.outputWritten(away, DAYS.toNanos(1));

        assertThat(meter.takeUnreported(10, DAYS.toNanos(1)))
                .extracting(ShuffleReport::getWrittenBytes)
                .containsExactly(240L);
    }

    @Test
    void theNextDaysShuffleHasItsOwnFigures() {
        FetchMeter meter = new FetchMeter(shuffle -> false, 0);
        var first = new ListedOutput(Shuffle.of("etl", 0), 0, 0, 1, partition -> 200);
        meter.outputWritten(first, 0);
        meter.outputRemoved(first, 1);

        meter.outputWritten(new ListedOutput(Shuffle.of("etl", 0), 0, 0, 1, partition -> 40), DAYS.toNanos(1));

        assertThat(meter.takeUnreported(10, DAYS.toNanos(1)))
                .extracting(ShuffleReport::getWrittenBytes)
                .containsExactly(40L, 200L);
    }
}
