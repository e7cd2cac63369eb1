package io.foreflow.agent.server;

import static io.foreflow.agent.server.AgentProcess.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An agent that can do nothing for its host must not look well. */
class AgentHealthTest {
    private final Path directory;

    @AutoClose
    private final AgentProcess host;

    AgentHealthTest(@TempDir Path directory) throws IOException {
        this.directory = directory;
        host = new AgentProcess(directory);
    }

    @Test
    void failsWhileTheHooksDirectoryCannotBeMadeAgain() throws Exception {
        host.start("");
        assertThat(host.get("/health")).startsWith("ok");
        Path hook = directory.resolve("hook");

        // The agent may make it again between the two steps.
        SOON.untilAsserted(() -> {
            Files.move(hook, directory.resolve(UUID.randomUUID().toString()));
            Files.createFile(hook);
        });
        SOON.untilAsserted(
                () -> assertThat(host.get("/health")).contains("no hook can reach the agent", hook.toString()));

        Files.delete(hook);
        SOON.untilAsserted(() -> assertThat(host.get("/health")).startsWith("ok"));
    }
}
