package io.foreflow.protocol.receiver;

import com.google.protobuf.ByteString;
import io.foreflow.common.history.History;
import io.foreflow.common.model.Epoch;
import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Close;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.FromController;
import io.foreflow.wire.FromController.BodyCase;
import io.foreflow.wire.Join;
import io.foreflow.wire.Machine;
import io.foreflow.wire.Resume;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What agents and switches have in common: finding the leader, holding a lease from it, and refusing whatever is stale.
 * One thread owns it, and it knows no socket and no clock.
 *
 * <p>It has at most one session. A leader that is late only suspends guidance: the session goes on, and the next prompt frame
 * restores it. Whatever else goes wrong ends the session, and a new one starts from nothing, as at every start.
 */
public abstract sealed class Receiver permits AgentReceiver, SwitchReceiver {
    /** A leader stamps every nonce of a receiver that has no lease, so a way that brings only its answers is losing frames. */
    private static final int ANSWERS_WITHOUT_FRAME_MAX = 3;

    /** Why a lease ended. The first two leave the session as it is. */
    enum Lapse {
        EXPIRED,
        UNANSWERED,
        DISCONNECTED,
        SUPERSEDED,
        CLOSED,
        MESSAGE_LOST,
        STALE,
        TRANSFERS_CANCELLED
    }

    /**
     * For status pages and metrics.
     *
     * @param controller whom the session is with, or -1
     * @param term of the newest epoch held
     */
    public record Status(boolean leased, int controller, long term, long lapses, long epochsRefused) {}

    final History history;

    final Safeguards safeguards;

    private final ControllerLinks wire;
    private final RandomGenerator random;

    private final Function<ByteString, ExcerptCipher> ciphers;
    private final Replicas replicas;
    private final Backoff backoff;
    private final Renewals renewals;

    /** Not stored: after a start, the first answer to a fresh nonce comes from the current leader, and sets it. */
    private Epoch held = Epoch.NONE;

    private @Nullable Session session;

    /** Whether the subclass was last told that guidance applies. */
    private boolean guided;

    private Supplier<List<Machine.Card>> cards = List::of;
    private Close closing = Close.getDefaultInstance();
    private long leasedNonces;
    private long incarnation;
    private long lastSessionId;
    private long triedTerm;
    private long lapses;
    private long epochsRefused;

    Receiver(NodeId self, ReceiverIo surroundings, long nowNanos) {
        this.history = surroundings.history();
        this.safeguards = surroundings.safeguards();
        this.ciphers = surroundings.ciphers();
        this.wire = surroundings.wire();
        this.random = surroundings.random();
        this.backoff = new Backoff(surroundings.random(), nowNanos);
        this.replicas = new Replicas(self, surroundings.controllers(), surroundings.topology(), wire, () -> held);
        beginIncarnation();
        this.lastSessionId = random.nextLong(Long.MAX_VALUE / 2);
        this.renewals = new Renewals(random, nowNanos);
    }

    /** A join that says how far leaders have told this receiver that their ledger has got. */
    Join.Builder witness() {
        return Join.newBuilder();
    }

    /** Whether the ledger has cancelled transfers of this incarnation that are still live. */
    boolean isCancelledBy(Resume resume) {
        return false;
    }

    /** Whether some live transfer that was once acknowledged is still on its way back into the ledger. */
    boolean isRestoring() {
        return false;
    }

    /** Called with no session, when this process has begun a new incarnation, of which the ledger knows nothing. */
    void reincarnated() {}

    /** A session has begun. Guidance applies from now, unless {@link #lapsed} follows at once. */
    abstract void resumed(Resume resume, long nowNanos);

    /** Takes a message whose epoch has passed. During a lapse, its guidance must be kept and not used. */
    abstract void told(FromController message, long nowNanos);

    /** Takes an item of the feed, in the same way. */
    void advised(Advice item, long nowNanos) {}

    /** This many of the session's reports are committed, and so is the leader's log up to this position. */
    void stamped(int acknowledged, long committed, long nowNanos) {}

    abstract void lapsed(long nowNanos);

    /** What was kept through a lapse applies again. */
    abstract void restored(long nowNanos);

