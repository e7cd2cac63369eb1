package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.proxy.Vault;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
    private static final String ANY = "any";
    private static final Logger LOG = LoggerFactory.getLogger(HeldSockets.class);

    /** An address as the kernel has it, whichever way the settings spell it. */
    private record Bound(String host, int port) {
        static Bound of(InetSocketAddress address) {
            return new Bound(
                    address.getAddress().isAnyLocalAddress()
                            ? ANY
                            : address.getAddress().getHostAddress(),
                    address.getPort());
        }

        /** Whether one of the two is the wildcard of the other's port, so that only one can be bound. */
        boolean excludes(Bound other) {
            return port == other.port && host.equals(ANY) != other.host.equals(ANY);
        }

        /** systemd allows no colon. */
        String name() {
            return host.replace(':', '.') + "-" + port;
        }
    }

    private final boolean storedInSystemd;
    private final Map<Bound, FileDescriptor> sockets = new HashMap<>();
    private final Set<Bound> inUse = new HashSet<>();
    private final Set<Bound> supervisorsOwn = new HashSet<>();
    private final HeldVault vault;

    /** systemd listens only to the supervisor. */
    HeldSockets(boolean storedInSystemd) {
        this.storedInSystemd = storedInSystemd;
        this.vault = new HeldVault(storedInSystemd);
    }

    /** Takes a socket from another process. */
    synchronized void inherit(FileDescriptor socket) {
        if (Vault.is(socket)) {
            vault.inherit(socket);
            return;
        }
        Bound bound = Bound.of(new Socket(socket.intValue()).localAddress());
        if (sockets.containsKey(bound)) {
            ListeningSockets.close(socket);
        } else {
            hold(bound, socket);
        }
    }

    /** For a worker. */
    synchronized FileDescriptor open(Address address) {
        return open(address, inUse);
    }

    /** For the supervisor itself, and for good. */
    synchronized FileDescriptor openOwn(Address address) {
        return open(address, supervisorsOwn);
    }

    synchronized boolean isOwn(Address address) {
        return boundOf(address).filter(supervisorsOwn::contains).isPresent();
    }

    synchronized List<FileDescriptor> forWorkers() {
        return sockets.keySet().stream()
                .filter(bound -> !supervisorsOwn.contains(bound))
                .map(sockets::get)
                .toList();
    }

    synchronized List<FileDescriptor> own() {
        return Stream.concat(supervisorsOwn.stream().map(sockets::get), vault.descriptors().stream())
                .toList();
    }

    synchronized List<FileDescriptor> lendVault() {
        return vault.lend();
    }

    /** Closes the unused sockets that would keep the address from being bound: its port at the wildcard, or the reverse. */
    synchronized void makeWayFor(Address address) {
        InetSocketAddress resolved = ListenException.resolve(address);
        Bound bound = Bound.of(resolved);
        closeUnused(other -> other.excludes(bound)
                // Otherwise binding will fail, and the port would be closed for nothing.
                && Network.isOwn(resolved.getAddress()));
    }

    /**
     * Binds what it can before any worker asks, since a worker takes seconds to start on a busy host. It gives up no
     * socket for that, since the worker may yet refuse these addresses.
     */
    synchronized void reserve(Stream<Address> addresses) {
        addresses.filter(address -> !hasPort(address.port())).toList().forEach(address -> {
            try {
                open(address);
            } catch (ListenException e) {
                LOG.debug("The worker will find the same, and say so: {}", e.getMessage());
            }
        });
        inUse.clear();
    }

    /** Counts its socket at that address as in use, and binds none. */
    synchronized void keep(Address address) {
        boundOf(address).ifPresent(inUse::add);
    }

    synchronized boolean has(Address address) {
        return boundOf(address).filter(sockets::containsKey).isPresent();
    }

    /** Whether it has a socket that keeps the address from being bound: its port at the wildcard, or the reverse. */
    synchronized boolean excludes(Address address) {
        return boundOf(address)
                .filter(bound -> sockets.keySet().stream().anyMatch(bound::excludes))
                .isPresent();
    }

    /** Whether it has a socket at that port, whatever the address. */
    synchronized boolean hasPort(int port) {
        return sockets.keySet().stream().anyMatch(bound -> bound.port == port);
    }

    /** Closes the unused sockets at that port. */
    synchronized void release(int port) {
        closeUnused(bound -> bound.port == port);
    }

    synchronized void workerEnded() {
        vault.workerEnded();
        inUse.clear();
    }

    /** Gives up the addresses that are no longer in the settings. */
    synchronized void workerServes() {
        vault.workerServes();
        closeUnused(bound -> true);
    }

    @Override
    public synchronized void close() {
        vault.close();
        inUse.clear();
        closeUnused(bound -> true);
    }

    private static Optional<Bound> boundOf(Address address) {
        return Optional.of(address.resolve())
                .filter(resolved -> !resolved.isUnresolved())
                .map(Bound::of);
    }

    private FileDescriptor open(Address address, Set<Bound> user) {
        Bound bound = Bound.of(ListenException.resolve(address));
        if (!sockets.containsKey(bound)) {
            makeWayFor(address);
            hold(bound, ListeningSockets.bind(address));
        }
        user.add(bound);
        return Objects.requireNonNull(sockets.get(bound));
    }

    private void hold(Bound bound, FileDescriptor socket) {
        sockets.put(bound, socket);
        if (storedInSystemd) {
            DescriptorStore.keep(bound.name(), socket);
        }
    }

    private void closeUnused(Predicate<Bound> chosen) {
        for (Bound bound : List.copyOf(sockets.keySet())) {
            if (!inUse.contains(bound) && !supervisorsOwn.contains(bound) && chosen.test(bound)) {
                ListeningSockets.close(Objects.requireNonNull(sockets.remove(bound)));
                if (storedInSystemd) {
                    DescriptorStore.remove(bound.name());
                }
            }
        }
    }
}
