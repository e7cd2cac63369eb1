package io.foreflow.controller.core;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.controller.health.TermAudit;
import io.foreflow.controller.health.Watchdog;
import io.foreflow.controller.intake.Admission;
import io.foreflow.controller.intake.LedgerRoom;
import io.foreflow.controller.intake.TopologyCheck;
import io.foreflow.controller.ledger.Completeness;
import io.foreflow.controller.ledger.FeatureLevel;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.raft.StateMachine;
import io.foreflow.controller.raft.StateMachine.Snapshot;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.transfers.TransferTable;
import io.foreflow.wire.AgentReport;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's logic, with no socket, thread or clock of its own. Seven kinds of thread drive it: the log's, through
 * {@link StateMachine}; one for each {@link IoShard}; the leader loop's, through {@link #runLeader}; the ledger's, through
 * {@link #runLedger}; the planning thread, through {@link #runPlanner}; the ordering thread, through {@link #runOrdering}; and the watchdog's, through {@link #runWatchdog}.
 * A simulation may play them all on one.
 */
public final class Controller implements StateMachine {
    /** The longest that the leader loop and the planning thread may idle. */
    public static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A beat may cost a stamp for every host, and its relay a packet, so larger clusters leave longer gaps, of up to a round. */
    private static final long BEAT_GAP_NANOS_PER_HOST = TimeUnit.MICROSECONDS.toNanos(4);

    /**
     * What a controller is made from.
     *
     * @param planners gives a new planner for each term
     * @param transfersMax announcements are refused while this many transfers are live
     * @param shards a single thread for each of its first shards
     * @param wakeLeader asks, from any thread, for {@link #runLeader} to be called soon
     * @param wakePlanner the same for {@link #runPlanner}
     */
    public record Parts(
            Topology topology,
            Supplier<Planner> planners,
            long transfersMax,
            List<? extends Executor> shards,
            Runnable wakeLeader,
            Runnable wakePlanner,
            LongSupplier clockNanos,
            InstantSource wallClock,
            History history,
            MeterRegistry registry) {}

    /**
     * What a leader can say of its term.
     *
     * @param term 0 while this replica does not lead
     * @param active whether every older leader's lease is known to be over, and nothing here has stalled
     * @param rollCallOver whether every agent has confirmed the ledger in this term, or has been given up
     * @param hostsAwaited those whose agents have done neither
     */
    public record Leadership(
            long term,
            boolean active,
            int agentsLeased,
            int switchesLeased,
            boolean rollCallOver,
            int hostsAwaited,
            long absentTransfers) {
        static final Leadership NONE = new Leadership(0, false, 0, 0, false, 0, 0);
    }

    private record Tenure(Term term, LeaderLoop leaderLoop, Planning planning) {}

    private final Ledger ledger;
    private final Meters meters;
    private final Watchdog watchdog;
    private final OrderingQueue ordering;
    private final List<IoShard> shards = new CopyOnWriteArrayList<>();

    /** The leader loop replaces these by the next ones. */
    private volatile Parts parts;

    private volatile Parts nextParts;
    private volatile ObjIntConsumer<AgentReport> agentReports = (report, host) -> {};
    private volatile Runnable beforeLeading = () -> {};
    private volatile long leadingTerm;
    private volatile @Nullable Tenure tenure;
    private volatile Leadership leadership = Leadership.NONE;

    private volatile List<? extends Executor> shardThreads;

    // The leader loop's.
    private long beatNanos;
    private long roundNanos;
    private long sweptNanos;

    public Controller(Parts parts) {
        this.parts = parts;
        this.ledger = new Ledger(parts.history());
        this.meters = new Meters(parts.registry());
        this.watchdog = new Watchdog(parts.clockNanos().getAsLong());
        this.ordering = new OrderingQueue(parts.clockNanos(), watchdog.ordering);
        this.nextParts = parts;
        this.shardThreads = parts.shards();
        addShards();
        this.sweptNanos = parts.clockNanos().getAsLong();
        this.roundNanos = sweptNanos;
        this.beatNanos = sweptNanos;
    }

    /** The least time from one beat of the feed to the next. */
    public static long beatGapNanos(Topology topology) {
        return Math.min(ROUND_NANOS, topology.hosts().size() * BEAT_GAP_NANOS_PER_HOST);
    }

    /** In the order of their threads. */
    public List<IoShard> shards() {
        return shards;
    }

    public Ledger ledger() {
        return ledger;
    }

    public TermAudit termAudit() {
        return watchdog.termAudit;
    }

    /**
     * Goes on with a topology that keeps every host's number. Every session goes on. Safe from any thread.
     */
    public void changeTopology(Topology topology, Supplier<Planner> planners) {
        nextParts = new Parts(
                topology,
                planners,
                parts.transfersMax(),
                parts.shards(),
                parts.wakeLeader(),
                parts.wakePlanner(),
                parts.clockNanos(),
                parts.wallClock(),
                parts.history(),
                parts.registry());
    }

    /** Its next cycle adds a shard for each of these threads beyond those that it has. Safe from any thread. */
    public void growOnto(List<? extends Executor> threads) {
        shardThreads = threads;
    }

    /** As of the last cycle. Safe from any thread. */
    public Leadership leadership() {
        Leadership last = leadership;
        return watchdog.isStalled()
                ? new Leadership(last.term(), false, 0, 0, false, last.hostsAwaited(), last.absentTransfers())
                : last;
    }

    /** Safe from any thread. */
    public Completeness completeness() {
        if (ledger.loss().recovering()) {
            return Completeness.RECOVERING;
        }
        return leadership().rollCallOver() ? Completeness.COMPLETE : Completeness.UNCONFIRMED;
    }

    /** Whether one of its threads, or its log, has made no progress for a second. Safe from any thread. */
    public boolean isStalled() {
        return watchdog.isStalled();
    }

    /** Whether it was elected, and may not begin while a replica runs an earlier release. Safe from any thread. */
    public boolean awaitsUpgrade() {
        return leadingTerm != 0 && tenure == null && watchdog.hasOlderPeer();
    }

    /** Whether it has known no leader for so long that the cluster may have gone on without it. Safe from any thread. */
    public boolean isAdrift() {
        return watchdog.isAdrift();
    }

    /** Takes the first second of the authority that this replica signs with. Safe from any thread. */
    public void signsWith(long authoritySeconds) {
        watchdog.authoritySeconds = authoritySeconds;
    }

    /** Gives up leadership if another replica would serve better. Call it at least four times a second. */
    public void runWatchdog(ReplicatedLog log) {
        watchdog.lookIfDue(log, parts.clockNanos().getAsLong());
    }

    /** Does all that the leader loop has to do. Returns how long the caller may then wait for a wake. */
    public long runLeader(ReplicatedLog log) {
        watchdog.leaderLoop.step();
        followTopology();
        addShards();
        Tenure held = followLog(log);
        long nowNanos = parts.clockNanos().getAsLong();
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            shards.forEach(IoShard::sweep);
        }
        if (held == null) {
            if (awaitsUpgrade()) {
                watchdog.awaitedUpgrade();
            }
            leadership = Leadership.NONE;
            return ROUND_NANOS;
        }
        held.leaderLoop().runCycle(nowNanos, held.leaderLoop().isActive() ? 0 : log.quietNanos(held.term().number));
        if (held.leaderLoop().maySteer(nowNanos) && nowNanos - roundNanos >= ROUND_NANOS) {
            roundNanos = nowNanos;
            watchdog.renewals.step();
            startRound(held.term(), log);
        } else if (held.term().lateNanos(nowNanos) >= Protocol.LEASE_NANOS) {
            watchdog.awaitedPlanner();
        }
        leadership = leadershipOf(held);
        return beatIfDue(held.term(), nowNanos);
    }

    /** Enters what has been committed, and looks up the books of those who have joined. Call it every {@link #ROUND_NANOS}. */
    public void runLedger() {
        watchdog.ledger.step();
        Tenure held = tenure;
        if (held == null) {
            ledger.catchUp();
            return;
        }
        Term term = held.term();
        // Each book is whole once these joins are entered. After a failover, the last to join would otherwise wait for
        // the first ones' reports.
        int joiners = term.awaitingBook.size();
        term.admission.room.settle(ledger::catchUp);
        for (; joiners > 0; joiners--) {
            PeerEvent.Joined joined = term.awaitingBook.remove();
            Session session = joined.session();
            TransferTable live = session.isAgent() ? ledger.enteredTransfersOf(session.host()) : new TransferTable();
            boolean goneBack = session.isAgent() && ledger.hasGoneBack(session.host(), joined.join());
            term.inbox.add(new PeerEvent.Resumed(session, live, goneBack));
            parts.wakeLeader().run();
        }
    }

    /**
     * Does a piece of the planner's work. Returns true if more is ready; otherwise the caller may wait for a wake, or for
     * {@link #ROUND_NANOS}.
     */
    public boolean runPlanner() {
        watchdog.planning.step();
        Tenure held = tenure;
        return held != null && held.planning().runSlice(parts.clockNanos().getAsLong());
    }

    /** Takes in demand, and ranks the shuffles. Call it every {@link #ROUND_NANOS}. */
    public void runOrdering() {
        ordering.runAll();
    }

    /** The listener hears each report and its host on the planning thread, in terms that begin after this call. */
    public void onAgentReport(ObjIntConsumer<AgentReport> listener) {
        agentReports = listener;
    }

    /** The task runs once the ledger has every entry of earlier terms. A topology that it sets is the one that the term begins with. */
    public void beforeLeading(Runnable task) {
        beforeLeading = task;
    }

    /** Takes the planner's view of the uplinks, for NameNodes. Call it about once a second. Safe from any thread. */
    public void uplinksSeen(PlanView view) {
        Optional.ofNullable(tenure).ifPresent(held -> held.leaderLoop().waits().uplinksSeen(view.racks()));
    }

    /** On the planning thread. Empty unless this replica leads. */
    public CompletableFuture<Optional<PlanView>> viewPlan() {
        Tenure held = tenure;
        return held == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : held.term().planner.viewSoon(parts.clockNanos().getAsLong()).thenApply(Optional::of);
    }

    @Override
    public void apply(byte[] entry) {
        ledger.post(entry);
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
        beforeLeading.run();
        leadingTerm = term;
        parts.wakeLeader().run();
    }

    @Override
    public void stopLeading() {
        parts.history().record("stopped_leading", "term", leadingTerm);
        leadingTerm = 0;
        parts.wakeLeader().run();
    }

    private void addShards() {
        for (List<? extends Executor> threads = shardThreads; shards.size() < threads.size(); ) {
            Executor thread = threads.get(shards.size());
            IoShard shard = new IoShard(
                    thread,
                    new TopologyCheck(parts.topology()),
                    meters,
                    watchdog,
                    parts.wakeLeader(),
                    parts.clockNanos());
            Tenure held = tenure;
            if (held != null) {
                shard.lead(held.term());
            }
            watchdog.watchShard(thread);
            shards.add(shard);
        }
    }

    private void followTopology() {
        Parts next = nextParts;
        if (next.equals(parts)) {
            return;
        }
        parts = next;
        Tenure held = tenure;
        if (held != null) {
            held.leaderLoop().topologyChanged(next, next.clockNanos().getAsLong());
        }
        TopologyCheck check = new TopologyCheck(next.topology());
        shards.forEach(shard -> shard.topologyChanged(check));
    }

    private @Nullable Tenure followLog(ReplicatedLog log) {
        Tenure held = tenure;
        // A term's first entry would stop every replica of an earlier release.
        boolean mayWrite =
                ledger.featureLevel() == FeatureLevel.NEWEST || log.replicaCount() == 1 || watchdog.arePeersUpgraded();
        long wanted = mayWrite ? leadingTerm : 0;
        if (wanted == (held == null ? 0 : held.term().number)) {
            return held;
        }
        followTopology();
        Tenure next = wanted == 0 ? null : begin(wanted, log);
        tenure = next;
        shards.forEach(shard -> shard.lead(next == null ? null : next.term()));
        return next;
    }

    private Tenure begin(long number, ReplicatedLog log) {
        Admission admission = new Admission(new LedgerRoom(parts.transfersMax(), ledger::size));
        Planner planner = parts.planners().get();
        long nowNanos = parts.clockNanos().getAsLong();
        Term term = new Term(
                number,
                log.replicaCount(),
                admission,
                planner,
                new Inheritance(log, number, ledger, parts.topology().hosts().size(), nowNanos),
                ordering,
                parts.wakeLeader(),
                nowNanos);
        Planning planning = new Planning(
                term,
                new EarlierTransfers(ledger::readers, ledger::size),
                ordering,
                parts,
                meters,
                agentReports,
                watchdog);
        Proposals proposals = new Proposals(log, term, meters, parts.wakeLeader());
        return new Tenure(term, new LeaderLoop(term, ledger, proposals, planning, meters, watchdog, parts), planning);
    }

    /** One question to the quorum answers every nonce that has arrived so far. */
    private static void startRound(Term term, ReplicatedLog log) {
        long round = term.startRound();
        log.confirmLeadership(term.number).thenRun(() -> term.confirmRound(round));
    }

    /** Returns how long it is until the next beat may be due. A leader that renews nothing still beats now and then. */
    private long beatIfDue(Term term, long nowNanos) {
        long gapNanos = term.wantsBeat() ? beatGapNanos(parts.topology()) : Protocol.RENEWAL_NANOS;
        long waitNanos = gapNanos - (nowNanos - beatNanos);
        if (waitNanos > 0) {
            return Math.min(ROUND_NANOS, waitNanos);
        }
        beatNanos = nowNanos;
        term.feed.dropOldNews(nowNanos);
        term.startBeat();
        shards.forEach(IoShard::beat);
        return ROUND_NANOS;
    }

    private Leadership leadershipOf(Tenure held) {
        int agents = 0;
        int switches = 0;
        for (IoShard shard : shards) {
            agents += shard.agentsLeased;
            switches += shard.switchesLeased;
        }
        RollCall rollCall = held.leaderLoop().rollCall();
        return new Leadership(
                held.term().number,
                held.leaderLoop().isActive(),
                agents,
                switches,
                rollCall.isOver(),
                rollCall.countAwaited(),
                held.leaderLoop().absentTransfers());
    }
}
