package io.foreflow.agent.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class MarkChecksTest {
    @Test
    void onlyALeafThatSendsEachMarkToASpineOfItsOwnPasses() {
        assertThat(levels("paths-and-classes", dscp -> Optional.of("spine" + dscp / 2 % 4)))
                .containsExactly(Level.OK);
        assertThat(levels("paths", dscp -> Optional.of("spine" + dscp / 2))).containsExactly(Level.OK);

        assertThat(levels("paths", dscp -> Optional.of("spine0"))).containsExactly(Level.WARN);
        assertThat(levels("paths", dscp -> Optional.empty())).containsExactly(Level.WARN);
        assertThat(levels("paths-and-classes", dscp -> Optional.of("spine" + (dscp / 2 + dscp / 8) % 4)))
                .containsExactly(Level.WARN);
    }

    @Test
    void nothingIsSentUnlessTheTopologyAsksForMarks() {
        assertThat(levels("none", dscp -> {
                    throw new AssertionError("a probe was sent");
                }))
                .isEmpty();
    }

    private static List<Level> levels(String marks, IntFunction<Optional<String>> leaf) {
        Topology topology = SettingsFile.parse("""
                {spines: 4, uplink: 1Gbit/s, marks: %s,
                 hosts: [{name: a, address: 192.0.2.1, rack: 0}, {name: b, address: 192.0.2.2, rack: 1}]}
                """.formatted(marks), Topology.class);
        Findings findings = new Findings();
        new MarkChecks(topology, 0, (from, to, dscp) -> leaf.apply(dscp), findings).run();
        return findings.all().stream().map(Findings.Finding::level).toList();
    }
}
