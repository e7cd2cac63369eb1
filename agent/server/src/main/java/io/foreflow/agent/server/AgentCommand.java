package io.foreflow.agent.server;

import io.foreflow.agent.process.Watchdog;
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
    public Integer call() throws InterruptedException {
        Spool.installForLog();
        ProgramFiles.keepCached();
        AgentConfig config =
                SettingsFile.read(file.toAbsolutePath(), AgentConfig.class).value();
        Cluster cluster = Cluster.enter(config);
        Agent agent = new Agent(cluster);
        HostClaim.take(cluster.config());
        agent.start();
        Watchdog.feed(agent.loop(), System.getenv());
        Runtime.getRuntime().addShutdownHook(new Thread(agent::stop));
        agent.stopped().join();
        return 0;
    }
}
