package io.foreflow.lab.protocolsim;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.server.BadMessageException;
import io.foreflow.controller.server.Peer;
import io.foreflow.controller.server.PeerChannel;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;

/** One connection from an agent or a switch to a controller. Unlike TCP, it may lose, repeat and reorder. */
final class Line implements PeerChannel {
    private final ReceiverNode client;
    private final ControllerMachine server;
    private final Life serverLife;
    private final Life.Strand shardThread;
    private Peer peer;
    private boolean closedAtServer;

    Line(ReceiverNode client, ControllerMachine server) {
        this.client = client;
        this.server = server;
        serverLife = server.life;
        int number = client.time.random.nextInt(server.shardThreads.size());
        shardThread = server.shardThreads.get(number);
        server.lines.add(this);
        shardThread.execute(() -> peer = server.controller.shards().get(number).accept(this, server.time.now()));
    }

    void toController(ToController message) {
        atServer(() -> {
            try {
                peer.received(message, server.time.now());
            } catch (BadMessageException e) {
                // A lost greeting is the only way for an honest receiver to offend.
                if (!e.getMessage().contains("not Hello")) {
                    throw new IllegalStateException(client + " was thrown out by " + server, e);
                }
                close();
            }
        });
    }

    void hangUp() {
        atServer(this::close);
    }

    @Override
    public boolean isFrom(NodeId node) {
        return node.equals(client.id);
    }

    @Override
    public void send(FromController message) {
        long sentNanos = server.time.now();
        if (!closedAtServer) {
            client.world.weather.send(
                    server, client, () -> client.arrived(this, server.id.index(), message, sentNanos));
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
        if (!closedAtServer) {
            closedAtServer = true;
            server.lines.remove(this);
            shardThread.execute(() -> peer.disconnected());
            reset();
        }
    }

    private void atServer(Runnable action) {
        client.world.weather.send(client, server, () -> {
            if (serverLife.isAlive()) {
                shardThread.execute(() -> {
                    if (!closedAtServer) {
                        action.run();
                    }
                });
            }
            if (closedAtServer || (!serverLife.isAlive() && server.life.isAlive())) {
                reset();
            }
        });
    }

    private void reset() {
        client.world.weather.send(server, client, () -> client.lost(this, server.id.index()));
    }
}
