package io.foreflow.agent.proxy;

import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link KeptConnection}s of one gateway. Spark asks its own host's service where its neighbours' files are, and never asks
 * again: a job may be aborted if that call is cut. So connections from this host are kept until they turn out to carry fetches.
 *
 * <p>Each has one of the vault's {@link Boxes}. One process at a time may use a vault, on its gateway's loop.
 */
final class KeptConnections {
    private static final int BOXES_MAX = 1024;
    /** Kept connections take under a quarter of the descriptors that a process may have. */
    private static final int DESCRIPTORS_PER_BOX = 32;

    private static final int RLIMIT_NOFILE = 7;
    private static final int PEEK_BYTES = 64 * 1024;
    private static final Logger LOG = LoggerFactory.getLogger(KeptConnections.class);

    /** The gateway's servers. */
    interface Servers {
        /** Empty if the port is no longer in the settings. */
        Optional<KeptConnection.Owner> at(int port);
    }

    private final Boxes pool;
    private final MarkedCopies marked;
    private final BarredAddresses barred;
    private final Sockets sockets;
    private final Servers servers;
    private final long boxesMax;
    private final ByteBuffer peeked = ByteBuffer.allocateDirect(PEEK_BYTES);
    private final Map<KeptConnection, Vault> boxes = new HashMap<>();
    /** All that the next connection needs but its client, made beforehand so that one call follows its acceptance. */
    private final List<FileDescriptor> spare = new ArrayList<>();

    private long unkept;

    private KeptConnections(Vault vault, Sockets sockets, Servers servers) {
        this.pool = new Boxes(vault);
        this.sockets = sockets;
        this.servers = servers;
        long[] limits = new long[2];
        Syscalls.getrlimit(RLIMIT_NOFILE, limits);
        this.boxesMax = Math.min(BOXES_MAX, limits[0] / DESCRIPTORS_PER_BOX);
        this.marked = new MarkedCopies(pool, boxesMax / 2);
        this.barred = new BarredAddresses(pool);
    }

    /** Carries on what earlier processes have left. If it cannot, it ends those connections, and keeps none. */
    static Optional<KeptConnections> resume(Vault vault, Sockets sockets, Servers servers) {
        try {
            KeptConnections kept = new KeptConnections(vault, sockets, servers);
            MarkedCopies.dropAll(vault);
            vault.copies().forEach(deposit -> deposit.descriptors().forEach(box -> kept.resume(new Vault(box))));
            kept.prepareNext();
            return Optional.of(kept);
        } catch (IOException | LinkageError e) {
            LOG.warn("A restart will cut connections from this host: {}", e.toString());
            vault.clear();
            return Optional.empty();
        }
    }

    MarkableSocket.Copies markedCopies() {
        return marked;
    }

    BarredAddresses barredAddresses() {
        return barred;
    }

    /** Takes a client that has just been accepted, or returns false if there is no room. */
    boolean keep(FileDescriptor client, int port) {
        List<FileDescriptor> descriptors = new ArrayList<>(List.of(client));
        Vault box;
        try {
            prepare();
            descriptors.addAll(spare);
            box = pool.fill(port, descriptors);
        } catch (IOException | RuntimeException e) {
            if (Long.bitCount(++unkept) == 1) {
                LOG.warn("A restart would cut a connection from this host ({} so far): {}", unkept, e.toString());
            }
            return false;
        }
        spare.clear();
        start(box, port, descriptors);
        prepareNext();
        return true;
    }

    /** Leaves them all to the next process, and must be the last call. */
    void leave() {
        boxes.keySet().forEach(KeptConnection::leave);
        boxes.values().forEach(box -> ListeningSockets.close(box.descriptor()));
        marked.close();
        barred.close();
        pool.close();
        spare.forEach(ListeningSockets::close);
    }

    private void resume(Vault box) {
        try {
            List<Vault.Deposit> held = box.copies();
            if (!held.isEmpty()) {
                Vault.Deposit deposit = held.get(0);
                if (BarredAddresses.is(deposit)) {
                    barred.inherit(box, deposit);
                } else {
                    start(box, deposit.label(), deposit.descriptors());
                }
                return;
            }
        } catch (IOException e) {
            LOG.warn("A connection from this host is cut: {}", e.toString());
        }
        pool.empty(box);
    }

    private void start(Vault box, int port, List<FileDescriptor> descriptors) {
        Optional<KeptConnection.Owner> server = servers.at(port);
        if (server.isEmpty() || descriptors.size() != KeptConnection.DESCRIPTORS) {
            descriptors.forEach(ListeningSockets::close);
            pool.empty(box);
            return;
        }
        KeptConnection connection = new KeptConnection(sockets, peeked, descriptors, server.get(), ended -> {
            if (boxes.remove(ended, box)) {
                pool.empty(box);
            }
        });
        boxes.put(connection, box);
        connection.start();
    }

    private void prepareNext() {
        try {
            prepare();
        } catch (IOException | RuntimeException e) {
            LOG.debug("The next connection will try again: {}", e.toString());
        }
    }

    private void prepare() throws IOException {
        if (boxes.size() >= boxesMax) {
            throw new IOException(boxes.size() + " are kept already");
        }
        pool.prepare();
        if (spare.isEmpty()) {
            spare.add(sockets.unconnected());
        }
        while (spare.size() < KeptConnection.DESCRIPTORS - 1) {
            spare.addAll(List.of(FileDescriptor.pipe()));
        }
    }
}
