package io.foreflow.lab.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Scenario;
import org.junit.jupiter.api.Test;

/** The live page has only the topology's names and the applications' ids to go by. */
class NamesOnThePageTest {
    private final Scenario scenario = SettingsFile.parse("""
            name: names
            cluster: {racks: 2, hosts_per_rack: 2}
            jobs: [{name: only, maps: 1, reducers: 1, shuffle: 1MB}]
            """, Scenario.class);

    @Test
    void hostsAreNamedAsEventsNameThem() throws Exception {
        try (Sandbox sandbox = Sandbox.open(0)) {
            assertThat(new HostLayout(sandbox, scenario, "spark", 0).topology().hosts())
                    .extracting(Topology.Host::name)
                    .containsExactly("rack0-host0", "rack0-host1", "rack1-host0", "rack1-host1");
        }
    }

    @Test
    void theWarmUpDoesNotPassForAJobOfTheNight() {
        assertThat(Script.of(scenario).jobs())
                .map(Script::application)
                .containsExactly("app-replay-0000", "app-warm-up");
    }
}
