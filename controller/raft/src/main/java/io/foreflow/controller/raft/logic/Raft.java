package io.foreflow.controller.raft.logic;

import com.google.protobuf.ByteString;
import io.foreflow.common.BadInputException;
import io.foreflow.controller.raft.ReplicaStatus.Role;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.PeerMessage;
import io.foreflow.wire.replica.Position;
import io.foreflow.wire.replica.Refused;
import io.foreflow.wire.replica.SnapshotOffer;
import io.foreflow.wire.replica.Vote;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.RaftStateSummaryPublishTask;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft, which elects, matches logs and commits, and fits it to a controller. It exists from the moment that
 * the vote floor is known. Owned by the loop.
 *
 * <p>MicroRaft's timeouts are whole seconds, and it sends a follower no heartbeat while an append is outstanding. So its
 * clock stands still here, and leaps past its timeout only when {@link Heartbeats} finds silence.
 */
final class Raft {
    private static final int TIMEOUT_SECONDS = 2;

    /** A leader that is waiting for its successor to catch up. */
    private record Resignation(int term, int successor, long lastTick) {}

    private final ReplicaIncarnations incarnations;
    private final VoteFloor floor;
    private final Heartbeats heartbeats;
    private final Applier applier;
    private final RaftTiming timing;
    private final GuardedLoop loop;
    private final WriteBehind store;
    private final RaftMessages messages;
    private final Snapshots snapshots;
    private final SnapshotFetch fetch;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final Elections elections;
    private Instant now = Instant.EPOCH.plusSeconds(TIMEOUT_SECONDS);
    private SnapshotFetch.@Nullable Offer offer;
    private @Nullable Resignation resignation;
    private long ticks;
    private boolean startSynced;
    private @Nullable Throwable swallowed;

