package io.foreflow.lab.protocolsim;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.raft.logic.Positions;
import io.foreflow.controller.raft.logic.ReplicaLogic;
import io.foreflow.controller.raft.logic.StoredState;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.protocol.receiver.Safeguards;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.FromController;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.ToController;
import io.foreflow.wire.replica.PeerMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Breaks one mechanism from outside, to show that the checks can fail. The product has no switch for any of them. */
enum Sabotage {
    NONE,
    ACKNOWLEDGE_BEFORE_COMMIT,
    /** Entries lose their reducers on the way to the log. */
    NO_LOGGED_REDUCERS,
    /** Frames call a reducer committed as soon as they tell of it. */
    NO_WAIT_FOR_REDUCERS,
    /** Every answer to a probe claims an empty log and no term, so a replica starts from its own disk alone. */
    NO_VOTE_GUARD,
    /** A directory does not say which replicas it belongs to. */
    NO_MEMBERSHIP,
    /** Every process claims the same generation, and a replica hears only what it knew of who holds a place, and where. */
    NO_GENERATIONS,
    /** A leader that meets an epoch which it has not reached causes no election. */
    NO_TERM_AUDIT,
    /** Agents confirm whatever ledger they find, and do not say how far they were acknowledged. */
    NO_ROLL_CALL,
    /** Epochs are not compared, and a leader renews leases without asking its quorum. */
    NO_FENCE,
    /** A new leader takes its predecessor's leases to be over. */
    NO_HANDOVER,
    /** A new leader goes by when it last confirmed its predecessor itself, and not by when its majority did. */
    HANDOVER_BY_OWN_WORD,
    /** Relays have the keys of stamps, so an agent cannot tell its word from the leader's. */
    TRUSTED_RELAY,
    /** Every excerpt passes for a snapshot, so an agent cannot tell that it has missed one. */
    NO_GAP_CHECK,
    /** A stamp does not say how many messages went before it. */
    NO_MESSAGE_COUNT,
    /** An agent follows a leader that renews its lease, however long its announcements wait. */
    NO_PATIENCE,
    /** A planner that gives signs of life passes for one that keeps up. */
    NO_PLANNING_DEADLINE,
    /** A leader whose planner is late renews whole leases. */
    NO_SHORTENING,
    /** Chunks are numbered as they arrive. */
    NO_REORDERING,
    NO_LEASE;

    private static final int CHUNK_KIND = 2;
    private static final int SENDER_AT = Packet.HEADER_BYTES + 1;
    private static final int SEQUENCE_AT = SENDER_AT + 3 * Long.BYTES;

    Safeguards safeguards() {
        Safeguards standard = Safeguards.STANDARD;
        return new Safeguards(
                this == NO_FENCE ? (offered, held) -> true : standard.fence(),
                this == NO_LEASE ? 1000 * Timeline.SECOND : standard.leaseNanos(),
                this == NO_LEASE || this == NO_PATIENCE ? 1000 * Timeline.SECOND : standard.patienceNanos());
    }

    StoredState onRecovery(StoredState stored) {
        return this != NO_MEMBERSHIP
                ? stored
                : new StoredState(
                        stored.ballot().map(ballot -> ballot.toBuilder()
                                .clearMember()
                                .setAcceptsLoss(true)
                                .build()),
                        stored.snapshot(),
                        stored.entries());
    }

    PeerMessage onPeerMessage(PeerMessage message, ReplicaLogic receiver) {
        if (this == HANDOVER_BY_OWN_WORD && message.hasPong()) {
            return message.toBuilder().setQuietNanos(Timeline.SECOND).build();
        }
        if (this == NO_GENERATIONS) {
            return message.toBuilder()
                    .setGeneration(1)
                    .clearGenerations()
                    .addAllGenerations(receiver.generations())
                    .clearMoves()
                    .build();
        }
        if (this != NO_VOTE_GUARD || !message.hasAnswer()) {
            return message;
        }
        return message.toBuilder()
                .clearTerm()
                .setAnswer(message.getAnswer().toBuilder()
                        .setLast(Positions.START)
                        .clearVoucher()
                        .setJoined(true)
                        .clearProvisional())
                .build();
    }

