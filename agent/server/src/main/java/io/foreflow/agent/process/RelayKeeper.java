package io.foreflow.agent.process;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.Chores;
import io.foreflow.common.Processes;
import io.foreflow.common.model.Topology;
import io.foreflow.protocol.relay.RackRelay;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link RelayProcess} running for as long as this host's settings call for one. Safe from any thread. */
public final class RelayKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RelayKeeper.class);

    /** The rack's other relay serves meanwhile, so there is no hurry. */
    private static final long CHECK_MILLIS = 2000;

    private final ScheduledExecutorService thread = Chores.thread("relay-keeper");

    // The thread's.
    private List<String> arguments = List.of();
    private @Nullable Process process;

    public RelayKeeper() {
        Chores.repeat(thread, CHECK_MILLIS, CHECK_MILLIS, "Checking the relay", this::startIfDown);
    }

    /** A relay whose addresses are unchanged runs on, so that a new topology costs its rack nothing. */
    public void follow(AgentConfig agent, Topology topology) {
        thread.execute(() -> {
            List<String> wanted = argumentsFor(agent, topology);
            if (!wanted.equals(arguments)) {
                arguments = wanted;
                if (process != null) {
                    Processes.awaitEnd(process.destroyForcibly());
                    process = null;
                }
                startIfDown();
            }
        });
    }

    private static List<String> argumentsFor(AgentConfig agent, Topology topology) {
        return agent
                .relay()
                .listenAddress(topology, agent.host())
                // Without TLS, a relay beyond loopback would open the controllers to anyone.
                .filter(listen -> !agent.controllers().isEmpty() && (agent.tls().isPresent() || listen.isLoopback()))
                .stream()
                .flatMap(listen -> Stream.concat(Stream.of(listen), agent.controllers().stream()))
                .flatMap(address -> Stream.of(address.host(), Integer.toString(address.port())))
                .toList();
    }

    private void startIfDown() {
        if (arguments.isEmpty() || (process != null && process.isAlive())) {
            return;
        }
        if (process != null) {
            LOG.warn("The relay (process {}) ended with status {}", process.pid(), process.exitValue());
        }
        try {
            process = ChildJvm.running(
                            RelayProcess.class, List.of(RackRelay.PROCESS_MARK), arguments.toArray(String[]::new))
                    .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                    .start();
            LOG.info("Started this rack's relay (process {})", process.pid());
        } catch (IOException e) {
            LOG.warn("Cannot start the relay: {}", e.toString());
        }
    }
}
