package io.foreflow.lab.protocolsim;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.core.Peer;
import io.foreflow.controller.core.PeerChannel;
import io.foreflow.controller.intake.BadMessageException;
import io.foreflow.wire.FromController;
import io.foreflow.wire.ToController;
import java.util.function.Consumer;

/** One connection from an agent or a switch to a controller. It may go through a relay. Unlike TCP, it may lose, repeat and reorder. */
final class Line implements PeerChannel {
    /** Something on its way to the receiver, with the session in which it was sent, if there was one. */
    record Word(FromController message, Wiretap tap, long sentNanos) {
        Word saying(FromController other) {
            return new Word(other, tap, sentNanos);
        }
    }

    final ControllerMachine server;

    private final ReceiverNode client;
    private final Life serverLife;
    private final Life.Strand shardThread;
    private final RelayMachine relay;
    private final Life relayLife;
    /** By its relay. */
    Word lastFramePassedOn;

    /** Whether a controller's word has come through. */
    boolean worked;

    boolean losesRules;

    private Peer peer;
    private Wiretap tap;
    private boolean closedAtServer;

    /** {@code relay} is null for a direct connection. */
    Line(ReceiverNode client, RelayMachine relay, ControllerMachine server) {
        this.relay = relay;
        relayLife = relay == null ? null : relay.life;
        if (relay != null) {
            relay.lines.add(this);
        }
        this.client = client;
        this.server = server;
        serverLife = server.life;
        int number = client.time.random.nextInt(server.shardThreads.size());
        shardThread = server.shardThreads.get(number);
        server.lines.add(this);
        shardThread.execute(() -> peer = server.controller.shards().get(number).accept(this, server.time.now()));
    }

    void toController(ToController message) {
        // The others share a packet with further messages, inside TLS.
        boolean besideTls = relay != null && !message.getSealedNonce().isEmpty() && message.getIndex() % 4 != 0;
        toServer(onward -> relay.up(this, message, onward), () -> {
            try {
                if (besideTls) {
                    peer.receivedSealed(message.getSealedNonce().toByteArray(), server.time.now());
                } else {
                    peer.received(message, server.time.now());
                }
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
        toServer(onward -> relay.hold(onward), this::close);
    }

    void relayHungUp() {
        atServer(relay, this::close);
        resetFromRelay();
    }

    void fromRelay(Word word) {
        client.world.weather.send(relay, client, () -> arrive(word));
    }

    /** The controller's TLS refuses it. */
    void forgeToServer() {
        atServer(relay, this::close);
    }

    boolean isRelayed() {
        return relay != null;
    }

    @Override
    public boolean isFrom(NodeId node) {
        return node.equals(client.id);
    }

    @Override
    public void send(FromController honest) {
        if (closedAtServer) {
            return;
        }
        tap = honest.hasKeys() ? new Wiretap(honest.getSession(), honest.getKeys()) : tap;
        Word word = new Word(client.world.sabotage.onControllerMessage(honest, tap), tap, server.time.now());
        if (tap != null) {
            tap.sent(word.message(), word.sentNanos());
        }
        if (!losesRules || !honest.hasRules()) {
            toClient(() -> arrive(word), () -> relay.pass(this, word));
        }
    }

    @Override
    public void close() {
        if (!closedAtServer) {
            closedAtServer = true;
            server.lines.remove(this);
            if (relay != null) {
                relay.lines.remove(this);
            }
            shardThread.execute(() -> peer.disconnected());
            reset();
        }
    }

    private void toServer(Consumer<Runnable> atRelay, Runnable action) {
        if (relay == null) {
            atServer(client, action);
            return;
        }
        client.world.weather.send(client, relay, () -> {
            if (relayLife.isAlive()) {
                atRelay.accept(() -> atServer(relay, action));
            } else if (relay.life.isAlive()) {
                resetFromRelay();
            }
        });
    }

    private void arrive(Word word) {
        client.arrived(this, server.id.index(), word.message(), word.tap(), word.sentNanos());
    }

    private void toClient(Runnable arrival, Runnable atRelay) {
        Weather weather = client.world.weather;
        if (relay == null) {
            weather.send(server, client, arrival);
        } else {
            weather.send(server, relay, () -> {
                if (relayLife.isAlive()) {
                    relay.down(atRelay);
                }
            });
        }
    }

    private void resetFromRelay() {
        client.world.weather.send(relay, client, () -> client.lost(this, server.id.index()));
    }

    private void atServer(Node from, Runnable action) {
        client.world.weather.send(from, server, () -> {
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
        toClient(() -> client.lost(this, server.id.index()), this::resetFromRelay);
    }
}
