package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.SchedulerSettings.Alone;
import io.foreflow.agent.scheduler.SchedulerSettings.Announce;
import io.foreflow.agent.scheduler.readahead.Memory;
import io.foreflow.agent.scheduler.readahead.ReadAhead;
import io.foreflow.common.history.History;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Reducer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Routes one host's events to the parts that predict, guide and gate, and their decisions to the caller. */
public final class PredictiveScheduler implements HostScheduler {
    /** Ageing and measurement need a look at busy disks even when nothing happens. */
    private static final long TICK_NANOS = 1_000_000_000;

    private final SchedulerSettings settings;
    private final int host;
    private final int hosts;
    private final Actions actions;
    private final Gates gates;
    private final Inventory inventory;
    private final Announcements announcements;
    private final Observations observations;
    private final Predictor predictor;
    private final Guide guide;
    private final Rehasher rehasher = new Rehasher();
    private final Valves valves = new Valves();
    private final Memory memory;
    private final Stager stager;
    private final Runs runs;
    private final Bundles bundles;
    private final MultiDiskAdmission walks;
    private final SmallReads smallReads;
    private final ReadAhead readAhead;

    private int reads;
    private boolean ticking;
    private long tickedNanos;

    public PredictiveScheduler(
            SchedulerSettings settings, Topology topology, int host, Actions actions, Reports reports) {
        this(settings, topology, host, actions, reports, History.NONE);
    }

    /** The history hears of each large fetch, so that the predictions can be judged. */
    public PredictiveScheduler(
            SchedulerSettings settings,
            Topology topology,
            int host,
            Actions actions,
            Reports reports,
            History history) {
        this.settings = settings;
        this.host = host;
        this.hosts = topology.hosts().size();
        this.actions = actions;
        inventory = new Inventory(settings.announce() == Announce.PREDICTIONS);
        announcements = new Announcements(reports);
        predictor = new Predictor(settings, host, announcements, history);
        guide = new Guide(announcements, topology, host);
        memory = new Memory(settings.memory().bytes(), actions::transitBytes);
        stager = new Stager(memory, valves);
        runs = new Runs(stager, settings.largeFetch().bytes());
        gates = new Gates(settings, (double) topology.nic().bytesPerSecond(), guide, runs, actions);
        observations = new Observations(reports, inventory, predictor, gates.all);
        walks = new MultiDiskAdmission(disk -> gates.all.get(disk).profile.limit(true), this::admit);
        smallReads = new SmallReads(settings, memory, inventory, gates.all, guide, valves);
        readAhead = smallReads.readAhead;
        bundles = new Bundles(memory, valves, this::admit);
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        LocalOutput local = track(output, nowNanos);
        if (output.hasSlowStartingReducers()
                && !output.isOlderThanWatch()
                && settings.readAhead()
                && settings.announce() == Announce.PREDICTIONS) {
            bundles.guess(local, settings.largeFetch().bytes());
        }
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        LocalOutput local = inventory.find(output);
        if (local != null) {
            predictor.outputRemoved(local);
            readAhead.outputRemoved(output);
            bundles.outputRemoved(local);
            inventory.remove(local);
        }
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        if (settings.announce() == Announce.PREDICTIONS) {
            observations.reducerSeen(shuffle, firstPartition, endPartition, host, nowNanos);
        }
        expect(shuffle.key(), firstPartition, endPartition, host, nowNanos);
    }

    @Override
    public void resumed(long nowNanos) {
        observations.reportAllAgain(nowNanos);
    }

    @Override
    public void advised(Advice advice, long nowNanos) {
        for (int i = 0; i < advice.getReducersCount(); i++) {
            Reducer reducer = advice.getReducers(i);
            LocalShuffle shuffle = inventory.shuffle(reducer.getShuffle());
            if (shuffle != null && Integer.compareUnsigned(reducer.getHost(), hosts) < 0) {
                predictor.reducerKnown(shuffle, reducer, nowNanos);
                if (settings.readAhead()) {
                    bundles.expect(shuffle, reducer.getFirstPartition(), reducer.getEndPartition());
                }
                expect(
                        reducer.getShuffle(),
                        reducer.getFirstPartition(),
                        reducer.getEndPartition(),
                        reducer.getHost(),
                        nowNanos);
            }
        }
        for (int i = 0; i < advice.getGoneCount(); i++) {
            LocalShuffle shuffle = inventory.shuffle(advice.getGone(i).getShuffle());
            if (shuffle != null) {
                predictor.reducerGone(shuffle, advice.getGone(i).getFirstPartition());
            }
        }
        for (int i = 0; settings.readAhead() && i < advice.getStageCount(); i++) {
            LocalShuffle shuffle = inventory.shuffle(advice.getStage(i).getShuffle());
            if (shuffle != null) {
                stager.want(shuffle, advice.getStage(i).getFirstPartition(), announcements);
            }
        }
        if (advice.hasPlan()) {
            boolean first = guide.isAlone();
            guide.follow(advice.getPlan());
            gates.revise(first ? guide::apply : guide::order, Long.MIN_VALUE, Long.MAX_VALUE);
        }
    }

