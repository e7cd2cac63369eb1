package io.foreflow.agent.proxy;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clients' addresses that each port's {@link LoginBarrier} is for. The next process finds them in the vault, each as a box with
 * a socket that is only bound to that address, and so does nothing by itself. The gateway's loop owns it.
 */
final class BarredAddresses {
    /** A box's label is this less its port. No port has such a number, so a release that does not know it empties the box. */
    private static final int LABEL_MAX = -2;

    private static final Logger LOG = LoggerFactory.getLogger(BarredAddresses.class);

    private final Boxes pool;
    private final Map<Integer, Map<InetAddress, Optional<Vault>>> boxesByPort = new HashMap<>();

    BarredAddresses(Boxes pool) {
        this.pool = pool;
    }

    static boolean is(Vault.Deposit deposit) {
        return deposit.label() <= LABEL_MAX;
    }

    /** Takes over a box that an earlier process has filled, and closes the copy of its socket. */
    void inherit(Vault box, Vault.Deposit deposit) {
        InetSocketAddress bound = new Socket(deposit.descriptors().get(0).intValue()).localAddress();
        deposit.descriptors().forEach(ListeningSockets::close);
        if (bound == null
                || boxesAt(LABEL_MAX - deposit.label()).putIfAbsent(bound.getAddress(), Optional.of(box)) != null) {
            pool.empty(box);
        }
    }

    Set<InetAddress> at(int port) {
        return boxesAt(port).keySet();
    }

    void add(int port, InetAddress client) {
        if (at(port).size() < DeafSocket.SOURCES_MAX) {
            boxesAt(port).computeIfAbsent(client, address -> store(port, address));
        }
    }

    void clear(int port) {
        boxesAt(port).values().forEach(box -> box.ifPresent(pool::empty));
        boxesByPort.remove(port);
    }

    /** They stay in the vault for the next process. */
    void close() {
        boxesByPort.values().stream()
                .flatMap(boxes -> boxes.values().stream())
                .flatMap(Optional::stream)
                .forEach(box -> ListeningSockets.close(box.descriptor()));
        boxesByPort.clear();
    }

    private Map<InetAddress, Optional<Vault>> boxesAt(int port) {
        return boxesByPort.computeIfAbsent(port, key -> new HashMap<>());
    }

    private Optional<Vault> store(int port, InetAddress client) {
        try {
            Socket bound = Socket.newSocketStream();
            try {
                bound.setIntOpt(SpareSources.CHOOSE_PORT_LATE.level(), SpareSources.CHOOSE_PORT_LATE.optname(), 1);
                bound.bind(new InetSocketAddress(client, 0));
                return Optional.of(pool.fill(LABEL_MAX - port, List.of(bound)));
            } finally {
                bound.close();
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("After a restart, one more login from {} may fail: {}", client, e.toString());
            return Optional.empty();
        }
    }
}
