package io.foreflow.agent.supervisor;

import io.foreflow.agent.AgentConfig;
import io.foreflow.core.history.History;
import io.foreflow.core.settings.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foreflow supervisor}. */
@Command(
        name = "supervisor",
        description = {
            "Run one host's agent, and replace it if it dies or hangs.",
            "The agent's JVM gets the same options as this one."
        })
public final class SupervisorCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The agent's settings.")
    private Path file;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AgentConfig config = SettingsFile.read(file, AgentConfig.class).value();
        return new Supervisor(file, History.open(config.history(), "supervisor" + config.host())).run();
    }
}