    @Override
    public void assigned(Assignments assignments, long nowNanos) {
        announcements.assign(assignments);
        if (assignments.getFirstSequence() <= predictor.newestArrival()) {
            gates.revise(
                    guide::apply,
                    assignments.getFirstSequence(),
                    assignments.getFirstSequence() + assignments.getLabelCount());
        }
    }

    @Override
    public void lapsed(long nowNanos) {
        announcements.clearAssignments();
        guide.follow(null);
        stager.forgetWanted();
        gates.revise(guide::apply, Long.MIN_VALUE, Long.MAX_VALUE);
        // At once, because the caller may send a chunk before it next calls advance.
        gates.forEachRunning(gates::adjust);
    }

    @Override
    public void requested(Fetch fetch, long nowNanos) {
        long sizeBytes = fetch.block().sizeBytes();
        LocalOutput output = track(fetch.block().output(), nowNanos);
        Read read = new Read(
                fetch, output, sizeBytes, sizeBytes >= settings.largeFetch().bytes());
        fetch.read = read;
        if (predictor.requested(read, nowNanos)) {
            observations.askedFor(fetch.block(), fetch.destination());
        }
        if (sizeBytes < readAhead.blockBytesMax()) {
            Block block = fetch.block();
            readAhead.reducerSeen(output.shuffle.id.key(), block.firstPartition(), block.endPartition(), nowNanos);
        }
        reads++;
        startTicking(nowNanos);
    }

    @Override
    public void ready(Fetch fetch, long nowNanos) {
        Read read = fetch.read;
        if (read != null && read.stage == Read.Stage.REQUESTED && !holdsWithFollowers(read, nowNanos)) {
            admit(read, nowNanos);
        }
    }

    @Override
    public boolean givesWay(Fetch ahead, Fetch behind) {
        Read first = ahead.read;
        Read second = behind.read;
        if (first == null
                || second == null
                || first.overdue
                || first.stage == Read.Stage.STAGING
                || first.stage == Read.Stage.CACHED
                || settings.alone() == Alone.PLAIN) {
            return false;
        }
        guide.apply(first);
        guide.apply(second);
        if (second.rank >= first.rank) {
            return false;
        }
        if (first.stage == Read.Stage.WAITING) {
            gates.changing(first).remove(first);
            first.stage = Read.Stage.REQUESTED;
        }
        return true;
    }

    @Override
    public void started(Fetch fetch, long nowNanos) {
        Read read = fetch.read;
        if (read != null && (read.stage == Read.Stage.REQUESTED || read.stage == Read.Stage.WAITING)) {
            guide.apply(read);
            gates.changing(read).run(read, nowNanos);
        }
    }

    @Override
    public void progressed(Fetch fetch, long bytes, long nowNanos) {
        Read read = fetch.read;
        if (read != null) {
            read.sentBytes += bytes;
            gates.progressed(read, bytes, nowNanos);
        }
    }

    @Override
    public void heldBack(Fetch fetch, boolean held, long nowNanos) {
        Read read = fetch.read;
        if (read != null && read.stage == Read.Stage.RUNNING && read.held != held) {
            gates.changing(read).heldBack(read, held);
        }
    }

    @Override
    public void ended(Fetch fetch, boolean complete, long nowNanos) {
        Read read = fetch.read;
        if (read == null) {
            return;
        }
        fetch.read = null;
        reads--;
        gates.ended(read, nowNanos);
        stager.fetchEnded(read);
        bundles.fetchEnded(read, nowNanos);
        walks.fetchEnded(read);
        if (read.sizeBytes < readAhead.blockBytesMax()) {
            readAhead.fetchEnded(fetch, complete);
        }
        predictor.ended(read, complete, nowNanos);
        if (complete) {
            inventory.served(read.output, read.sizeBytes);
            if (rehashes() && read.large && guide.crossesRacks(read)) {
                rehasher.measure(read, nowNanos);
            }
        } else if (read.output.file.isAskedAgainIfAbandoned() && inventory.find(read.output.file) != null) {
            predictor.abandoned(read, nowNanos);
        }
    }

    @Override
    public void readAheadEnded(Block range, boolean complete, long nowNanos) {
        Read run = runs.readEnded(range, complete, nowNanos);
        if (run != null) {
            valves.dequeue(run);
        } else if (!smallReads.readEnded(range, complete, nowNanos) && !bundles.readEnded(range, complete)) {
            stager.readEnded(range, complete, nowNanos);
        }
    }

