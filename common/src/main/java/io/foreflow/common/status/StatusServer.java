package io.foreflow.common.status;

import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A node's HTTP port: metrics, health, state and operators' actions. It has a thread of its own, and each route runs on
 * the executor that owns the state it reads, so that a hung node answers 503.
 */
public final class StatusServer implements AutoCloseable {
    private static final int IDLE_SECONDS = 60;

    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final EventLoopGroup loop = Network.eventLoops("status", 1);

    /** Gauges are read on the server's thread, so give them values that are safe to read there. */
    public MeterRegistry metrics() {
        return metrics;
    }

    /** Answers {@code /health}. */
    public StatusServer health(Executor owner, BooleanSupplier healthy) {
        return healthUnless(owner, () -> healthy.getAsBoolean() ? "" : "not ready");
    }

    /** Answers {@code /health} with the problem, unless that is empty. */
    public StatusServer healthUnless(Executor owner, Supplier<String> problem) {
        return get("/health", owner, query -> {
            String found = problem.get();
            return found.isEmpty() ? Reply.text(Reply.OK, "ok") : Reply.text(503, found);
        });
    }

    /** The state must not change after it is returned, because it is written out on another thread. */
    public StatusServer json(String path, Executor owner, Supplier<Object> state) {
        return add(path, new Route(false, false, query -> CompletableFuture.supplyAsync(state, owner)
                .thenApplyAsync(Reply::json, loop)));
    }

    public StatusServer get(String path, Executor owner, Function<Map<String, String>, Reply> handler) {
        return add(path, new Route(false, false, on(owner, handler)));
    }

    /** A {@link #get} that answers when it is done, however long that takes. */
    public StatusServer slowGet(String path, Executor owner, Function<Map<String, String>, Reply> handler) {
        return add(path, new Route(false, true, on(owner, handler)));
    }

    /** A POST that changes state. It takes an operator's certificate or, without TLS, the node's admin token. */
    public StatusServer action(String path, Executor owner, Function<Map<String, String>, Reply> handler) {
        return add(path, new Route(true, false, on(owner, handler)));
    }

    /** An {@link #action} that answers when it is done, however long that takes. The handler must not block. */
    public StatusServer slowAction(String path, Function<Map<String, String>, CompletableFuture<Reply>> handler) {
        return add(path, new Route(true, true, query -> CompletableFuture.completedFuture(query)
                .thenCompose(handler)));
    }

    /** A {@link #slowAction} that takes a body. */
    public StatusServer upload(String path, int bodyMaxBytes, Function<Upload, CompletableFuture<Reply>> handler) {
        return add(path, new Route(true, true, bodyMaxBytes, (query, body) -> handler.apply(body)));
    }

    /** Starts serving if there is an address, and blocks until it is bound. */
    public StatusServer listen(Optional<Address> address, Network network, Optional<Path> adminToken) {
        address.ifPresent(present -> {
            Optional<String> token = adminToken.map(AdminToken::readOrCreate);
            listen(present, network, () -> token);
        });
        return this;
    }

    /**
     * Returns the port that it has bound. The token is the secret itself, if that is known yet. It is asked for at each action,
     * so it must not block.
     */
    public int listen(Address address, Network network, Supplier<Optional<String>> adminToken) {
        return ((InetSocketAddress) listen(Network.server(loop), address, network, adminToken)
                        .localAddress())
                .getPort();
    }

    /** The same, for a server with options of its own. */
    public Channel listen(
            ServerBootstrap server, Address address, Network network, Supplier<Optional<String>> adminToken) {
        return network.listen(server, address, prepare(network, adminToken));
    }

    /** The server's thread. */
    public EventLoopGroup loop() {
        return loop;
    }

    @Override
    public void close() {
        Network.stop(loop);
    }

    private Consumer<Channel> prepare(Network network, Supplier<Optional<String>> adminToken) {
        new JvmMemoryMetrics().bindTo(metrics);
        if (network.certificateExpiry() > 0) {
            Gauge.builder("foreflow.certificate.expiry.timestamp.seconds", network::certificateExpiry)
                    .description("When this node's certificate, or the authority that signed it, expires")
                    .register(metrics);
        }
        get("/metrics", Runnable::run, query -> new Reply(Reply.OK, "text/plain; version=0.0.4", metrics.scrape()));
        return channel -> {
            StatusHandler handler = new StatusHandler(routes, adminToken);
            channel.pipeline()
                    .addLast(
                            new ReadTimeoutHandler(IDLE_SECONDS),
                            new HttpServerCodec(),
                            handler.bodyLimit(),
                            handler,
                            CloseOnError.INSTANCE);
        };
    }

    private StatusServer add(String path, Route route) {
        routes.put(path, route);
        return this;
    }

    private static Function<Map<String, String>, CompletableFuture<Reply>> on(
            Executor owner, Function<Map<String, String>, Reply> handler) {
        return query -> CompletableFuture.supplyAsync(() -> handler.apply(query), owner);
    }
}