    Raft(ReplicaLogic.Parts parts, StoredState stored) {
        incarnations = parts.incarnations();
        floor = parts.floor();
        heartbeats = parts.heartbeats();
        applier = parts.applier();
        timing = parts.timing();
        loop = parts.loop();
        store = parts.store();
        messages = new RaftMessages(incarnations.count(), timing.appendMaxBytes());
        snapshots = new Snapshots(parts, stored.snapshot(), messages);
        fetch = new SnapshotFetch(parts, fetched -> onOffer(fetched, true));

        // A forgotten vote in the floor's term may still count, so this replica treats its vote as spent.
        Ballot ballot = Ballot.newBuilder()
                .setTerm(floor.term())
                .setVotedFor(incarnations.self())
                .setAcceptsLoss(stored.acceptsLoss())
                .build();
        store.persist(ballot);
        if (stored.entries().isEmpty()) {
            // The disk may still hold entries that its snapshot overrules.
            store.truncateLogEntriesFrom(1);
        }
        store.flush();
        Clock clock = ((InstantSource) () -> now).withZone(ZoneOffset.UTC);
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftMessages.GROUP)
                .setRestoredState(messages.restored(incarnations.self(), ballot, stored))
                .setConfig(config(timing, stored.entries().size()))
                .setExecutor(new Tasks())
                .setTransport(new Outbox())
                .setStateMachine(new Commits())
                .setStore(store)
                .setClock(clock)
                .setRandom(new Random(parts.random().nextLong()))
                .build();
        state = node.state();
        elections = new Elections(parts, state);
    }

    private static RaftConfig config(RaftTiming timing, int storedEntries) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(TIMEOUT_SECONDS)
                .setLeaderElectionTimeoutMillis(timing.electionTimeout().toMillis() / 4)
                .setCommitCountToTakeSnapshot(timing.forcedSnapshotEveryEntries())
                .setMaxPendingLogEntryCount(2 * timing.snapshotAfterEntries() + storedEntries)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }

    static Position positionAt(RaftLog log, long index) {
        return Positions.of(
                (index == log.snapshotIndex() ? log.snapshotEntry() : log.getLogEntry(index)).getTerm(), index);
    }

    static Position lastOf(RaftLog log) {
        return positionAt(log, log.lastLogOrSnapshotIndex());
    }

    void start() {
        node.start().join();
        // A lone replica has just elected itself, and must not act before its term is on the disk.
        store.afterSync(() -> startSynced = true);
    }

    int term() {
        return state.term();
    }

    Role role() {
        return switch (state.role()) {
            case LEADER -> Role.LEADER;
            case CANDIDATE -> Role.CANDIDATE;
            default -> Role.FOLLOWER;
        };
    }

    /** Whether this replica leads and has committed an entry of its own term, and with it all earlier ones. */
    boolean isEstablished() {
        return startSynced
                && role() == Role.LEADER
                && positionAt(state.log(), state.commitIndex()).getTerm() == term();
    }

    OptionalInt leader() {
        RaftEndpoint leader = state.leader();
        return leader == null ? OptionalInt.empty() : OptionalInt.of(ReplicaEndpoint.numberOf(leader));
    }

    Position last() {
        return lastOf(state.log());
    }

    long commitIndex() {
        return state.commitIndex();
    }

    long snapshotIndex() {
        return snapshots.saved().getIndex();
    }

    /** Only for a leader. The outcome is whether the entry committed in this term. */
    void propose(ByteString data, Consumer<Boolean> outcome) {
        long lastIndex = state.log().lastLogOrSnapshotIndex();
        node.replicate(data).whenComplete((result, failure) -> outcome.accept(failure == null));
        if (state.log().lastLogOrSnapshotIndex() == lastIndex) {
            // The log is full. Taking later entries would leave a gap in the caller's order.
            node.toFollower(term());
        }
    }

    /** Only for a leader. */
    void resign(int successor) {
        if (!isResigning()) {
            boolean isPeer = incarnations.others().anyMatch(peer -> peer == successor);
            resignation = new Resignation(
                    term(), isPeer ? successor : ReplicatedLog.ANY_SUCCESSOR, ticks + RaftTiming.TICKS_PER_TIMEOUT);
        }
    }

    boolean isResigning() {
        return resignation != null && resignation.term() == term();
    }

    /** Only for a leader. It goes on in {@code nextTerm}, and the election starts at once. */
    void stepDown(int nextTerm, int successor) {
        incarnations.sendToAll(PeerMessage.newBuilder().setTerm(term()).setSuccessor(successor));
        node.toFollower(nextTerm);
        elections.standAfter(successor == incarnations.self() ? 0 : 3 * RaftTiming.TICKS_PER_TIMEOUT);
        timeOut();
    }

    private void stepDownIfRelieved(Resignation asked) {
        LeaderState leader = state.leaderState();
        if (leader == null || asked.term() != term()) {
            resignation = null;
        } else if (ticks > asked.lastTick()
                || incarnations
                        .others()
                        .filter(peer -> asked.successor() == peer || asked.successor() < 0)
                        .anyMatch(peer -> leader.getFollowerState(new ReplicaEndpoint(peer))
                                        .matchIndex()
                                == last().getIndex())) {
            resignation = null;
            stepDown(term(), asked.successor());
        }
    }

    void tick() {
        ticks++;
        if (node.getStatus() == RaftNodeStatus.TERMINATED) {
            throw new IllegalStateException("Raft has stopped; the log above says why");
        }
        store.tick();
        snapshots.tick();
        fetch.tick();
        elections.tick();
        if (heartbeats.tickFindsSilence()) {
            timeOut();
            if (role() == Role.FOLLOWER && state.leader() != null && state.preCandidateState() == null) {
                // MicroRaft would do this a tick later.
                node.leader(null);
                node.runPreVote();
            }
        }
    }

    void timeOut() {
        now = now.plusSeconds(TIMEOUT_SECONDS);
    }

    /** Follows every task on the loop. */
    void settle() {
        if (swallowed != null) {
            throw new IllegalStateException("a committed entry could not be handed to the state machine", swallowed);
        }
        if (resignation != null) {
            stepDownIfRelieved(resignation);
        }
        heartbeats.enter(term(), role() == Role.LEADER);
        floor.logEndsAt(last());
        snapshots.takeIfDue(state);
    }

    void receive(int from, PeerMessage message) {
        int term = message.getTerm();
        if ((message.hasAppend() || message.hasSnapshotOffer()) && term >= term()) {
            requireOneHistory(from, message);
            heartbeats.leaderWasHeard();
        }
        switch (message.getBodyCase()) {
            case APPEND -> node.handle(messages.decode(from, term, message.getAppend()));
            case APPENDED -> node.handle(messages.decode(from, term, message.getAppended()));
            case REFUSED -> onRefused(from, term, message.getRefused());
            case VOTE_REQUEST -> {
                if (term >= term() && leader().equals(OptionalInt.of(from))) {
                    // It has stepped down. If it is deaf, its pings have already put off the election for over a
                    // timeout.
                    timeOut();
                }
                if (floor.admits(message.getVoteRequest().getLast())) {
                    node.handle(messages.decode(from, term, message.getVoteRequest()));
                }
                elections.askedBy(from, message.getVoteRequest());
            }
            case VOTE -> onVote(from, term, message.getVote());
            case SNAPSHOT_OFFER -> onOffer(new SnapshotFetch.Offer(from, term, message.getSnapshotOffer()), false);
            case SUCCESSOR -> {
                if (term == term() && leader().equals(OptionalInt.of(from))) {
                    boolean first = message.getSuccessor() < 0 || message.getSuccessor() == incarnations.self();
                    elections.standAfter(first ? 0 : RaftTiming.TICKS_PER_TIMEOUT);
                    timeOut();
                }
            }
            case PIECE -> fetch.onPiece(from, message.getPiece());
            case PIECE_REQUEST -> snapshots.servePiece(from, message.getPieceRequest());
            case DAMAGED_SNAPSHOT ->
                snapshots.replace(message.getDamagedSnapshot(), "reached replica " + from + " damaged");
            default -> {
                // From a later version.
            }
        }
    }

    private void onVote(int from, int term, Vote vote) {
        if (vote.getTrial() && vote.getGranted()) {
            // MicroRaft would count a late answer to the last term's trial, and stand against whom it has just voted
            // for.
            if (term != term() + 1 || !elections.mayStand()) {
                return;
            }
            elections.trialWasGranted(from);
        } else if (!vote.getGranted() && term > term() + 1) {
            // MicroRaft ignores the term of a refused trial, which can leave the only fit candidate behind for good.
            node.toFollower(term);
        }
        node.handle(messages.decode(from, term, vote));
    }

    /** MicroRaft never drops a snapshot, so it would keep the other ledger, and refuse this leader's entries for good. */
    private void requireOneHistory(int leader, PeerMessage message) {
        Position committed = positionAt(state.log(), commitIndex());
        if (Positions.namedBy(message).anyMatch(named -> !Positions.fitOneLog(committed, named))) {
            throw new BadInputException("replica.directory holds entries that replica " + leader + ", which leads, has"
                    + " replaced by others. It is from before a 'replica recover', or a restore of most directories."
                    + " Empty it, and it will be filled from the others");
        }
    }

    /**
     * Takes the place of MicroRaft's handler, which steps back one entry a round trip, and never behind what the
     * follower once acknowledged. A follower with an old or empty disk would be stuck until the next leader.
     */
    private void onRefused(int from, int term, Refused refused) {
        if (term > term()) {
            node.toFollower(term);
        }
        LeaderState leader = state.leaderState();
        if (leader == null || term != term()) {
            return;
        }
        FollowerState follower = leader.getFollowerState(new ReplicaEndpoint(from));
        long retryIndex = refused.getRetryIndex();
        if (refused.getRefusedIndex() == follower.nextIndex() && retryIndex > 0 && retryIndex < follower.nextIndex()) {
            follower.matchIndex(0);
            follower.nextIndex(retryIndex);
            follower.resetRequestBackoff();
            node.sendAppendEntriesRequest(new ReplicaEndpoint(from));
        }
    }

    private void onOffer(SnapshotFetch.Offer received, boolean fetched) {
        offer = received;
        SnapshotOffer snapshot = received.snapshot();
        if (received.index() < commitIndex()) {
            // MicroRaft would not reply, and the leader would offer it for ever.
            snapshot = snapshot.toBuilder()
                    .setPosition(positionAt(state.log(), commitIndex()))
                    .build();
        }
        node.handle(messages.decode(received.leader(), received.term(), snapshot, fetched));
    }

    /** A leader counts itself towards a quorum only for what its own disk has, but need not wait for that. */
    private void flushAsLeader() {
        LeaderState leader = state.leaderState();
        if (leader == null) {
            return;
        }
        long index = state.log().lastLogOrSnapshotIndex();
        leader.flushTaskSubmitted(false);
        store.afterSync(() -> {
            if (leader == state.leaderState() && index > leader.flushedLogIndex()) {
                leader.flushedLogIndex(index);
                node.tryAdvanceCommitIndex();
            }
        });
    }

    private final class Outbox implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            int to = ReplicaEndpoint.numberOf(target);
            if (message instanceof AppendEntriesRequest) {
                incarnations.send(to, messages.encode(message));
            } else if (message instanceof InstallSnapshotRequest request) {
                offerSnapshot(to, request);
            } else if (message instanceof InstallSnapshotResponse) {
                // MicroRaft has looked at the offer, and wants it.
                fetch.accept(Objects.requireNonNull(offer));
            } else if (message instanceof AppendEntriesFailureResponse response) {
                refuse(to, response);
            } else if (message instanceof AppendEntriesSuccessResponse) {
                // An acknowledgement is a promise about the disk.
                PeerMessage.Builder appended = messages.encode(message);
                store.afterSync(() -> incarnations.send(to, appended));
            } else {
                elections.send(to, messages.encode(message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        private void offerSnapshot(int to, InstallSnapshotRequest request) {
            if (snapshotIndex() >= request.getSnapshotIndex()) {
                incarnations.send(
                        to,
                        PeerMessage.newBuilder()
                                .setTerm(request.getTerm())
                                .setSnapshotOffer(SnapshotOffer.newBuilder()
                                        .setPosition(snapshots.saved())
                                        .setFlow(request.getFlowControlSequenceNumber())));
            }
        }

        private void refuse(int to, AppendEntriesFailureResponse response) {
            long nextIndex = last().getIndex() + 1;
            long refusedIndex = response.getExpectedNextIndex();
            incarnations.send(
                    to,
                    PeerMessage.newBuilder()
                            .setTerm(response.getTerm())
                            .setRefused(Refused.newBuilder()
                                    .setRefusedIndex(refusedIndex)
                                    .setRetryIndex(nextIndex < refusedIndex ? nextIndex : commitIndex() + 1)));
        }
    }

    private final class Tasks implements RaftNodeExecutor {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void submit(Runnable task) {
            loop.execute(task instanceof FlushTask ? Raft.this::flushAsLeader : task);
        }

        @Override
        public void schedule(Runnable task, long delay, TimeUnit unit) {
            if (task instanceof RaftStateSummaryPublishTask) {
                // Nobody reads its reports.
                return;
            } else if (unit == TimeUnit.SECONDS) {
                loop.schedule(task, delay * timing.tickNanos());
            } else if (task instanceof LeaderBackoffResetTask) {
                // An unanswered append is sent again after four to eight of these.
                loop.schedule(task, 3 * timing.tickNanos());
            } else if (task instanceof LeaderElectionTimeoutTask) {
                awaitVotes(term(), unit.toNanos(delay), task);
            } else {
                loop.schedule(task, unit.toNanos(delay));
            }
        }

        /** MicroRaft would stand again at once, and let the timer of one candidacy end a later one. */
        private void awaitVotes(int candidacy, long patienceNanos, Runnable standAgain) {
            Runnable timeout = () -> {
                if (elections.isCandidateIn(candidacy)) {
                    elections.holdTrial(standAgain);
                    awaitVotes(candidacy, patienceNanos, standAgain);
                }
            };
            store.afterSync(() -> loop.schedule(timeout, patienceNanos));
        }
    }

    private final class Commits implements StateMachine {
        @Override
        public Object runOperation(long index, Object operation) {
            ByteString data = (ByteString) operation;
            try {
                applier.apply(index, data);
                snapshots.applied(state.log(), index, data);
            } catch (RuntimeException | Error failure) {
                // MicroRaft would log it and go on, and the next snapshot would lack the entry for good.
                swallowed = failure;
            }
            return data;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            loop.fail(new IllegalStateException("Snapshots should have marked index " + index + " already"));
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            snapshots.restore(positionAt(state.log(), index));
        }

        @Override
        public Object getNewTermOperation() {
            return ByteString.EMPTY;
        }
    }
}
