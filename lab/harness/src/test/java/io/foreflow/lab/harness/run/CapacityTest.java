package io.foreflow.lab.harness.run;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.scenario.Scenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CapacityTest {
    private static final long GB = 1_000_000_000;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            racks: 60, hosts_per_rack: 40 | maps: 10, reducers: 10, shuffle: 1GB       | 2400 hosts need about
            racks: 2, hosts_per_rack: 2   | maps: 1000, reducers: 100, shuffle: 1TB    | shuffle files take 1 TB
            racks: 2, hosts_per_rack: 2   | maps: 90000, reducers: 9000, shuffle: 1GB  | 810000000 blocks
            racks: 2, hosts_per_rack: 2   | maps: 2, reducers: 2, shuffle: 8GB         | largest block is 2 GB
            """)
    void namesWhatDoesNotFit(String cluster, String job, String cause) {
        Scenario scenario =
                SettingsFile.parse("{cluster: {" + cluster + "}, jobs: [{name: a, " + job + "}]}", Scenario.class);
        assertThatThrownBy(() -> new Capacity(scenario, "night.yaml").require(24 * GB, 50 * GB))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("night.yaml", cause);
    }
}
