package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.common.BadInputException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.status.StatusServer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;

/** Opens the agent's status port, and reads the parameters of operators' commands. */
final class StatusPort {

    private StatusPort() {}

    /** Never fails: the agent works without the port, and without the token that operators' commands need. */
    static void open(
            StatusServer server, AgentConfig config, FrameworkSettings framework, Network network, Problems problems) {
        AtomicReference<Optional<String>> token = new AtomicReference<>(Optional.empty());
        config.state()
                .filter(directory -> config.tls().isEmpty() && config.status().isPresent())
                .map(StateDirectory::new)
                .ifPresent(state -> problems.keepTrying(
                        "Operators' commands are refused", () -> token.getAndSet(Optional.of(state.ensureToken()))));
        server.json("/api/problems", Runnable::run, problems::list)
                .json("/api/controllers", Runnable::run, config::describeControllers)
                .json(
                        "/api/access",
                        Executors.newSingleThreadExecutor(new DefaultThreadFactory("access", true)),
                        () -> DirectoryAccess.survey(config, framework));
        config.status()
                .ifPresent(address -> problems.keepTrying(
                        "There is no status port",
                        () -> LeftPort.listen(
                                address,
                                server.loop(),
                                bootstrap -> server.listen(bootstrap, address, network, token::get))));
    }

    /** A command may say which host it is meant for. */
    static void requireHost(Map<String, String> query, AgentConfig config) {
        String own = Integer.toString(config.host());
        if (!query.getOrDefault("host", own).equals(own)) {
            throw new BadInputException("host " + own + " answers there, so nothing was done");
        }
    }

    static <T> T parameter(Map<String, String> query, String name, Class<T> type) {
        try {
            return type.cast(Scalars.parse(type, query.getOrDefault(name, "")));
        } catch (IllegalArgumentException e) {
            throw new BadInputException(name + ": " + e.getMessage(), e);
        }
    }
}
