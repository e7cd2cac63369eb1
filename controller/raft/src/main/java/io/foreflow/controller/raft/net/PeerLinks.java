package io.foreflow.controller.raft.net;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.logic.Peers;
import io.foreflow.wire.replica.Hello;
import io.foreflow.wire.replica.PeerMessage;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** Two connections to each other replica, each on its own thread, so that a ping never queues behind entries. */
public final class PeerLinks implements Peers, AutoCloseable {
    private record Pair(PeerLink heartbeats, PeerLink bulk) {}

    private final EventLoopGroup loops;
    private final Map<Integer, Pair> links = new HashMap<>();
    private final CompletableFuture<BiConsumer<Integer, Address>> onNameArrived = new CompletableFuture<>();

    public PeerLinks(Network network, int self, List<Address> addresses, Duration electionTimeout) {
        addresses.forEach(network::requireAllowed);
        loops = Network.eventLoops("replica-out", Math.max(1, 2 * (addresses.size() - 1)));
        Hello own = Frames.hello(self, addresses.size());
        for (int replica = 0; replica < addresses.size(); replica++) {
            if (replica != self) {
                Address address = addresses.get(replica);
                links.put(
                        replica,
                        new Pair(
                                new PeerLink(network, loops.next(), own, replica, address, electionTimeout),
                                new PeerLink(network, loops.next(), own, replica, address, electionTimeout)));
            }
        }
    }

    /**
     * Dials each peer.
     *
     * @param dismissed is told each generation of this replica that a peer has refused as superseded
     * @param nameArrived is told of a peer that has moved to an IP address, once its listed host name leads there too
     */
    public void start(LongConsumer dismissed, BiConsumer<Integer, Address> nameArrived) {
        onNameArrived.complete(nameArrived);
        for (Pair pair : links.values()) {
            pair.heartbeats().start(dismissed);
            pair.bulk().start(dismissed);
        }
    }

    @Override
    public void send(int replica, PeerMessage message) {
        Pair pair = Objects.requireNonNull(links.get(replica));
        (message.hasPing() || message.hasPong() || message.hasNote() ? pair.heartbeats() : pair.bulk()).send(message);
    }

    @Override
    public void move(int replica, Address address) {
        Pair pair = Objects.requireNonNull(links.get(replica));
        pair.heartbeats().moveTo(address);
        pair.bulk().moveTo(address);
        // Stored moves are applied before the start.
        onNameArrived.thenAccept(listener -> pair.bulk().awaitName(address, () -> listener.accept(replica, address)));
    }

    @Override
    public void checkName(int replica) {
        Pair pair = Objects.requireNonNull(links.get(replica));
        pair.heartbeats().checkName();
        pair.bulk().checkName();
    }

    @Override
    public void close() {
        for (Pair pair : links.values()) {
            pair.heartbeats().close();
            pair.bulk().close();
        }
        Network.stop(loops);
    }
}
