package io.foreflow.agent.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.measure.ObservedWaits.Summary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
    private static final Summary QUIET = new Summary(1_000_000, 0, 2, 100, 0.1, 0);

    @ParameterizedTest
    @CsvSource({"1e6, 50, none yet", "4e9, 50, try active", "4e9, 5, hardly wait", "40e9, 50, not slowed by seeks"})
    void judgesByTheHostWhoseDisksWereWaitedForLongest(double bytes, double waitedS, String verdict) {
        List<String> sentences = Verdict.of(Map.of("a", QUIET, "b", new Summary((long) bytes, 0, 2, 100, waitedS, 0)));

        assertThat(sentences).last().asString().contains(verdict);
    }

    @Test
    void givesTheWaitTheRateAndTheMostThatCouldBeSaved() {
        assertThat(String.join(" ", Verdict.of(Map.of("b", new Summary(4_000_000_000L, 0, 2, 100, 50, 20)))))
                .contains("50.0 s of the 100.0 s", "40", "at most 50.0 s", "backed up by the network");
    }
}
