package io.foreflow.agent.proxy;

import io.foreflow.common.settings.Address;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.channel.EventLoop;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Carries a gateway's connections to other hosts through leaf and spine processes, in place of ordinary sockets. Only
 * a gateway with a {@code leaf} has one, as in the lab. The gateway's event loop owns it.
 */
public interface Fabric extends MeterBinder {
    /** Takes connections from other hosts, or refuses them by aborting. */
    interface Acceptor {
        void accepted(Duplex client, int clientHost, int port);
    }

    /** What a gateway brings to a fabric. {@code leased} says whether bytes may leave steered at a given time. */
    record Attachment(
            GatewayConfig config,
            Address leaf,
            int host,
            int rack,
            EventLoop loop,
            BytesInTransit transit,
            LongPredicate leased,
            Acceptor acceptor) {}

    interface Factory {
        Fabric attach(Attachment gateway);
    }

    /** A run of steered chunks, and when its first and last left. */
    record Steered(long chunks, long firstNanos, long lastNanos) {}

    void start();

    /** Safe from any thread. */
    boolean isUp();

    /** Connects to a service on another host. A refusal, or no answer, closes the connection. */
    Duplex open(int host, int port);

    int connections();

    /** Puts every connection back on default routing. */
    void unsteer();

    /** The steered chunks that have left since the last call. */
    Optional<Steered> takeSteered();

    void close();
}
