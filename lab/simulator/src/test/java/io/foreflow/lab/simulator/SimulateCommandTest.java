package io.foreflow.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SimulateCommandTest {
    @TempDir
    Path directory;

    private int simulate(int tasks, String... options) throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("night.yaml"), """
                cluster: {racks: 2, hosts_per_rack: 2}
                jobs: [{name: a, maps: %d, reducers: %<d, shuffle: 1GB}]
                """.formatted(tasks));
        SimulateCommand command = new SimulateCommand();
        new CommandLine(command)
                .registerConverter(Duration.class, Durations::parse)
                .parseArgs(Stream.concat(Stream.of(file.toString()), Stream.of(options))
                        .toArray(String[]::new));
        return command.call();
    }

    @Test
    void writesAReportAndATimelineForEachPolicy() throws IOException, InterruptedException {
        int status = simulate(4, "--policy=varys,foreflow", "--out=" + directory, "--timeline=" + directory);

        assertThat(status).isZero();
        assertThat(directory.resolve("report.json")).content().containsSubsequence("varys", "foreflow");
        assertThat(directory.resolve("varys.csv")).isNotEmptyFile();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            4      | --policy=fastest       | --policy
            4      | --planner=magic=true   | unknown key 'magic'
            4      | --scheduler=memory=lot | --scheduler
            4      | --zones=3              | --zones
            4      | --tolerance=0ms        | --tolerance
            200000 | --seed=1               | too large
            """)
    void badInputNamesItsCause(int tasks, String option, String cause) {
        assertThatThrownBy(() -> simulate(tasks, option))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }
}
