package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostClaimTest {
    @Test
    void aSecondAgentForOneHostIsRefused(@TempDir Path directory) throws IOException {
        try (HostFiles host = new HostFiles(directory)) {
            AgentConfig settings = SettingsFile.read(
                            host.agentConfig("controllers: [" + host.port + "]"), AgentConfig.class)
                    .value();
            HostClaim.take(settings);

            assertThatThrownBy(() -> HostClaim.take(settings)).hasMessageContaining("already host 0");
        }
    }
}
