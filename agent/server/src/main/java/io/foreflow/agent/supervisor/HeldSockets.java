package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.settings.Address;
import io.netty.channel.unix.FileDescriptor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The listening sockets that outlive each worker. While no worker accepts from one, the kernel queues its clients, so
 * a restart delays a new connection and never refuses it. Safe from any thread.
 */
final class HeldSockets implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HeldSockets.class);

    private final Map<Address, FileDescriptor> sockets = new HashMap<>();
    private final Set<Address> inUse = new HashSet<>();

    synchronized FileDescriptor open(Address address) {
        if (!sockets.containsKey(address)) {
            // The same port at another address, such as the wildcard, would be in the way.
            closeUnused(other -> other.port() == address.port());
            sockets.put(address, ListeningSockets.bind(address));
        }
        inUse.add(address);
        return Objects.requireNonNull(sockets.get(address));
    }

    /** Binds what it can before any worker asks, since a worker takes seconds to start on a busy host. */
    synchronized void reserve(Stream<Address> addresses) {
        addresses.forEach(address -> {
            try {
                open(address);
            } catch (ListenException e) {
                LOG.debug("The worker will find the same, and say so: {}", e.getMessage());
            }
        });
        inUse.clear();
    }

    synchronized void workerEnded() {
        inUse.clear();
    }

    /** Gives up the addresses that are no longer in the settings. */
    synchronized void workerServes() {
        closeUnused(address -> true);
    }

    @Override
    public synchronized void close() {
        inUse.clear();
        closeUnused(address -> true);
    }

    private void closeUnused(Predicate<Address> chosen) {
        sockets.keySet().stream()
                .filter(address -> !inUse.contains(address) && chosen.test(address))
                .toList()
                .forEach(address -> ListeningSockets.close(Objects.requireNonNull(sockets.remove(address))));
    }
}
