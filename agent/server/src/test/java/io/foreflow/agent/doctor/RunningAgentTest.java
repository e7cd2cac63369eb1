package io.foreflow.agent.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunningAgentTest {
    @ParameterizedTest
    @CsvSource({"127.0.0.1:2, 0", "127.0.0.1:1, 1"})
    void failsForOtherControllersThanTheFileNames(String inForce, int failures, @TempDir Path directory)
            throws IOException {
        Map<String, Object> leased = Map.of("session", Map.of("leased", true));
        try (HostFiles host = new HostFiles(directory);
                StatusServer agent = new StatusServer()) {
            AgentConfig config = SettingsFile.read(host.agentConfig("controllers: [2]"), AgentConfig.class)
                    .value();
            agent.json("/api/status", Runnable::run, () -> Map.of("mode", "active", "host", 0, "control", leased))
                    .json("/api/controllers", Runnable::run, () -> List.of(inForce))
                    .listen(config.status(), Network.PLAIN, Optional.empty());
            Findings findings = new Findings();

            new RunningAgent(config, findings).check();

            assertThat(findings.all())
                    .filteredOn(finding -> finding.level() == Findings.Level.FAIL)
                    .hasSize(failures)
                    .allMatch(finding -> finding.text().contains("other controllers"));
        }
    }

    @ParameterizedTest
    @CsvSource({"disk, 0", "retired, 1"})
    void warnsOfOtherDisksThanTheFilesName(String inForce, int warnings, @TempDir Path directory) throws IOException {
        try (HostFiles host = new HostFiles(directory)) {
            AgentConfig config =
                    SettingsFile.read(host.agentConfig(""), AgentConfig.class).value();
            Findings findings = new Findings();
            try (StatusServer agent = new StatusServer()
                    .json("/api/status", Runnable::run, () -> Map.of("mode", "active", "host", 0))
                    .json(
                            "/api/disks",
                            Runnable::run,
                            () -> List.of(directory.resolve(inForce).toString()))
                    .listen(config.status(), Network.PLAIN, Optional.empty())) {
                assertThat(new RunningAgent(config, findings).check()).isTrue();
            }
            assertThat(findings.all())
                    .filteredOn(finding -> finding.text().contains("other disks"))
                    .hasSize(warnings);
            // Nor is it a fault to lack the page of problems, as an agent of 32c34be does.
            assertThat(findings.all()).noneMatch(finding -> finding.level() == Findings.Level.FAIL);
        }
    }
}
