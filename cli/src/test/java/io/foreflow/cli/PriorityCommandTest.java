package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.jobs.PriorityChange;
import io.foreflow.controller.planner.jobs.PriorityChange.Ends;
import java.util.List;
import org.junit.jupiter.api.Test;

class PriorityCommandTest {
    @Test
    void saysWhatTheJobAndTheNightGainAndWhatOthersMayLose() {
        Ends before = new Ends(600_000, 900_000, List.of("audit"));
        Ends after = new Ends(480_000, 900_000, List.of("audit"));

        assertThat(PriorityCommand.tell(new PriorityChange("app-1", "join", 1, 3, 0, 2, before, after, 45), true))
                .containsSubsequence(
                        "join (app-1) would have priority 1",
                        "2 job(s) of other tenants",
                        "0:02:00 sooner",
                        "The night",
                        "as before",
                        "lose up to 0:00:45",
                        "AT RISK: audit");
    }

    @Test
    void forecastsNothingForAJobThatEarlierNightsLack() {
        Ends unknown = new Ends(0, 0, List.of());

        assertThat(PriorityCommand.tell(new PriorityChange("app-1", "", 1, 1, 0, 0, unknown, unknown, 0), false))
                .startsWith("app-1 has priority 1")
                .contains("no forecast")
                .doesNotContain("expected to end");
    }
}
