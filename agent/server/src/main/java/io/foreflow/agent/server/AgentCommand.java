package io.foreflow.agent.server;

import io.foreflow.common.Spool;
import io.foreflow.common.settings.SettingsFile;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foreflow agent}. */
@Command(name = "agent", description = "Run one host's agent.")
public final class AgentCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The agent's settings.")
    private Path file;

    @Override
    public Integer call() {
        Spool.installForLog();
        ProgramFiles.keepCached(() -> System.getProperty("java.class.path"));
        Agent agent = new Agent(SettingsFile.read(file, AgentConfig.class).value());
        agent.start();
        agent.stopped().join();
        return 0;
    }
}
