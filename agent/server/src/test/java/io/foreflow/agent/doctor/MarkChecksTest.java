package io.foreflow.agent.doctor;

import static io.foreflow.common.model.CodePoints.pairOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.doctor.MarkChecks.Probe;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarkChecksTest {
    private static final int NO_RULE = -1;

    @Test
    void onlyALeafThatSendsEachMarkToASpineOfItsOwnPasses() throws IOException {
        assertThat(levels("paths-and-classes", leaf(dscp -> pairOf(dscp) % 4))).containsExactly(Level.OK);
        assertThat(levels("paths", leaf(dscp -> pairOf(dscp)))).containsExactly(Level.OK);

        assertThat(levels("paths", leaf(dscp -> 0))).containsExactly(Level.WARN);
        assertThat(levels("paths", (flow, dscp) -> Optional.empty())).containsExactly(Level.WARN);
        assertThat(levels("paths-and-classes", leaf(dscp -> (pairOf(dscp) + pairOf(dscp) / 4) % 4)))
                .containsExactly(Level.WARN);
        assertThat(levels("paths-and-classes", leaf(dscp -> (pairOf(dscp) + pairOf(dscp) / 8) % 4)))
                .containsExactly(Level.WARN);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 9, 15})
    void aMarkWithNoRuleFailsWhereverItsProbesAreHashed(int lacking) throws IOException {
        assertThat(levels("paths", leaf(dscp -> dscp == lacking ? NO_RULE : pairOf(dscp))))
                .containsExactly(Level.WARN);
        assertThat(levels("paths", (flow, dscp) -> Optional.of("spine" + pairOf(dscp == 0 ? lacking : dscp))))
                .containsExactly(Level.WARN);
    }

    @Test
    void theMarksOfEveryClassNeedTheirRules() throws IOException {
        for (int lacking : IntStream.range(0, 16)
                .map(pair -> new CodePoints(4, 4).of(pair % 4, pair / 4))
                .toArray()) {
            assertThat(levels("paths-and-classes", leaf(dscp -> dscp == lacking ? NO_RULE : pairOf(dscp) % 4)))
                    .as("without a rule for DSCP %d", lacking)
                    .containsExactly(Level.WARN);
        }
    }

    /** The first are all the marks of spine 1, and the second is one of them. */
    @ParameterizedTest
    @CsvSource({"1, 4", "9, 16"})
    void marksThatGetNoAnswerFailAndTheirSpineIsAskedNoMore(int first, int step) throws IOException {
        Probe sound = leaf(dscp -> pairOf(dscp) % 4);
        List<Integer> unanswered = new ArrayList<>();

        assertThat(levels("paths-and-classes", (flow, dscp) -> {
                    if (pairOf(dscp) % step != first) {
                        return sound.secondHop(flow, dscp);
                    }
                    unanswered.add(pairOf(dscp));
                    return Optional.empty();
                }))
                .containsExactly(Level.WARN);
        assertThat(unanswered).containsExactly(first, first);
    }

    @Test
    void nothingIsSentUnlessTheTopologyAsksForMarks() throws IOException {
        assertThat(levels("none", (flow, dscp) -> {
                    throw new AssertionError("a probe was sent");
                }))
                .isEmpty();
    }

    /** It has no route to the host that has retired. */
    private static Probe leaf(IntUnaryOperator rules) {
        return (flow, dscp) -> {
            int spine = dscp == 0 ? NO_RULE : rules.applyAsInt(dscp);
            assertThat(flow.to()).isEqualTo("192.0.2.2");
            return Optional.of("spine" + (spine == NO_RULE ? flow.port() / 3 % 4 : spine));
        };
    }

    private static List<Level> levels(String marks, Probe leaf) throws IOException {
        Topology topology = SettingsFile.parse("""
                {spines: 4, uplink: 1Gbit/s, marks: %s, hosts: [{name: a, address: 192.0.2.1, rack: 0},
                 {name: gone, address: 192.0.2.9, rack: 2, retired: true}, {name: b, address: 192.0.2.2, rack: 1}]}
                """.formatted(marks), Topology.class);
        Findings findings = new Findings();
        new MarkChecks(topology, 0, findings).run(leaf);
        return findings.all().stream().map(Findings.Finding::level).toList();
    }
}
