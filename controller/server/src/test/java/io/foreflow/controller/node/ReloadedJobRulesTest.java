package io.foreflow.controller.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.jobs.JobRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadedJobRulesTest {
    @Test
    void followsTheFileAndOutlivesAMistakeInIt(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("controller.yaml");
        ReloadedJobRules rules = new ReloadedJobRules(file, List.of());

        write(file, "{match: app-7, priority: -2}", 1);
        assertThat(rules.get()).as("asking reads no file").isEmpty();
        rules.look();
        assertThat(rules.get()).extracting(JobRule::priority).containsExactly(-2);

        write(file, "{match: app-7, priority: high}", 2);
        rules.look();
        assertThat(rules.get()).extracting(JobRule::priority).containsExactly(-2);

        write(file, "{match: app-7, priority: 3, deadline: 20m}", 3);
        rules.look();
        assertThat(rules.get()).extracting(JobRule::priority).containsExactly(3);
    }

    private static void write(Path file, String rule, int second) throws IOException {
        Files.writeString(file, """
                listen: 127.0.0.1:7000
                replica: {id: 0, peers: ["127.0.0.1:7001"], directory: data}
                topology: topology.yaml
                planner: {jobs: [RULE]}
                """.replace("RULE", rule));
        Files.setLastModifiedTime(file, FileTime.fromMillis(1000L * second));
    }
}
