package io.foreflow.common.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodePointsTest {
    /** The band of Linux's default queue for each value of a DSCP's last three bits, from the table in tc-prio(8). */
    private static final int[] BANDS = {1, 1, 2, 2, 0, 0, 1, 1};

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 8, 10, 16, 17, 20})
    void marksDifferAndAllWaitInTheBandOfUnmarkedPackets(int spines) {
        Topology topology = SettingsFile.parse("""
                {spines: %d, uplink: 1Gbit/s, marks: paths-and-classes, hosts: [{name: a, address: 192.0.2.1, rack: 0}]}
                """.formatted(spines), Topology.class);
        CodePoints codes = CodePoints.of(topology).orElseThrow();

        List<Integer> marks = IntStream.range(0, spines * codes.classes())
                .mapToObj(pair -> codes.of(pair % spines, pair / spines))
                .toList();

        assertThat(marks)
                .hasSizeGreaterThanOrEqualTo(spines)
                .doesNotHaveDuplicates()
                .allMatch(dscp -> dscp > 0 && dscp < 64 && BANDS[dscp % 8] == BANDS[CodePoints.UNMARKED]);
    }
}
