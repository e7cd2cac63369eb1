package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.proxy.ProxyFront;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.ProgramFiles;
import io.foreflow.common.Spool;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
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
    /** Several restarts, and still far from the minutes that a client waits for a reply. */
    private static final Duration FRONT_PATIENCE = Duration.ofSeconds(15);

    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The agent's settings.")
    private Path file;

    @Override
    public Integer call() throws IOException, InterruptedException {
        AgentConfig config = SettingsFile.read(file, AgentConfig.class).value();
        Spool.installForLog();
        ProgramFiles.keepCached(Supervisor::classPath);
        Optional<ProxyFront> front = config.gateway().proxy().flatMap(proxy -> proxy.front()
                .map(address -> new ProxyFront(config.gateway(), ListeningSockets.bind(address), FRONT_PATIENCE)));
        try {
            return new Supervisor(file, HistoryFiles.openWithoutWaiting(config.history(), "supervisor" + config.host()))
                    .run();
        } finally {
            front.ifPresent(ProxyFront::close);
        }
    }
}
