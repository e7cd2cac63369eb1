package io.foreflow.lab.protocolsim;

import com.google.protobuf.ByteString;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.logic.Peers;
import io.foreflow.wire.replica.PeerMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** One controller process's connections to the other replicas. */
final class Dialler implements Peers {
    private static final long QUEUE_MAX_NANOS = 4 * Timeline.SECOND;

    final int listedCount;
    long incarnation;
    /** Only its connections for heartbeats work. */
    boolean losesBulk;

    /** Its process gets all but pings. */
    boolean missesPings;

    /** Its notes name no feature level, and it asks for no vote. */
    boolean posesAsOlder;
    /** What each of its other connections carries, if that is limited. */
    long bulkBytesPerSecond;

    BiConsumer<Integer, PeerMessage> onSend = (to, message) -> {};

    private final ControllerMachine self;
    private final Map<Integer, ControllerMachine> moved = new HashMap<>();
    private final Map<Integer, Long> bulkBusyUntilNanos = new HashMap<>();

    Dialler(ControllerMachine self, int listedCount) {
        this.self = self;
        this.listedCount = listedCount;
    }

    /** What its settings say. */
    List<Address> listed() {
        return IntStream.range(0, listedCount)
                .mapToObj(number -> self.peers.get(number % self.peers.size()).address)
                .toList();
    }

    @Override
    public void move(int replica, Address address) {
        moved.put(
                replica,
                self.world.machines.stream()
                        .filter(machine -> machine.address.equals(address))
                        .findAny()
                        .orElseThrow());
    }

    @Override
    public void send(int to, PeerMessage sent) {
        if (posesAsOlder && (sent.hasNote() || sent.hasVoteRequest())) {
            deliver(to, sent.toBuilder().setNote(ByteString.EMPTY).build());
            return;
        }
        boolean isBulk = !sent.hasPing() && !sent.hasPong() && !sent.hasNote();
        if (to >= self.peers.size() || (losesBulk && isBulk)) {
            return;
        }
        incarnation = sent.getIncarnation();
        onSend.accept(to, sent);
        if (isBulk && bulkBytesPerSecond > 0) {
            long nowNanos = self.time.now();
            long doneNanos = Math.max(nowNanos, bulkBusyUntilNanos.getOrDefault(to, 0L))
                    + sent.getSerializedSize() * Timeline.SECOND / bulkBytesPerSecond;
            // A full buffer takes no more.
            if (doneNanos - nowNanos < QUEUE_MAX_NANOS) {
                bulkBusyUntilNanos.put(to, doneNanos);
                self.time.after(doneNanos - nowNanos, () -> deliver(to, sent));
            }
        } else {
            deliver(to, sent);
        }
    }

    private void deliver(int to, PeerMessage sent) {
        ControllerMachine peer = moved.getOrDefault(to, self.peers.get(to));
        if (sent.hasPing() && peer.dialler != null && peer.dialler.missesPings) {
            return;
        }
        self.tell(peer, () -> {
            PeerMessage message = self.world.sabotage.onPeerMessage(sent, peer.replica);
            // Replicas that list different counts refuse each other's connections.
            if (peer.dialler.listedCount == listedCount && peer.replica.receive(self.id.index(), message)) {
                peer.tell(self, () -> self.replica.dismissed(message.getGeneration()));
            }
        });
    }
}
