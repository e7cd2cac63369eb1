package io.foreflow.controller.warmup;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.server.ControllerServer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/** A throwaway controller to warm up against: alone, on loopback, and storing nothing. */
public final class WarmUpController implements AutoCloseable {
    private final ExecutorService applying = Executors.newSingleThreadExecutor();
    private final AtomicLong term = new AtomicLong(1);
    private final ControllerServer server;
    private final Address address;

    public WarmUpController(Topology topology, PlannerSettings settings, Network network) {
        // The same classes as in earnest, or the compiler would specialise the code for the wrong ones.
        server = new ControllerServer(
                topology,
                () -> new ClusterPlanner(settings, topology),
                Long.MAX_VALUE,
                History.NONE,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        InetSocketAddress bound =
                (InetSocketAddress) server.listen(network, Address.loopback(0)).localAddress();
        address = Address.loopback(bound.getPort());
        server.start(
                new MemoryLog(server.controller(), applying),
                cause -> LoggerFactory.getLogger(WarmUpController.class).warn("The warm-up failed", cause));
        server.controller().startLeading(term.get());
    }

    /** For a process that plays many receivers, whose meters would all have the same names. */
    public static MeterRegistry noMeters() {
        MeterRegistry registry = new SimpleMeterRegistry();
        registry.config().meterFilter(MeterFilter.deny());
        return registry;
    }

    public Address address() {
        return address;
    }

    /** Starts another term, with the same ledger. */
    public void failOver() {
        applying.execute(() -> server.controller().startLeading(term.incrementAndGet()));
    }

    @Override
    public void close() {
        server.close();
        applying.shutdown();
    }
}
