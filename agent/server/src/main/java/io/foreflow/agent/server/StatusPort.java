package io.foreflow.agent.server;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.common.BadInputException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an agent and the forwarder that stands in for it both offer on their status port. */
final class StatusPort {
    private static final Logger LOG = LoggerFactory.getLogger(StatusPort.class);

    private StatusPort() {}

    /** A server that can take its socket from a supervisor. */
    static StatusServer newServer() {
        return new StatusServer(Network.nativeLoop("status"));
    }

    /**
     * Never fails: traffic flows without the port, and without the token that operators' commands need. The socket is lent
     * like the others, since a predecessor on a hung disk cannot give its port up.
     *
     * @param network asked at each try, since it throws while the certificates cannot be read
     */
    static void open(
            StatusServer server,
            AgentConfig config,
            Supplier<Network> network,
            ListeningSockets ports,
            HostService service,
            Problems problems) {
        AtomicReference<Optional<String>> token = new AtomicReference<>(Optional.empty());
        config.state()
                .filter(directory -> config.tls().isEmpty() && config.status().isPresent())
                .map(StateDirectory::new)
                .ifPresent(state -> problems.keepTrying(
                        "Operators' commands are refused", () -> token.getAndSet(Optional.of(state.ensureToken()))));
        server.json("/api/problems", Runnable::run, problems::list)
                .json("/api/addresses", Runnable::run, config::describeAddresses)
                .json("/api/controllers", Runnable::run, config::describeControllers)
                .json("/api/ports", Runnable::run, () -> Map.of("held", ports.areHeldElsewhere()))
                .json("/api/cut", service.loop(), service.drain()::cut)
                .slowAction("/api/drain", query -> {
                    requireHost(query, config);
                    service.drain().refusal().ifPresent(reason -> {
                        throw new BadInputException("nothing would replace this agent, so it stays: " + reason);
                    });
                    Duration limit = parameter(query, "limit", Duration.class);
                    LOG.info("An operator has asked for a drain, within {}", Scalars.format(limit));
                    CompletableFuture<Drain.Outcome> outcome = service.drain().begin(limit.toNanos());
                    return query.containsKey("wait")
                            ? outcome.thenApply(Reply::json)
                            : CompletableFuture.completedFuture(Reply.text(Reply.OK, "draining"));
                });
        // A drain's outcome is the last thing that the process says.
        Runtime.getRuntime().addShutdownHook(new Thread(server::flush));
        config.status()
                .ifPresent(address -> problems.keepTrying("There is no status port", () -> {
                    requireApart(address, config.gateway());
                    return server.listen(address, ports::open, network.get(), token::get);
                }));
    }

    /** A supervisor would lend one socket for both uses, and a server that starts later would find its port taken. It blocks. */
    static void requireApart(Address status, GatewayConfig gateway) {
        Stream.of(
                        gateway.addresses(),
                        gateway.proxy().flatMap(GatewayConfig.Proxy::front).stream(),
                        gateway.services().stream().map(GatewayConfig.Service::server))
                .flatMap(addresses -> addresses)
                .filter(other -> OwnAddresses.clash(status, other))
                .findFirst()
                .ifPresent(other -> {
                    throw new BadInputException("cannot listen on " + status + ", since 'gateway' names " + other
                            + "; give 'status' a port of its own");
                });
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