    /** A session that had been resumed is over. */
    void sessionEnded() {}

    /** Called just after each request for renewal in a resumed session. What is sent now shares its packet. */
    void renewing(long nowNanos) {}

    /** How much longer the leader may take over what it owes, apart from renewals. */
    long patienceNanos(long nowNanos) {
        return Long.MAX_VALUE;
    }

    /** Whether guidance holds at this instant, even if the timer that would end it is late. */
    public final boolean isLeased(long nowNanos) {
        return leaseLeftNanos(nowNanos) > 0;
    }

    /** For how long guidance holds if nothing more is heard. Not positive without a lease. */
    public final long leaseLeftNanos(long nowNanos) {
        return session != null && guided ? remainingNanos(session, nowNanos) : 0;
    }

    public final Status status() {
        return new Status(guided, session == null ? -1 : session.controller, held.term(), lapses, epochsRefused);
    }

    /** The time that TLS took shows how far behind the controller is. */
    public final void connected(int controller, long handshakeNanos, long nowNanos) {
        replicas.connected(controller, handshakeNanos, nowNanos);
    }

    public final void disconnected(int controller, long nowNanos) {
        replicas.disconnected(controller);
        if (session != null && session.controller == controller) {
            end(Lapse.DISCONNECTED, nowNanos);
        }
    }

    /** Its joins name these, by which a leader knows its machine after a reboot. */
    public final void showCards(Supplier<List<Machine.Card>> ofThisMachine) {
        cards = ofThisMachine;
    }

    /** Tells the leader that this process is ending, so that its place need not be kept. It opens no further session. */
    public final void leave(boolean isRenamed, long nowNanos) {
        closing = Close.newBuilder().setForGood(true).setRenamed(isRenamed).build();
        if (session != null) {
            end(Lapse.CLOSED, nowNanos);
        }
    }

    /** Returns how long it may be until the next call. No other method makes that time shorter. */
    public final long tick(long nowNanos) {
        expire(nowNanos);
        if (renewals.takeIfDue(nowNanos)) {
            probe(nowNanos);
            if (session == null) {
                if (backoff.isOver(nowNanos)) {
                    open(nowNanos);
                }
            } else {
                askForLease(session, nowNanos);
                if (isResumed()) {
                    renewing(nowNanos);
                }
            }
        }
        long untilRenewalNanos = renewals.untilDueNanos(nowNanos);
        return guided ? Math.min(untilRenewalNanos, leaseLeftNanos(nowNanos)) : untilRenewalNanos;
    }

    public final void received(int controller, FromController message, long nowNanos) {
        expire(nowNanos);
        Session current = session != null && session.controller == controller ? session : null;
        if (message.hasFrame()) {
            if (current != null) {
                fed(current, message.getFrame(), nowNanos);
            }
            return;
        }
        replicas.heard(controller, message, nowNanos);
        Epoch epoch = new Epoch(message.getTerm(), message.getSequence());
        if (message.hasStanding()) {
            standing(controller, replicas.claims(controller, message.getStanding()), nowNanos);
        } else if (current == null || current.id != message.getSession()) {
            if (!message.hasClose()) {
                refuse(controller, epoch, message.getBodyCase(), "no_session");
            }
        } else if (message.hasClose()) {
            end(Lapse.CLOSED, nowNanos);
        } else if (message.getIndex() > current.received) {
            end(Lapse.MESSAGE_LOST, nowNanos);
        } else if (message.getIndex() < current.received) {
            refuse(controller, epoch, message.getBodyCase(), "repeat");
        } else if (passesFence(current, epoch, message.getBodyCase())) {
            accept(current, epoch, message.getBodyCase(), nowNanos);
            take(current, message, nowNanos);
        } else {
            end(Lapse.STALE, nowNanos);
        }
    }

    /** Whether a leader takes this receiver's reports, as it does during a lapse too. */
    final boolean isResumed() {
        return session != null && session.resumed;
    }

    /** Does nothing without a session. */
    final void send(ToController.Builder message) {
        if (session != null) {
            wire.send(
                    session.controller,
                    message.setSession(session.id).setIndex(session.sent++).build());
        }
    }

