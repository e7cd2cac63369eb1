package io.foreflow.agent.scheduler.wiring;

import io.foreflow.agent.scheduler.CacheCounts;
import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.ReadOn;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.SchedulerSettings.Announce;
import io.foreflow.agent.scheduler.UnboundOutput;
import io.foreflow.agent.scheduler.budget.Chores;
import io.foreflow.agent.scheduler.budget.Chores.Kind;
import io.foreflow.agent.scheduler.cache.BlockCache;
import io.foreflow.agent.scheduler.cache.CacheProbe;
import io.foreflow.agent.scheduler.dispatch.Dispatcher;
import io.foreflow.agent.scheduler.gangs.Shuffles;
import io.foreflow.agent.scheduler.inventory.Inventory;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import io.foreflow.agent.scheduler.order.Guide;
import io.foreflow.agent.scheduler.predict.Announcements;
import io.foreflow.agent.scheduler.predict.Observations;
import io.foreflow.agent.scheduler.predict.Predictor;
import io.foreflow.agent.scheduler.predict.ReducerNews;
import io.foreflow.agent.scheduler.requests.Request;
import io.foreflow.common.history.History;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Reducer;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Routes one host's events to the parts that predict, guide and read, and their decisions to the caller. */
public final class PredictiveScheduler implements HostScheduler {
    /** Ageing and measurement need a look at busy disks even when nothing happens. */
    private static final long TICK_NANOS = 1_000_000_000;

    private final SchedulerSettings settings;
    private final int host;
    private int hosts;
    private final Chores chores = new Chores();
    public final Inventory inventory;
    private final Announcements announcements;
    private final Observations observations;
    private final Predictor predictor;
    private final Guide guide;
    private final ReducerNews news;
    public final BlockCache cache;
    private final CacheProbe probe;
    private final Dispatcher dispatcher;
    private final Shuffles shuffles;

    /** Those with a block that is read ahead whatever seems to be cached. */
    private final Set<LocalShuffle> withLongBlocks = new ReferenceOpenHashSet<>();

