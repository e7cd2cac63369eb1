package io.foreflow.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Which histories {@code check} finds, and which it misses. */
class CheckCommandTest {
    private static final String RUNS =
            "{'policy':'stock','epochs_accepted':0},{'policy':'foreflow','epochs_accepted':0}";

    @TempDir
    Path directory;

    @Test
    void everyPolicyOfTheReportNeedsItsHistory() throws IOException {
        write("out/report.json", "{'runs':[" + RUNS + "]}");
        record("out/stock");
        assertThat(check("out")).isEqualTo(1);
        assertThat(check(".")).isEqualTo(1);
        assertThat(check("out/stock")).isZero();

        record("out/foreflow");
        assertThat(check("out")).isZero();
    }

    @Test
    void everyRoundOfTheReportNeedsItsHistory() throws IOException {
        write("report.json", "{'runs':[" + RUNS + "],'all_runs':[" + RUNS + "," + RUNS + "]}");
        record("round1/stock");
        record("round1/foreflow");
        record("round2/foreflow");
        assertThat(check(".")).isEqualTo(1);

        record("round2/stock");
        assertThat(check(".")).isZero();
    }

    @Test
    void aSimulationsReportNeedsNone() throws IOException {
        write("report.json", "{'runs':[{'policy':'stock'}]}");
        record("faults/foreflow");

        assertThat(check(".")).isZero();
    }

    @Test
    void linksAreFollowed() throws IOException {
        write("out/report.json", "{'runs':[" + RUNS + "]}");
        record("out/stock");
        record("elsewhere");
        Files.createSymbolicLink(directory.resolve("out/foreflow"), directory.resolve("elsewhere"));
        Files.createSymbolicLink(directory.resolve("out/loop"), directory.resolve("out"));
        Files.createSymbolicLink(directory.resolve("latest"), directory.resolve("out"));
        assertThat(check("latest")).isZero();

        write("elsewhere/history/lab.jsonl", "");
        assertThat(check("latest")).isEqualTo(1);
    }

    private int check(String name) {
        return new CommandLine(new CheckCommand())
                .execute(directory.resolve(name).toString());
    }

    private void record(String run) throws IOException {
        write(run + "/history/lab.jsonl", """
                {'at_us':0,'node':'lab','event':'job_started','job':'j','shuffle':7}
                {'at_us':9,'node':'lab','event':'job_finished','job':'j','shuffle':7,'maps':0,'reducers':0}
                """);
    }

    private void write(String name, String text) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        Files.writeString(file, text.replace('\'', '"'));
    }
}
