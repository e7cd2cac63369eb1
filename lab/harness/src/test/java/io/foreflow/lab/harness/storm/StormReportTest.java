package io.foreflow.lab.harness.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.lab.harness.storm.outcome.Delays;
import io.foreflow.lab.harness.storm.outcome.Latency;
import io.foreflow.lab.harness.storm.outcome.StormOutcome;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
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

    @ParameterizedTest
    @CsvSource({"2, 300, true", "298, 300, false"})
    void tellsALateGeneratorFromALateLeader(int handedOverMillis, int answeredMillis, boolean valid) {
        StormReport report = reportOf(storm(handedOverMillis, answeredMillis, 0, false));

        assertThat(report.validity().valid()).isEqualTo(valid);
        assertThat(report.describe()).anyMatch(line -> line.startsWith(valid ? "valid" : "NOT VALID"));
        assertThat(report.latencyMs().max()).isCloseTo(answeredMillis, within(1.0));
        assertThat(report.calm().answeredAfterHandoverMs().max())
                .isCloseTo(answeredMillis - handedOverMillis, within(1.0));
    }

    @Test
    void aStallBetweenStormsSpoilsANight() {
        Latency stall = new Latency(1, 1, 90);
        NightReport night = new NightReport(1, 1, 1, 0, 0, 1, 0, stall, stall, stall, stall, stall);

        assertThat(Validity.of(new Delays(), Optional.of(night))).isEqualTo(new Validity(false, 90));
    }

    @Test
    void keepsWhatAFaultExplainsApart() {
        StormReport report = reportOf(storm(1, 20, 7, false), storm(1, 400, 2471, true));

        assertThat(report.lapsesUnexplained()).isEqualTo(7);
        assertThat(report.calm().latencyMs().max()).isCloseTo(20, within(1.0));
        assertThat(report.latencyMs().max()).isCloseTo(400, within(1.0));
    }

    private static StormReport reportOf(StormRunner.Result... storms) {
        StormRun run = new StormRun(
                storm(0, 0, 0, false),
                List.of(storms),
                storms[storms.length - 1],
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                List.of());
        return StormReport.of(StormClusterFiles.topologyOf(2400), 1, run);
    }

    private static StormRunner.Result storm(int handedOverMillis, int answeredMillis, int lapses, boolean struck) {
        Delays delays = new Delays();
        delays.record(handedOverMillis * MS, handedOverMillis * MS, answeredMillis * MS);
        return new StormRunner.Result(
                new StormOutcome(1, 1, 1, 1, delays, new long[0], new long[0], lapses, 0, 0, 0, 0, 0, null, null),
                null,
                struck);
    }
}