    private boolean ticking;
    private long tickedNanos;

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
        inventory = new Inventory(
                settings.announce() == Announce.PREDICTIONS,
                settings.largeFetch().bytes());
        announcements = new Announcements(reports);
        announcements.fitCluster(hosts);
        predictor = new Predictor(settings, host, announcements, history, chores);
        guide = new Guide(announcements, topology, host, settings.assignments());
        news = new ReducerNews(inventory, predictor::reducerKnown, this::readAheadFor);
        cache = new BlockCache(actions, inventory, chores);
        probe = new CacheProbe(cache, actions);
        dispatcher = new Dispatcher(settings, actions, cache, inventory, guide);
        shuffles = dispatcher.shuffles();
        observations = new Observations(reports, inventory, predictor, dispatcher::states, shuffles::proposeWidth);
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        track(output, nowNanos);
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        LocalOutput local = inventory.find(output);
        if (local != null) {
            predictor.outputRemoved(local);
            inventory.remove(local);
            dispatcher.outputRemoved(local, nowNanos);
            if (local.shuffle.outputs.isEmpty()) {
                withLongBlocks.remove(local.shuffle);
            }
        }
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        if (settings.announce() == Announce.PREDICTIONS) {
            observations.reducerSeen(shuffle, firstPartition, endPartition, host, nowNanos);
        }
        LocalShuffle local = inventory.shuffle(shuffle.key());
        if (local != null) {
            expect(local, firstPartition, endPartition, host, nowNanos);
        }
    }

    @Override
    public void reducerEnded(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        LocalShuffle local = inventory.shuffle(shuffle.key());
        if (local != null) {
            shuffles.reducerEnded(local, firstPartition, endPartition);
        }
    }

    @Override
    public void shuffleReadAgain(Shuffle shuffle, long nowNanos) {
        LocalShuffle local = inventory.shuffle(shuffle.key());
        if (local != null) {
            predictor.readAgain(local, ++local.stagesRepeatingHere);
            shuffles.readAgain(local);
        }
    }

    @Override
    public void resumed(long nowNanos) {
        chores.add(Kind.REPORT_AGAIN, inventory, inventory.reportAllAgain());
        observations.reportAllAgain(nowNanos);
        announcements.startAgain();
        guide.follow(null);
        restored(nowNanos);
    }

    @Override
    public void advised(Advice advice, long nowNanos) {
        for (int i = 0; i < advice.getReducersCount(); i++) {
            Reducer reducer = advice.getReducers(i);
            if (Integer.compareUnsigned(reducer.getHost(), hosts) < 0) {
                news.heard(reducer, nowNanos);
            }
        }
        for (int i = 0; i < advice.getGoneCount(); i++) {
            LocalShuffle shuffle = inventory.shuffle(advice.getGone(i).getShuffle());
            if (shuffle != null) {
                predictor.reducerGone(shuffle, advice.getGone(i).getFirstPartition());
            }
        }
        for (int i = 0; settings.readAhead() && settings.assignments() && i < advice.getStageCount(); i++) {
            LocalShuffle shuffle = inventory.shuffle(advice.getStage(i).getShuffle());
            if (shuffle != null) {
                shuffles.critical(shuffle, advice.getStage(i).getFirstPartition(), nowNanos);
            }
        }
        if (advice.hasPlan()) {
            guide.follow(advice.getPlan());
            dispatcher.planChanged(nowNanos);
        }
    }

    @Override
    public void assigned(Assignments assignments, long nowNanos) {
        for (int i = 0; i < Math.min(assignments.getSequenceCount(), assignments.getLabelCount()); i++) {
            announcements.choose(assignments.getSequence(i), assignments.getLabel(i));
            dispatcher.assigned(assignments.getSequence(i), nowNanos);
        }
    }

    @Override
    public void lapsed(long nowNanos) {
        guide.setSuspended(true);
        shuffles.lapsed();
        dispatcher.planLapsed(nowNanos);
    }

    @Override
    public void restored(long nowNanos) {
        guide.setSuspended(false);
        dispatcher.planChanged(nowNanos);
    }

    @Override
    public boolean hasNothingToGain() {
        return cache.seemsAllCached();
    }

    @Override
    public boolean wouldHoldNothing() {
        return hasNothingToGain() && withLongBlocks.isEmpty();
    }

    @Override
    public boolean expectsTransfers(long nowNanos) {
        return predictor.expectsTransfers(nowNanos);
    }

    @Override
    public boolean letPass(List<Block> blocks, int destination, long nowNanos) {
        if (!hasNothingToGain()) {
            return false;
        }
        for (Block block : blocks) {
            LocalOutput output = inventory.find(block.output());
            if (output == null || !output.shuffle.live || predictor.mayConcern(output, block)) {
                return false;
            }
        }
        // One block shows the reducer to the policies, which take over if not all is cached after all.
        Block first = blocks.get(0);
        LocalOutput output = track(first.output(), nowNanos);
        if (destination == host && !output.file.isPrivateToItsWriter()) {
            inventory.fetchedHere(output);
        }
        shuffles.requested(output, first, nowNanos);
        probe.check(output, nowNanos);
        return true;
    }

    @Override
    public void passed(Block block, long bytes, long nowNanos) {
        LocalOutput output = inventory.find(block.output());
        if (output != null) {
            inventory.served(output, bytes, cache.wasSent(output, block.firstPartition()));
            if (output.shuffle.live) {
                cache.sent(output, block.firstPartition(), block.endPartition());
                probe.check(output, nowNanos);
            }
        }
    }

    @Override
    public void sentEarlier(List<Block> blocks, long nowNanos) {
        for (Block block : blocks) {
            LocalOutput output = inventory.find(block.output());
            if (output != null && !cache.wasSent(output, block.firstPartition())) {
                inventory.noLongerDue(output, block.sizeBytes());
                predictor.sentEarlier(output, block);
                shuffles.sentEarlier(output, block, nowNanos);
            }
        }
    }

    @Override
    public List<UnboundOutput> unbound() {
        return announcements.unboundAmong(inventory.outputs());
    }

    @Override
    public void inherit(List<UnboundOutput> outputs) {
        announcements.inherit(outputs);
    }

    @Override
    public void requested(Fetch fetch, long nowNanos) {
        MapOutput file = fetch.block().output();
        LocalOutput output = inventory.find(file);
        if (output == null) {
            output = Objects.requireNonNullElseGet(inventory.findDeleted(file), () -> track(file, nowNanos));
        }
        Request request = dispatcher.requested(fetch, output, nowNanos);
        fetch.open(request);
        noteBlock(output, request.sizeBytes);

        if (fetch.destination() == host && file.isPrivateToItsWriter()) {
            shuffles.reducerSeen(output.shuffle, request.firstPartition, request.endPartition, true, nowNanos);
        } else if (fetch.destination() == host) {
            inventory.fetchedHere(output);
            shuffles.fetchedHere(output.shuffle, fetch.block());
        }
        if (predictor.requested(request, nowNanos)) {
            observations.askedFor(fetch.block(), fetch.destination());
        }
        dispatcher.announced(request, nowNanos);
        probe.check(output, nowNanos);
    }

    @Override
    public void started(Fetch fetch, long nowNanos) {
        if (fetch.state() instanceof Request request) {
            dispatcher.started(request, nowNanos);
        }
    }

    @Override
    public void progressed(Fetch fetch, long bytes, long nowNanos) {
        if (fetch.state() instanceof Request request) {
            dispatcher.progressed(request, bytes, nowNanos);
        }
    }

    @Override
    public void heldBack(Fetch fetch, boolean held, long nowNanos) {
        if (fetch.state() instanceof Request request) {
            dispatcher.heldBack(request, held, nowNanos);
        }
    }

    @Override
    public void ended(Fetch fetch, boolean complete, long nowNanos) {
        if (!(fetch.state() instanceof Request request)) {
            return;
        }
        fetch.close();
        boolean isRepeat = cache.wasSent(request.output, request.firstPartition);
        dispatcher.ended(request, complete, nowNanos);
        predictor.ended(request, complete, nowNanos);
        if (complete) {
            inventory.served(request.output, request.sizeBytes, isRepeat);
        } else if (request.output.file.isAskedAgainIfAbandoned() && !request.output.removed) {
            predictor.abandoned(request, nowNanos);
        }
    }

    @Override
    public void loadEnded(Load load, Load.Outcome outcome, long nowNanos) {
        if (load.onEnd() == null) {
            probe.ended(load, outcome);
        } else {
            load.onEnd().accept(outcome, nowNanos);
        }
    }

    @Override
    public void readOnEnded(ReadOn run, Load.Outcome outcome, long nowNanos) {
        run.onEnd().accept(outcome, nowNanos);
    }

    @Override
    public void topologyChanged(Topology topology) {
        hosts = topology.hosts().size();
        announcements.fitCluster(hosts);
        guide.topologyChanged(topology);
    }

    @Override
    public long advance(long nowNanos) {
        if (!ticking && !dispatcher.isIdle()) {
            ticking = true;
            tickedNanos = nowNanos;
        } else if (ticking && nowNanos - tickedNanos >= TICK_NANOS) {
            tick(nowNanos);
        }
        long newsNanos = news.advance(nowNanos);
        // Chores and disks have a budget each, so that neither can starve the other.
        chores.budget.renew();
        chores.run(nowNanos);
        cache.drops.dropServed(cache.capacityBytes(), cache.freeBytes(), nowNanos);
        chores.budget.renew();
        long disksNanos = dispatcher.advance(nowNanos);
        cache.checkTotals();
        long reportsNanos = Math.min(announcements.flush(nowNanos), observations.flush(nowNanos));
        long dueNanos = chores.areDone() ? Math.min(disksNanos, Math.min(newsNanos, reportsNanos)) : 0;
        return ticking ? Math.min(dueNanos, TICK_NANOS - (nowNanos - tickedNanos)) : dueNanos;
    }

    @Override
    public long unsentBytes() {
        return inventory.remainingBytes();
    }

    @Override
    public CacheCounts cacheCounts() {
        return cache.counts();
    }

    @Override
    public SchedulerCounts counts() {
        return dispatcher.counts(predictor);
    }

    @Override
    public List<DiskStatus> disks() {
        return dispatcher.statuses();
    }

    /** A request may come before the watcher has seen its file. */
    private LocalOutput track(MapOutput file, long nowNanos) {
        LocalOutput output = inventory.find(file);
        if (output == null) {
            output = inventory.add(file);
            predictor.outputWritten(output, nowNanos);
            noteBlock(output, output.remainingBytes > CacheProbe.BLOCK_MAX_BYTES ? file.partitionMaxBytes() : 0);
            news.outputWritten(output.shuffle);
            dispatcher.outputWritten(output, nowNanos);
        }
        return output;
    }

    private void noteBlock(LocalOutput output, long bytes) {
        if (bytes > CacheProbe.BLOCK_MAX_BYTES && !output.removed) {
            withLongBlocks.add(output.shuffle);
        }
    }

    private void readAheadFor(LocalShuffle shuffle, Reducer reducer, long nowNanos) {
        int first = reducer.getFirstPartition();
        if (settings.assignments() && first >= 0 && first < shuffle.partitions()) {
            shuffles.assignWidth(shuffle, Math.min(reducer.getGangWidth(), shuffle.partitions()));
            expect(shuffle, first, reducer.getEndPartition(), reducer.getHost(), nowNanos);
        }
    }

    private void expect(LocalShuffle shuffle, int firstPartition, int endPartition, int destination, long nowNanos) {
        boolean readsFilesItself = destination == host && !shuffle.servesOwnHost();
        shuffles.reducerSeen(shuffle, firstPartition, endPartition, readsFilesItself, nowNanos);
        if (shuffle.live) {
            probe.check(shuffle.outputs.first(), nowNanos);
        }
    }

    private void tick(long nowNanos) {
        dispatcher.tick(nowNanos);
        ticking = !dispatcher.isIdle();
        tickedNanos = nowNanos;
        if (settings.announce() != Announce.NOTHING) {
            observations.reportDisks();
        }
    }
}