    ToController onReceiverMessage(ToController message) {
        if (this != NO_ROLL_CALL) {
            return message;
        }
        ToController.Builder trusting = message.toBuilder().clearDoubtsLedger();
        if (message.hasJoin()) {
            trusting.getJoinBuilder().clearAcknowledgedEnd().clearCommitted();
        }
        return trusting.build();
    }

    FromController onControllerMessage(FromController message, Wiretap tap) {
        if (this == NO_SHORTENING && message.hasFrame()) {
            Excerpt.Builder whole =
                    tap.excerptOf(message.getFrame()).toBuilder().clearShortenedNanos();
            return tap.forge(tap.stampOf(message.getFrame()).orElseThrow(), whole.build(), true);
        }
        if (!message.hasFrame() || (this != NO_GAP_CHECK && this != NO_MESSAGE_COUNT && this != NO_WAIT_FOR_REDUCERS)) {
            return message;
        }
        Stamp stamp = tap.stampOf(message.getFrame()).orElseThrow();
        Excerpt excerpt = tap.excerptOf(message.getFrame());
        if (this == NO_WAIT_FOR_REDUCERS) {
            return tap.forge(
                    stamp,
                    excerpt.toBuilder()
                            .setCommitted(excerpt.getCommitted() + 100)
                            .build(),
                    true);
        }
        return this == NO_GAP_CHECK
                ? tap.forge(stamp, excerpt.toBuilder().clearStart().build(), true)
                : tap.forge(new Stamp(stamp.nonce(), 0, stamp.acknowledged()), excerpt, true);
    }

    /** For the packets that reach one agent. */
    UnaryOperator<byte[]> onPackets() {
        Map<Long, Map<Long, Long>> arrivalsBySender = new HashMap<>();
        return packet -> {
            if (this != NO_REORDERING || packet[Packet.HEADER_BYTES] != CHUNK_KIND) {
                return packet;
            }
            ByteBuffer bytes = ByteBuffer.wrap(packet.clone());
            Map<Long, Long> arrivals =
                    arrivalsBySender.computeIfAbsent(bytes.getLong(SENDER_AT), end -> new HashMap<>());
            arrivals.putIfAbsent(bytes.getLong(SEQUENCE_AT), (long) arrivals.size());
            return bytes.putLong(SEQUENCE_AT, arrivals.get(bytes.getLong(SEQUENCE_AT)))
                    .array();
        };
    }

    ReplicatedLog onLog(ReplicatedLog log) {
        return new ReplicatedLog() {
            @Override
            public CompletableFuture<Void> append(long term, byte[] entry) {
                return unless(
                        ACKNOWLEDGE_BEFORE_COMMIT,
                        log.append(term, Sabotage.this == NO_LOGGED_REDUCERS ? withoutReducers(entry) : entry));
            }

            @Override
            public CompletableFuture<Void> confirmLeadership(long term) {
                return unless(NO_FENCE, log.confirmLeadership(term));
            }

            @Override
            public long quietNanos(long term) {
                return Sabotage.this == NO_HANDOVER ? Timeline.SECOND : log.quietNanos(term);
            }

            @Override
            public void resign(long term, int successor) {
                log.resign(term, successor);
            }

            @Override
            public void electAbove(long term, long used) {
                if (Sabotage.this != NO_TERM_AUDIT) {
                    log.electAbove(term, used);
                }
            }

            @Override
            public Map<Integer, byte[]> exchangeNotes(byte[] own) {
                return log.exchangeNotes(own);
            }

            @Override
            public int replicaCount() {
                return log.replicaCount();
            }

            @Override
            public ReplicaStatus status() {
                return log.status();
            }

            @Override
            public void close() {
                log.close();
            }
        };
    }

    private static byte[] withoutReducers(byte[] entry) {
        return assertDoesNotThrow(() -> LedgerEntry.parseFrom(entry)).toBuilder()
                .clearReducers()
                .build()
                .toByteArray();
    }

    private CompletableFuture<Void> unless(Sabotage hasty, CompletableFuture<Void> honest) {
        return this == hasty ? CompletableFuture.completedFuture(null) : honest;
    }
}
