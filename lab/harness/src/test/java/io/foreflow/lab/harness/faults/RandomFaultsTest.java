package io.foreflow.lab.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.lab.scenario.Effect.Fault;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Target;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class RandomFaultsTest {
    private static final Scenario SOAK = Scenario.read(Path.of("../../scenarios/soak.yaml"));

    @Test
    void theSeedDecidesTheFaults() {
        assertThat(RandomFaults.addTo(SOAK, 50)).isEqualTo(RandomFaults.addTo(SOAK, 50));
        assertThat(RandomFaults.addTo(SOAK, 50).events())
                .isNotEqualTo(RandomFaults.addTo(SOAK.withSeed(2), 50).events());
    }

    @Test
    void aSoakHasEveryKindOfFaultAndEveryKindOfVictim() {
        List<Fault> faults = RandomFaults.addTo(SOAK, 220).events().stream()
                .map(event -> (Fault) event.effect())
                .toList();
        assertThat(faults).hasSize(220).extracting(Fault::kind).contains(Fault.Kind.values());
        assertThat(faults.stream().map(fault -> fault.target().kind()).distinct())
                .hasSize(Target.Kind.values().length - List.of("link", "disk").size());
    }

    @Test
    void moreFaultsThanFitAreRefused() {
        assertThatThrownBy(() -> RandomFaults.addTo(SOAK, 100_000))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("room for");
    }
}
