package io.foreflow.lab.harness.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.harness.storm.outcome.Delays;
import io.foreflow.lab.harness.storm.outcome.Latency;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StormReportTest {
    private static final long MS = 1_000_000;

    @ParameterizedTest
    @CsvSource({
        "1, 3, 3, 0, ''",
        "1, 3, 3, 5, ''",
        "30, 3, 3, 0, latency_ms",
        "1, 30, 30, 0, placed_ms",
        "1, 3, 90, 0, ''",
        "1, 3, 90, 5, lapses"
    })
    void namesTheFiguresThatTheLoadGeneratorsLagMayExplain(
            int announcedMillis, int lagP99Millis, int lagMaxMillis, int lapses, String keys) {
        Delays storms = new Delays();
        storms.record(announcedMillis * MS, 50 * MS, 50 * MS);
        Latency fifty = new Latency(50, 50, 50);
        NightReport night = new NightReport(
                1, 1, 1, 0, 0, 1, 0, fifty, fifty, new Latency(0, lagP99Millis, lagMaxMillis), fifty, fifty);

        assertThat(String.join(" ", StormReport.pacedByLoad(storms, Optional.of(night), lapses)))
                .isEqualTo(keys);
    }
}
