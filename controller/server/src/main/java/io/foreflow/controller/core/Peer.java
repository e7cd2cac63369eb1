package io.foreflow.controller.core;

import io.foreflow.common.model.Names;
import io.foreflow.common.model.NodeId;
import io.foreflow.controller.feed.Subscriber;
import io.foreflow.controller.intake.Admission;
import io.foreflow.controller.intake.BadMessageException;
import io.foreflow.controller.intake.ReportReader;
import io.foreflow.controller.intake.TopologyCheck;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.Close;
import io.foreflow.wire.Demand;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Hello;
import io.foreflow.wire.Keys;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Refusal;
import io.foreflow.wire.Report;
import io.foreflow.wire.Standing;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.foreflow.wire.Transfers;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller's end of one connection: who is on it, its session, and the epoch on all that goes out. */
public final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final int NAME_LENGTH_MAX = 1024;
    private static final long CONNECTION_SILENCE_NANOS = 10 * Protocol.PROBE_NANOS;

    /** A new topology does not reach all nodes at once, and only a difference that lasts is worth a warning. */
    private static final long TOPOLOGY_SPREAD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A receiver that hears no answer sends two greetings on a connection, and no third. */
    private static final int GREETINGS_THAT_PROVE_HEARING = 3;

    /** About two seconds. Leases that keep lapsing sooner are no service. */
    private static final int NONCES_OF_A_LASTING_LEASE = 40;

    /** TCP loses nothing, so a way on which this many sessions in a row miss messages has a bad relay. */
    private static final int BROKEN_SESSIONS_MAX = 2;

    final IoShard shard;

    private final PeerChannel connection;
    private @Nullable NodeId node;
    private @Nullable Session session;
    private long lastSessionId = Long.MIN_VALUE;
    private long heardNanos;
    private long greetings;
    private int brokenSessions;
    private String objection = "";
    private TopologySummary topology = TopologySummary.getDefaultInstance();

    /** When to compare the topologies again, if either has changed. */
    private OptionalLong comparisonNanos = OptionalLong.empty();

    Peer(IoShard shard, PeerChannel connection, long nowNanos) {
        this.shard = shard;
        this.connection = connection;
        this.heardNanos = nowNanos;
    }

    /** On its shard's thread. If it throws, the caller closes the connection. */
    public void received(ToController message, long nowNanos) throws BadMessageException {
        if (message.hasHello()) {
            greeted(message.getHello(), nowNanos);
        } else if (node == null) {
            throw new BadMessageException("the first message is not Hello");
        } else {
            route(node, message, nowNanos);
        }
        heardNanos = nowNanos;
    }

    /** The same for a nonce that has come beside TLS. One that the session's key has not sealed is as good as lost. */
    public void receivedSealed(byte[] sealed, long nowNanos) throws BadMessageException {
        if (session != null) {
            Optional<ToController> nonce = session.subscriber.seal().verifyNonce(sealed, session.id);
            if (nonce.isPresent()) {
                received(nonce.get(), nowNanos);
            }
        } else if (node != null) {
            close(lastSessionId);
        }
    }

    public void disconnected() {
        endSession();
        shard.remove(this);
    }

    /** Whatever session there was is of an earlier term. The receiver ends it on hearing the new standing. */
    void termChanged() {
        session = null;
        if (node != null) {
            sendStanding();
        }
    }

    void topologyChanged(long nowNanos) {
        comparisonNanos = OptionalLong.of(nowNanos + TOPOLOGY_SPREAD_NANOS);
    }

    /** Takes note of the last round that a quorum has answered, and returns the session, if there is one. */
    @Nullable
    Session renew(long round, boolean shortened, long nowNanos) {
        Session current = session;
        if (current != null && current.subscriber.confirm(round)) {
            current.renewedNanos = nowNanos;
            // Keys grant a whole lease, from the first nonce.
            if (!current.subscriber.hasKeys() && !shortened) {
                Keys.Builder keys =
                        Keys.newBuilder().setStamps(current.subscriber.key()).setExcerpts(current.term.feed.key());
                send(current, FromController.newBuilder().setKeys(keys));
            }
        }
        return current;
    }

    /** Gives a message its index and a new epoch, unless its session is over. */
    void send(Session to, FromController.Builder message) {
        if (to != session) {
            return;
        } else if (message.hasClose()) {
            close(to.id, message.getClose());
            return;
        }
        to.resumed |= message.hasResume();
        if (message.hasResume() && to.isAgent()) {
            to.subscriber.beginFeed();
            to.term.wantBeat();
        }
        write(message.setSession(to.id)
                .setIndex(to.subscriber.nextMessage())
                .setTerm(to.term.number)
                .setSequence(to.term.nextSequence()));
    }

    void sweep(long nowNanos) {
        if (session != null && shard.readUntilNanos() - session.lastNonceNanos > Protocol.SESSION_SILENCE_NANOS) {
            closeBroken(session);
        }
        // An agent without a lease sends greetings, which mark it instead.
        if (session != null && session.isAgent() && session.leasedNonces > 0) {
            shard.watchdog.reached.mark(session.host(), nowNanos);
            if (session.leasedNonces >= NONCES_OF_A_LASTING_LEASE) {
                brokenSessions = 0;
                shard.watchdog.served.mark(session.host(), nowNanos);
            }
            session.leasedNonces = 0;
        }
        if (node != null && comparisonNanos.isPresent() && nowNanos - comparisonNanos.getAsLong() >= 0) {
            comparisonNanos = OptionalLong.empty();
            compareAgain(node);
        }
        if (shard.readUntilNanos() - heardNanos > CONNECTION_SILENCE_NANOS) {
            connection.close();
        }
    }

    private void greeted(Hello hello, long nowNanos) throws BadMessageException {
        if (node == null) {
            NodeId claimed =
                    NodeId.parse(hello.getNode()).orElseThrow(() -> new BadMessageException("it names no node"));

            if (!connection.isFrom(claimed)) {
                throw new BadMessageException("it speaks for " + claimed + " without that node's certificate");
            }
            if (hello.getVersion() != Protocol.VERSION) {
                // So that the other side can name the cause too.
                sendStanding();
                throw new BadMessageException(
                        claimed + " speaks protocol version " + hello.getVersion() + ", and this controller "
                                + Protocol.VERSION + ", so it works alone. Upgrade both to the same release");
            }
            checkTopology(claimed, hello);
            node = claimed;
        } else if (!hello.getTopology().equals(topology)) {
            topologyChanged(nowNanos);
        }
        topology = hello.getTopology();
        if (!shard.topologyCheck().lists(node)) {
            sendStanding();
            return;
        }
        if (++greetings >= GREETINGS_THAT_PROVE_HEARING && node.role() == NodeId.Role.AGENT) {
            shard.watchdog.reached.mark(node.index(), nowNanos);
            if (session != null && session.subscriber.lags(hello.getHeldSequence(), nowNanos)) {
                shard.watchdog.distant.mark(node.index(), nowNanos);
            }
        }
        Term term = shard.term();
        if (term != null) {
            shard.watchdog.termAudit.greeted(node, hello, term.number, term.lastSequence(), nowNanos);
        }
        sendStanding();
    }

    private void checkTopology(NodeId claimed, Hello hello) throws BadMessageException {
        Optional<TopologyCheck.Objection> found = shard.topologyCheck().judge(claimed, hello.getTopology());
        if (found.isEmpty()) {
            return;
        }
        objection = found.get().text();
        if (!found.get().refused()) {
            LOG.warn("{}", objection);
            return;
        }
        write(FromController.newBuilder()
                .setStanding(Standing.newBuilder().setVersion(Protocol.VERSION).setObjection(objection)));
        throw new BadMessageException(objection);
    }

    private void compareAgain(NodeId from) {
        Optional<TopologyCheck.Objection> found = shard.topologyCheck().judge(from, topology);
        String text = found.map(TopologyCheck.Objection::text).orElse("");
        if (!text.equals(objection)) {
            objection = text;
            found.ifPresent(present -> LOG.warn("{}", present.text()));
            sendStanding();
        }
        if (found.isPresent() && found.get().refused()) {
            connection.close();
        }
    }

    private void route(NodeId from, ToController message, long nowNanos) throws BadMessageException {
        Term term = shard.term();
        // A receiver's session ids ascend, so a repeat of a first message cannot reopen a session that has ended.
        if (message.getSession() > lastSessionId
                && term != null
                && message.getIndex() == 0
                && message.hasNonce()
                && shard.topologyCheck().lists(from)) {
            endSession();
            lastSessionId = message.getSession();
            session = new Session(message.getSession(), from, term, this, new Subscriber(connection));
        }
        Session current = session;
        if (current == null || current.id != message.getSession()) {
            if (!message.hasClose()) {
                close(message.getSession());
            }
        } else if (message.getIndex() == current.received) {
            current.received++;
            handle(current, message, nowNanos);
        } else if (message.getIndex() > current.received && !message.hasClose()) {
            closeBroken(current);
        }
    }

    private void handle(Session current, ToController message, long nowNanos) throws BadMessageException {
        int bytes = message.hasObservation() || message.hasCounters() ? message.getSerializedSize() : 0;
        switch (message.getBodyCase()) {
            case NONCE -> askedForLease(current, message, nowNanos);
            case JOIN -> {
                require(current.subscriber.hasKeys() && !current.joined, message);
                current.joined = true;
                shard.submit(new PeerEvent.Joined(current, message.getJoin()));
            }
            case REPORT -> {
                require(current.resumed && current.isAgent(), message);
                reported(current, message.getReport(), message.getFollowsReport());
            }
            case OBSERVATION -> {
                require(current.resumed && current.isAgent(), message);

                submitSoftState(new PeerEvent.Observed(current, withShortNames(message.getObservation()), bytes));
            }
            case COUNTERS -> {
                require(current.resumed && !current.isAgent(), message);
                submitSoftState(new PeerEvent.Counted(current, message.getCounters(), bytes));
            }
            case CLOSE -> {
                if (message.getClose().getForGood() && current.isAgent()) {
                    shard.submit(
                            new PeerEvent.Departed(current, message.getClose().getRenamed()));
                }
                endSession();
            }
            default -> require(false, message);
        }
    }

    private void askedForLease(Session current, ToController message, long nowNanos) throws BadMessageException {
        require(message.getNonce() == current.subscriber.lastNonce() + 1, message);
        current.subscriber.asked(current.term.nextRound(), message.getLeasedNonces() > 0);
        current.subscriber.sawGap(message.getGapSequence());
        current.lastNonceNanos = nowNanos;
        current.suspended = current.resumed && message.getLeasedNonces() == 0;
        current.leasedNonces = Math.max(current.leasedNonces, message.getLeasedNonces());
        if (current.resumed && current.isAgent() && !current.confirmedLedger && !message.getDoubtsLedger()) {
            current.confirmedLedger = true;
            shard.submit(new PeerEvent.ConfirmedLedger(current));
        }
    }

    private void reported(Session current, Report report, boolean followsReport) throws BadMessageException {
        Admission admission = current.term.admission;
        int bytes = report.getSerializedSize();
        current.refused =
                (followsReport && current.refused) || !admission.admitReport(bytes, report.getTransfersCount() > 0);
        if (current.refused) {
            refuse(current, 0);
            return;
        }
        int reserved = 0;
        try {
            List<Transfers> batches = ReportReader.read(report, current.nextSequence);
            int transfers = ReportReader.countTransfers(batches);
            if (!admission.room.reserve(transfers)) {
                admission.dropped(bytes, 0);
                refuse(current, Math.min(transfers, admission.room.left()));
                return;
            }
            reserved = transfers;
            for (Transfers batch : batches) {
                current.nextSequence = batch.getFirstSequence() + batch.getSizeBytesCount();
            }
            shard.submit(new PeerEvent.Reported(current, report.toByteString(), transfers, batches, report));
        } catch (BadMessageException | RuntimeException e) {
            admission.dropped(bytes, reserved);
            throw e;
        }
    }

    private void refuse(Session current, long room) {
        current.refused = true;
        shard.meters.reportsRefused.increment();
        send(
                current,
                FromController.newBuilder().setRefusal(Refusal.newBuilder().setRoom((int) room)));
    }

    /** The planner keeps and shows these names, and cannot count on every agent to have bounded them. */
    private static Observation withShortNames(Observation observation) {
        Observation checked = observation;
        for (int i = 0; i < observation.getDemandsCount(); i++) {
            Demand demand = observation.getDemands(i);
            if (demand.getName().length() > NAME_LENGTH_MAX) {
                checked = checked.toBuilder()
                        .setDemands(i, demand.toBuilder().setName(Names.printable(demand.getName())))
                        .build();
            }
        }
        return checked;
    }

    private void submitSoftState(PeerEvent.Admitted request) {
        if (request.session().term.admission.admitSoftState(request.bytes())) {
            shard.submit(request);
        } else {
            close(request.session().id);
        }
    }

    private void require(boolean allowed, ToController message) throws BadMessageException {
        if (!allowed) {
            throw new BadMessageException(node + " may not send " + message.getBodyCase() + " now");
        }
    }

    /** An agent that loses its connection tries another relay. */
    private void closeBroken(Session broken) {
        close(broken.id);
        if (broken.isAgent() && ++brokenSessions >= BROKEN_SESSIONS_MAX) {
            connection.close();
        }
    }

    private void close(long sessionId) {
        close(sessionId, Close.getDefaultInstance());
    }

    private void close(long sessionId, Close close) {
        if (session != null && session.id == sessionId) {
            endSession();
        }
        write(FromController.newBuilder().setSession(sessionId).setClose(close));
    }

    private void endSession() {
        if (session != null && session.joined) {
            shard.submit(new PeerEvent.Left(session));
        }
        session = null;
    }

    private void sendStanding() {
        Term term = shard.term();
        write(FromController.newBuilder()
                .setStanding(Standing.newBuilder()
                        .setVersion(Protocol.VERSION)
                        .setLeadingTerm(term == null ? 0 : term.number)
                        .setReplicas(term == null ? shard.watchdog.replicaCount : term.replicaCount)
                        .setObjection(objection)));
    }

    private void write(FromController.Builder message) {
        connection.send(message.build());
    }
}
