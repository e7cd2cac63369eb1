package io.foreflow.agent.doctor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.MissingNode;
import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.process.ChildJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileChecksTest {
    private static final String AS_READING_NOBODY =
            "setpriv --reuid=65534 --inh-caps=+dac_read_search --ambient-caps=+dac_read_search";

    public static void main(String[] arguments) {
        Findings findings = new Findings();
        new FileChecks(findings, FileChecks.Kernel.RUNNING, MissingNode.getInstance())
                .checkReadable(Path.of(arguments[0]), "disk", Level.FAIL, "ask");
        findings.all().forEach(finding -> System.out.println(finding.text()));
        FrameworkConf conf = FrameworkConf.read(Path.of(arguments[0], "private"), Optional.empty());
        System.out.println("has a service: " + conf.hasShuffleService());
    }

    @Test
    void aCapabilityToReadCounts(@TempDir Path disk) throws IOException {
        assumeTrue("root".equals(System.getProperty("user.name")), "needs root, to run a process as another user");
        Path closed = Files.createDirectory(disk.resolve("private"));
        Files.setPosixFilePermissions(closed, PosixFilePermissions.fromString("rwx------"));
        Files.writeString(closed.resolve("spark-defaults.conf"), "spark.shuffle.service.enabled true\n");
        List<String> java = ChildJvm.running(FileChecksTest.class, List.of("-XX:TieredStopAtLevel=1"), disk.toString())
                .command();

        Process doctor = new ProcessBuilder(Stream.concat(Stream.of(AS_READING_NOBODY.split(" ")), java.stream())
                        .toList())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(doctor.getInputStream().readAllBytes(), UTF_8))
                .contains("the disk " + disk + " can be read", "has a service: true");
    }
}