    @Override
    public long advance(long nowNanos) {
        long tickNanos = rehashes() ? Rehasher.WINDOW_NANOS : TICK_NANOS;
        if (ticking && nowNanos - tickedNanos >= tickNanos) {
            tick(nowNanos);
        }
        predictor.settle(nowNanos);
        bundles.admit(nowNanos);
        walks.admit();
        stager.advance(nowNanos);
        long readAheadNanos = readAhead.advance(nowNanos);
        bundles.readExpected(disk -> gates.all.get(disk).isIdle(), nowNanos);
        bundles.releaseSettled(nowNanos);
        gates.decide(nowNanos);
        announcements.flush();
        long dueNanos = Math.min(readAheadNanos, observations.flush(nowNanos));
        return ticking ? Math.min(dueNanos, tickNanos - (nowNanos - tickedNanos)) : dueNanos;
    }

    @Override
    public long cachedBytes() {
        return memory.usedBytes();
    }

    @Override
    public SchedulerCounts counts() {
        return predictor.counts(gates.moves(), Math.max(gates.holdMaxNanos(), bundles.holdMaxNanos()));
    }

    @Override
    public List<DiskStatus> disks() {
        return gates.statuses();
    }

    /** A request may come before the watcher has seen its file. */
    private LocalOutput track(MapOutput file, long nowNanos) {
        LocalOutput output = inventory.find(file);
        if (output == null) {
            output = inventory.add(file);
            predictor.outputWritten(output, nowNanos);
            gates.addUpTo(file.disk());
            readAhead.outputWritten(file);
        }
        return output;
    }

    private void expect(long shuffle, int firstPartition, int endPartition, int destination, long nowNanos) {
        if (destination == host && !predictor.servesOwnHost()) {
            readAhead.reducerBypasses(shuffle, firstPartition, endPartition, nowNanos);
        } else {
            readAhead.reducerSeen(shuffle, firstPartition, endPartition, nowNanos);
        }
    }

    private void admit(Read read, long nowNanos) {
        guide.apply(read);
        read.activeNanos = nowNanos;
        if (!stager.claim(read) && !smallReads.claim(read, nowNanos)) {
            valves.enqueue(read, nowNanos);
        }
    }

    /** Large blocks of one disk need nothing special, since each leaves its place at the gate to the next. */
    private boolean holdsWithFollowers(Read first, long nowNanos) {
        if (first.fetch.followers().isEmpty() && !bundles.hasPart(first)) {
            return false;
        }
        List<Read> request = new ArrayList<>(List.of(first));
        first.fetch.followers().forEach(follower -> request.add(Objects.requireNonNull(follower.read)));
        boolean spans = request.stream().anyMatch(read -> read.output.disk != first.output.disk);
        boolean cacheHelps =
                request.stream().anyMatch(read -> read.sizeBytes < readAhead.blockBytesMax() || bundles.hasPart(read));
        if (settings.readAhead() && (spans || cacheHelps) && bundles.offer(request, nowNanos)) {
            return true;
        }
        if (spans) {
            walks.offer(request, nowNanos);
        }
        return spans;
    }

    private boolean rehashes() {
        return settings.alone() == Alone.ADAPTIVE && guide.isAlone();
    }

    private void startTicking(long nowNanos) {
        if (!ticking) {
            ticking = true;
            tickedNanos = nowNanos;
        }
    }

    private void tick(long nowNanos) {
        stager.sweep();
        runs.findBusiest(inventory, gates.all);
        bundles.sweep(nowNanos);
        if (settings.streamsPerDisk().isEmpty()) {
            walks.releaseOverdue(valves::serveFromCache, nowNanos);
        }
        ticking = reads > 0 || !stager.isIdle() || !bundles.isIdle();
        tickedNanos = nowNanos;
        gates.tick(nowNanos);
        if (rehashes()) {
            gates.forEachRunning(read -> rehashIfSlow(read, nowNanos));
        }
        if (settings.announce() != Announce.NOTHING) {
            observations.reportDisks();
        }
    }

    private void rehashIfSlow(Read read, long nowNanos) {
        if (read.large
                && read.label == Steering.HASHED
                && guide.crossesRacks(read)
                && rehasher.isSlow(read, nowNanos)) {
            gates.rehash(read);
        }
    }

    /** How the parts that read into the cache reach the gates. */
    private final class Valves implements Stager.Host {
        @Override
        public void guide(Read read) {
            guide.order(read);
        }

        @Override
        public void enqueue(Read read, long nowNanos) {
            if (read.bundle != null) {
                bundles.stage(read, nowNanos);
                return;
            }
            gates.changing(read).enqueue(read, nowNanos);
            startTicking(nowNanos);
        }

        @Override
        public void dequeue(Read read) {
            gates.changing(read).remove(read);
        }

        @Override
        public void serveFromCache(Read read) {
            if (read.bundle != null) {
                bundles.settle(read, true);
                return;
            }
            gates.serveFromCache(read);
        }

        @Override
        public void drop(Block block) {
            actions.drop(block);
        }
    }
}
