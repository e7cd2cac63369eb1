package io.foreflow.agent.scheduler;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchedulersTest {
    /** This module's class path lacks the lab, as an archive's does. */
    @ParameterizedTest
    @CsvSource({"fixed_read_ahead, 4MB", "alone, rehashing"})
    void aBaselineWithoutTheLabIsBadInput(String key, String value) {
        SchedulerSettings settings = SettingsFile.parse(key + ": " + value, SchedulerSettings.class);
        Topology topology = Topology.uniform(1, 1, 1, new Rate(1), new Rate(1), 1);
        TestHost host = new TestHost();

        assertThatThrownBy(() -> Schedulers.create(settings, topology, 0, host, host, History.NONE))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(key);
    }
}
