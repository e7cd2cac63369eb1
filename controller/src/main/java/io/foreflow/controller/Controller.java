package io.foreflow.controller;

import io.foreflow.consensus.ReplicatedLog;
import io.foreflow.consensus.StateMachine;
import io.foreflow.control.Protocol;
import io.foreflow.core.history.History;
import io.foreflow.core.model.Topology;
import io.foreflow.planner.PlanView;
import io.foreflow.planner.Planner;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's logic, with no socket, thread or clock of its own. Three kinds of thread drive it: the log's, through
 * {@link StateMachine}; one for each {@link Lane}; and the planning thread, through {@link #runCycle}. A simulation may
 * play them all on one.
 */
public final class Controller implements StateMachine {
    /** The longest that the planning thread may idle. */
    public static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Past this, what is admitted might not be answered within a lease. */
    private static final long LATE_NANOS = Protocol.LEASE_NANOS * 3 / 8;

    /**
     * What a controller is made from.
     *
     * @param planners gives a new planner for each term
     * @param transfersMax announcements are refused while this many transfers are live
     * @param lanes a single thread for each lane
     * @param wake asks, from any thread, for {@link #runCycle} to be called soon
     */
    public record Parts(
            Topology topology,
            Supplier<Planner> planners,
            long transfersMax,
            List<? extends Executor> lanes,
            Runnable wake,
            LongSupplier clockNanos,
            History history,
            MeterRegistry registry) {}

    /**
     * What a leader can say of its term.
     *
     * @param term 0 while this replica does not lead
     * @param inOffice whether every older leader's lease is known to be over
     * @param waitingBytes of messages that are admitted and not yet answered
     */
    public record Leadership(long term, boolean inOffice, int agentsLeased, int switchesLeased, long waitingBytes) {
        static final Leadership NONE = new Leadership(0, false, 0, 0, 0);
    }

    private record Tenure(Term term, Office office) {}

    private final Parts parts;
    private final Ledger ledger;
    private final Meters meters;
    private final List<Lane> lanes;

    private volatile long leadingTerm;
    private volatile Leadership leadership = Leadership.NONE;

    // The planning thread's.
    private @Nullable Tenure tenure;
    private long roundNanos;
    private long sweptNanos;

    public Controller(Parts parts) {
        this.parts = parts;
        this.ledger = new Ledger(parts.history());
        this.meters = new Meters(parts.registry());
        Roster roster = Roster.of(parts.topology());
        this.lanes = parts.lanes().stream()
                .map(thread -> new Lane(thread, roster, meters, parts.wake()))
                .toList();
        this.sweptNanos = parts.clockNanos().getAsLong();
        this.roundNanos = sweptNanos;
    }

    /** In the order of {@link Parts#lanes}. */
    public List<Lane> lanes() {
        return lanes;
    }

    public Ledger ledger() {
        return ledger;
    }

    /** As of the last cycle. Safe from any thread. */
    public Leadership leadership() {
        return leadership;
    }

    /**
     * Does a bounded piece of the planning thread's work. Returns true if more is ready; otherwise the caller may wait
     * for a wake, or for {@link #ROUND_NANOS}.
     */
    public boolean runCycle(ReplicatedLog log) {
        long nowNanos = parts.clockNanos().getAsLong();
        long wanted = leadingTerm;
        if (wanted != (tenure == null ? 0 : tenure.term().number)) {
            tenure = wanted == 0 ? null : begin(wanted, log);
            Term term = tenure == null ? null : tenure.term();
            lanes.forEach(lane -> lane.lead(term));
        }
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            lanes.forEach(lane -> lane.sweep(nowNanos));
        }
        if (tenure == null) {
            leadership = Leadership.NONE;
            return false;
        }
        Office office = tenure.office();
        boolean busy = office.runCycle();
        long delayNanos = office.delayNanos(nowNanos);
        tenure.term().admission.setLate(delayNanos > LATE_NANOS);
        // Rounds start here and nowhere else, so a stuck planner or a stuck disk renews nobody's lease.
        if (nowNanos - roundNanos >= ROUND_NANOS && delayNanos < Protocol.LEASE_NANOS) {
            roundNanos = nowNanos;
            startRound(tenure.term(), log);
        }
        leadership = office.leadership();
        return busy;
    }

    /** On the planning thread. Empty unless this replica leads. */
    Optional<PlanView> viewPlan() {
        return Optional.ofNullable(tenure).map(held -> held.office().view());
    }

    @Override
    public void apply(byte[] entry) {
        ledger.apply(entry);
    }

    @Override
    public Snapshot snapshot() {
        return ledger.snapshot();
    }

    @Override
    public void restore(InputStream in) throws IOException {
        ledger.restore(in);
    }

    @Override
    public void startLeading(long term) {
        ledger.recordKnown(term);
        leadingTerm = term;
        parts.wake().run();
    }

    @Override
    public void stopLeading() {
        parts.history().record("stopped_leading", "term", leadingTerm);
        leadingTerm = 0;
        parts.wake().run();
    }

    private Tenure begin(long number, ReplicatedLog log) {
        Term term = new Term(number, new Admission(() -> ledger.size() >= parts.transfersMax()));
        Proposals proposals = new Proposals(log, number, meters, parts.wake());
        return new Tenure(term, new Office(term, ledger, proposals, meters, parts));
    }

    /** One question to the quorum answers every nonce that has arrived so far. */
    private void startRound(Term term, ReplicatedLog log) {
        long round = term.startRound();
        log.confirmLeadership(term.number).thenRun(() -> lanes.forEach(lane -> lane.confirm(term, round)));
    }
}