    /** Call just before sending a report, so that the next nonce shares its packet. */
    final void renewEarly(long nowNanos) {
        Session current = session;
        if (current != null && renewals.takeEarly(nowNanos)) {
            askForLease(current, nowNanos);
            probe(nowNanos);
        }
    }

    final long incarnation() {
        return incarnation;
    }

    final long heldTerm() {
        return held.term();
    }

    private void beginIncarnation() {
        // 53 bits, so that every reader of a history's JSON sees the same number.
        incarnation = random.nextLong(1, 1L << 53);
        history.record("receiver_started", "incarnation", incarnation);
    }

    private void askForLease(Session current, long nowNanos) {
        leasedNonces += guided ? 1 : 0;
        ToController.Builder nonce = ToController.newBuilder()
                .setIndex(current.sent)
                .setNonce(current.lease.nextNonce(nowNanos))
                .setDoubtsLedger(!current.resumed || isRestoring())
                .setLeasedNonces(leasedNonces)
                .setGapSequence(current.gapSequence);
        boolean isRoutine = !nonce.getDoubtsLedger() && current.gapSequence == 0;
        send(isRoutine ? nonce.setSealedNonce(current.sealNonce(nonce)) : nonce);
    }

    private void probe(long nowNanos) {
        if (session != null && guided) {
            replicas.postponeProbe(session.controller, nowNanos);
        }
        replicas.tick(nowNanos);
    }

    private void standing(int controller, long leadingTerm, long nowNanos) {

        if (session != null
                && (leadingTerm > session.claimedTerm || (controller == session.controller && leadingTerm == 0))) {
            end(Lapse.SUPERSEDED, nowNanos);
        } else if (session != null
                && controller == session.controller
                && ++session.answersWithoutFrame > ANSWERS_WITHOUT_FRAME_MAX + replicas.graceOf(controller)) {
            replicas.reconnect(controller);
        }
        // A new leader is asked at once. One that has been tried waits for a tick, and for the backoff.
        if (session == null && leadingTerm > triedTerm) {
            open(nowNanos);
        }
    }

    private void open(long nowNanos) {
        int controller = replicas.likeliestLeader();
        long term = replicas.termOf(controller);
        if (term != 0 && !closing.getForGood() && safeguards.fence().admits(new Epoch(term, Long.MAX_VALUE), held)) {
            Lease lease = new Lease(safeguards.leaseNanos(), nowNanos);
            backoff.opened(term > triedTerm, nowNanos);
            triedTerm = term;
            session = new Session(++lastSessionId, controller, term, lease);
            askForLease(session, nowNanos);
        }
    }

    private void take(Session current, FromController message, long nowNanos) {
        current.received++;
        if (message.hasKeys()) {
            current.use(
                    new Seal(message.getKeys().getStamps()),
                    ciphers.apply(message.getKeys().getExcerpts()));

            Join.Builder join =
                    witness().setTerm(held.term()).setSequence(held.sequence()).setIncarnation(incarnation);
            cards.get().forEach(card -> join.getMachineBuilder().addCards(card));
            send(ToController.newBuilder().setJoin(join));
        } else if (current.resumed) {
            told(message, nowNanos);
        } else if (message.hasResume() && isCancelledBy(message.getResume())) {
            // The ledger takes each sequence number once, so the transfers can only come back under another name.
            end(Lapse.TRANSFERS_CANCELLED, nowNanos);
            beginIncarnation();
            reincarnated();
        } else if (message.hasResume()) {
            current.resumed = true;

            history.record("session_began", "controller", current.controller, "term", held.term());
            boolean leased = beginLease(current, nowNanos);
            resumed(message.getResume(), nowNanos);
            if (!leased) {
                lapsed(nowNanos);
            }
        }
    }

