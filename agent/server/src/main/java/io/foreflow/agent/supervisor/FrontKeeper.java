package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.proxy.ProxyFront;
import io.foreflow.agent.server.OwnAddresses;
import io.foreflow.agent.server.Problems;
import io.foreflow.common.settings.Address;
import io.netty.channel.unix.FileDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code gateway.proxy.front} as the settings change. An address that they no longer have is served until the
 * supervisor ends, since jobs that are running still name it, unless the agent listens there itself. Safe from any thread.
 */
final class FrontKeeper implements AutoCloseable {
    /** Several restarts, and still far from the minutes that a client waits for a reply. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final HeldSockets sockets;
    private final Problems problems = new Problems();
    private final Set<Address> wanted = new HashSet<>();
    /** By their sockets, since two spellings of an address have one. */
    private final Map<FileDescriptor, Front> fronts = new HashMap<>();

    private GatewayConfig.@Nullable Proxy latest;

    private record Front(Address address, ProxyFront proxy) {}

    FrontKeeper(HeldSockets sockets) {
        this.sockets = sockets;
    }

    synchronized void follow(GatewayConfig config) {
        // First, or a front might pass a fetch to itself.
        fronts.values().forEach(front -> front.proxy.setAccepting(!OwnAddresses.listensAt(config, front.address)));
        config.proxy().ifPresent(proxy -> {
            latest = proxy;
            fronts.values().forEach(front -> front.proxy.follow(proxy));
            proxy.front().ifPresent(address -> want(config, address));
        });
    }

    @Override
    public synchronized void close() {
        fronts.values().forEach(front -> front.proxy.close());
    }

    private void want(GatewayConfig config, Address address) {
        String loss = "This host's reducers have no proxy at " + address;
        if (wanted.add(address)) {
            problems.keepTrying(loss, () -> open(config, address));
        } else if (fronts.values().stream().noneMatch(front -> front.address.equals(address))) {
            // Its socket may have been inherited since the last try, and would be closed as unused before the next.
            problems.tolerate(loss, () -> open(config, address));
        }
    }

    private synchronized Address open(GatewayConfig config, Address address) {
        FileDescriptor socket = sockets.openOwn(address);
        if (!fronts.containsKey(socket)) {
            ProxyFront front = new ProxyFront(config, socket, PATIENCE);
            Optional.ofNullable(latest).ifPresent(front::follow);
            fronts.put(socket, new Front(address, front));
        }
        return address;
    }
}
