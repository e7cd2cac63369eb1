package io.foreflow.controller.raft.logic;

import io.foreflow.common.settings.Address;
import io.foreflow.wire.replica.Move;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Where replaced replicas now are, in case some replica's settings have not been edited. Replicas tell each other, so
 * one that has lost its directory learns it again. Addresses only decide whom to dial; {@link Generations} decides who is
 * heard. Owned by the loop.
 */
final class Moves {
    private final int self;
    private final List<Address> configured;
    private final Map<Integer, Move> latest = new TreeMap<>();
    private final Map<Integer, Move> atStart;

    Moves(int self, List<Address> configured, List<Move> stored) {
        this.self = self;
        this.configured = configured;
        for (Move move : stored) {
            boolean named = isNamedBySettings(move);
            latest.put(
                    move.getReplica(),
                    move.toBuilder()
                            .setEnded(move.getEnded() || (move.getAdopted() && !named))
                            .setAdopted(named)
                            .build());
        }
        atStart = Map.copyOf(latest);
    }

    List<Move> all() {
        return List.copyOf(latest.values());
    }

    /** The configured addresses, with the moves applied. */
    List<Address> addresses() {
        return IntStream.range(0, configured.size()).mapToObj(this::addressOf).toList();
    }

    /** At an operator's word. */
    void move(int replica, Address to) {
        Move last = latest.getOrDefault(replica, Move.getDefaultInstance());
        Set<String> former = new LinkedHashSet<>(last.getFormerList());
        former.add(last.getAddress());
        former.add(configured.get(replica).toString());
        former.removeAll(List.of("", to.toString()));
        latest.put(
                replica,
                Move.newBuilder()
                        .setReplica(replica)
                        .setNumber(last.getNumber() + 1)
                        .setAddress(to.toString())
                        .addAllFormer(former)
                        .build());
    }

    /** The listed name has followed the move, so it is no earlier address, and must be free to move on. */
    void nameArrived(int replica, Address at) {
        Move move = latest.get(replica);
        if (move != null && move.getAddress().equals(at.toString())) {
            List<String> former = new ArrayList<>(move.getFormerList());
            former.remove(configured.get(replica).toString());
            latest.put(
                    replica, move.toBuilder().clearFormer().addAllFormer(former).build());
        }
    }

    /** Returns whether any was news. */
    boolean learn(List<Move> reported) {
        boolean news = false;
        for (Move move : reported) {
            Move last = latest.getOrDefault(move.getReplica(), Move.getDefaultInstance());
            boolean ends =
                    move.getEnded() && !last.getEnded() && move.getAddress().equals(last.getAddress());
            if (move.getNumber() > last.getNumber() || (move.getNumber() == last.getNumber() && ends)) {
                // The settings in memory may be older than the file, so only a start shows that they have caught up.
                latest.put(move.getReplica(), move.toBuilder().clearAdopted().build());
                news = true;
            }
        }
        return news;
    }

    /** Drops all that was learnt since the start. */
    void reset() {
        latest.clear();
        latest.putAll(atStart);
    }

    private Address addressOf(int replica) {
        Move move = latest.getOrDefault(replica, Move.getDefaultInstance());
        Address listed = configured.get(replica);
        boolean overrides =
                replica != self && !move.getEnded() && move.getFormerList().contains(listed.toString());
        return overrides ? Address.parse(move.getAddress()) : listed;
    }

    private boolean isNamedBySettings(Move move) {
        return move.getReplica() != self
                && configured.get(move.getReplica()).toString().equals(move.getAddress());
    }
}