    /** A frame renews the lease only of a receiver that has everything which the leader sent before it. */
    private void fed(Session current, FeedFrame frame, long nowNanos) {
        Optional<Session.Authentic> authentic = current.verify(frame);
        if (authentic.isEmpty()) {
            refuse(current.controller, Epoch.NONE, BodyCase.FRAME, "wrong_seal");
            return;
        }
        Stamp stamp = authentic.get().stamp();
        Excerpt excerpt = authentic.get().excerpt();
        Epoch epoch = new Epoch(excerpt.getTerm(), excerpt.getSequence());
        if (!passesFence(current, epoch, BodyCase.FRAME)) {
            return;
        }
        if (stamp.messages() - (int) current.received > 0) {
            end(Lapse.MESSAGE_LOST, nowNanos);
            return;
        } else if (excerpt.getStart() > current.position) {
            refuse(current.controller, epoch, BodyCase.FRAME, "gap");
            current.gapSequence = Math.max(current.gapSequence, epoch.sequence());
            return;
        }
        current.gapSequence = 0;
        if (held.isOlderThan(epoch)) {
            current.answersWithoutFrame = 0;
        }
        current.lease.renew(stamp.nonce(), excerpt.getShortenedNanos());
        accept(current, epoch, BodyCase.FRAME, nowNanos);
        if (excerpt.getEnd() > current.position) {
            current.position = excerpt.getEnd();
            excerpt.getItemsList().forEach(item -> advised(item, nowNanos));
        }
        if (current.resumed) {
            stamped(stamp.acknowledged(), excerpt.getCommitted(), nowNanos);
            if (!guided && beginLease(current, nowNanos)) {
                restored(nowNanos);
            }
        }
    }

    private boolean passesFence(Session current, Epoch epoch, BodyCase kind) {
        boolean admitted = safeguards.fence().admits(epoch, held);
        if (!admitted) {
            refuse(current.controller, epoch, kind, "older_epoch");
        }
        return admitted;
    }

    /** What comes after the lease has run out is only kept. It is accepted with the frame that renews the lease, if one does. */
    private void accept(Session current, Epoch epoch, BodyCase kind, long nowNanos) {
        held = epoch;
        if (history.isKept() && current.lease.remainingNanos(nowNanos) > 0) {
            long ageMicros = current.lease.ageNanos(nowNanos) / 1000;
            history.recordAt(
                    nowNanos, "epoch_accepted", fields(current.controller, epoch, kind, "nonce_age_us", ageMicros));
        }
    }

    /** No lease begins that could end before the next tick, which would notice too late. */
    private boolean beginLease(Session current, long nowNanos) {
        guided = remainingNanos(current, nowNanos) >= Protocol.RENEWAL_NANOS;
        if (guided) {
            history.record("lease_began", "controller", current.controller, "term", held.term());
        }
        return guided;
    }

    private long remainingNanos(Session current, long nowNanos) {
        return Math.min(current.lease.remainingNanos(nowNanos), patienceNanos(nowNanos));
    }

    private void expire(long nowNanos) {
        if (guided && session != null && remainingNanos(session, nowNanos) <= 0) {
            suspend(session.lease.remainingNanos(nowNanos) <= 0 ? Lapse.EXPIRED : Lapse.UNANSWERED, nowNanos);
        }
    }

    private void suspend(Lapse cause, long nowNanos) {
        if (guided) {
            guided = false;
            leasedNonces = 0;
            lapses++;
            lapsed(nowNanos);
            history.record("lease_ended", "term", held.term(), "cause", lowerCase(cause));
        }
    }

    private void end(Lapse cause, long nowNanos) {
        boolean wasResumed = isResumed();
        send(ToController.newBuilder().setClose(closing));
        session = null;
        backoff.ended(nowNanos);
        if (wasResumed) {
            sessionEnded();
        }
        suspend(cause, nowNanos);
    }

    public void hastenProbes(long nowNanos) {
        replicas.hastenProbes(nowNanos);
    }

    public void topologyChanged(TopologySummary summary) {
        replicas.topologyChanged(summary);
    }

    private void refuse(int controller, Epoch epoch, BodyCase kind, String cause) {
        epochsRefused++;
        history.record("epoch_refused", fields(controller, epoch, kind, "cause", cause));
    }

    private static Object[] fields(int controller, Epoch epoch, BodyCase body, String name, Object value) {
        String kind = lowerCase(body);
        long term = epoch.term();
        long sequence = epoch.sequence();
        return new Object[] {"controller", controller, "term", term, "sequence", sequence, "kind", kind, name, value};
    }

    static String lowerCase(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
