package io.foreflow.agent.server;

import io.foreflow.agent.disks.DiskMonitor;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.hooks.AgentUser;
import io.foreflow.agent.hooks.Detours;
import io.foreflow.agent.hooks.FileAccess;
import io.foreflow.agent.hooks.HdfsWatch;
import io.foreflow.agent.hooks.HookStatus;
import io.foreflow.agent.hooks.Hooks;
import io.foreflow.agent.hooks.Paths;
import io.foreflow.agent.hooks.ServiceLog;
import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.measure.AccountArchive;
import io.foreflow.agent.measure.Observation;
import io.foreflow.agent.process.RelayKeeper;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.UnboundOutput;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.wiring.Schedulers;
import io.foreflow.agent.server.pagecache.PageCache;
import io.foreflow.agent.server.pagecache.PageProbe;
import io.foreflow.agent.session.AgentLoop;
import io.foreflow.agent.session.ConnectionHistory;
import io.foreflow.agent.session.FetchCounts;
import io.foreflow.agent.session.GuidedActs;
import io.foreflow.agent.session.LoopDelay;
import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.Timers;
import io.foreflow.agent.session.Trial;
import io.foreflow.agent.steering.DiskAdviser;
import io.foreflow.agent.tables.Tables;
import io.foreflow.agent.waits.WaitExchange;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.settings.Size;
import io.foreflow.common.status.StatusServer;
import io.foreflow.common.status.Traffic;
import io.foreflow.common.status.Waits;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.AgentClient;
import io.foreflow.protocol.roster.Enrolment;
import io.foreflow.protocol.roster.JoinedFiles;
import io.foreflow.wire.Advice;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.TopologySummary;
import io.foreflow.wire.WaitChanges;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.ProxySelector;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One host's agent: its hooks, adapter, scheduler and link to the controllers, all on one event loop. It ends with its process. */
final class Agent {
    private static final long METRICS_NANOS = 1_000_000_000;
    private static final long ARCHIVE_NANOS = 5_000_000_000L;
    /** The next agent waits for this one's end. */
    private static final long LAST_ARCHIVE_MILLIS = 200;

    private static final long HISTORY_NANOS = 20_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

    private final long incarnation = ThreadLocalRandom.current().nextLong(1L << 53);

    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final AgentLoop loop = new AgentLoop(stopped::completeExceptionally);
    private final Timers timers = loop.timers;
    private final StatusServer statusServer = new StatusServer();
    private final AgentConfig config;
    private final Optional<StateDirectory> state;
    private final Optional<Handover> handover;
    private final Optional<Bookmark> bookmark;
    private final FrameworkSettings framework;
    private final Network network;
    private final History history;
    private final AgentClient control;
    private final DiskMonitor disks;
    private final Cache cache;
    private final Session session;
    private final ConnectionHistory looks;
    private final OperatorMode operatorMode;
    private final Paths paths;
    private final Detours detours;
    private final Hooks hooks;
    private final HdfsWatch hdfsServers;
    private final Optional<ServiceLog> serviceLog;
    private final FileAccess fileAccess;
    private final Problems problems = new Problems();
    private final Tables tables;
    private final ServiceHealth service = new ServiceHealth();
    private final AccountArchive archive;
    private final CompletableFuture<Void> archived;
    private final LeaderReports leaderReports;
    private final WaitExchange waits;
    private final DiskAdviser adviser;
    private final AvoidedDisks avoided;
    private final Observation observation;
    private final GuidedActs steered = new GuidedActs("steered");
    private final Cluster cluster;
    private final RelayKeeper relay = new RelayKeeper();

    private final Executor stateDisk = Executors.newSingleThreadExecutor(new DefaultThreadFactory("state", true));
    /** Empty until a topology has asked for marks. */
    private Optional<SocketMarks> marks = Optional.empty();

    /** Of the lease that chunks are being steered under. */
    private long term;

    /** @param nameNodeRecord the file by which {@code install} has said that a NameNode runs here, if there is one */
    Agent(Cluster cluster, Optional<String> nameNodeRecord) {
        this.cluster = cluster;
        this.config = cluster.config();
        Topology topology = cluster.first();
        if (config.host() >= topology.hosts().size()) {
            throw new BadInputException("host " + config.host() + " is not in the topology, which has hosts 0 to "
                    + (topology.hosts().size() - 1));
        }
        // Java reads its network settings at their first use, which would otherwise be on the loop.
        ProxySelector.getDefault();
        this.state = config.state().map(StateDirectory::new);
        this.handover = state.map(Handover::new);
        this.framework = config.findFramework();
        this.hdfsServers = new HdfsWatch(!framework.disks().isEmpty(), nameNodeRecord);
        this.network = Network.of(config.tls(), new NodeId(NodeId.Role.AGENT, config.host()), config.state());
        this.bookmark = state.map(present -> new Bookmark(
                present,
                stateDisk,
                config.joinedFiles().map(JoinedFiles::name).orElse(""),
                config.controllers().size() == 1,
                network::certificates));
        this.history = HistoryFiles.openWithoutWaiting(
                config.history(), new NodeId(NodeId.Role.AGENT, config.host()).toString());
        this.disks = new DiskMonitor(
                framework.disks(),
                config.findTables(),
                // Emulated disks are scaled down, and a large fetch with them.
                config.cache().isPresent() ? config.scheduler().largeFetch().bytes() : DiskCost.USUAL_SEEK_BYTES,
                timers);
        this.cache = config.cache()
                .map(address -> Cache.Emulated.find()
                        .connect(
                                loop,
                                address,
                                config.scheduler().memoryOrUsual().bytes()))
                .orElseGet(() -> new PageCache(
                        timers, config.scheduler().memory().map(Size::bytes).orElse(Long.MAX_VALUE), disks));
        cache.bindTo(statusServer.metrics());
        this.control = new AgentClient(
                loop,
                new ControllerAccess(network, config.controllers(), List.of(), cluster.summarise(topology))
                        .from(
                                topology.hosts().get(config.host()),
                                config.relay().relaysOf(topology, config.host())),
                config.host(),
                history,
                statusServer.metrics());
        this.marks = marksFor(topology);
        this.session = new Session(
                timers,
                cache,
                () -> marks.ifPresent(SocketMarks::clearAll),
                actions -> Schedulers.create(config.scheduler(), topology, config.host(), actions, control, history),
                observer -> Adapters.open(framework, timers, observer));
        this.operatorMode = new OperatorMode(state, loop, stateDisk, this::applyMode);
        this.paths = new Paths(config.host(), () -> marks, control::leaseLeftNanos);
        this.detours = new Detours(
                paths,
                config.findDataNodePort(),
                () -> session.isActive() && session.trial().isAll(),
                timers);
        this.tables =
                Tables.ofThisHost(session, timers, cache, config.scheduler().readAhead(), statusServer.metrics());
        this.hooks = new Hooks(
                session, timers, paths, tables, Runtime.getRuntime().maxMemory() / 3, LoopDelay.ofCallingThread());
        this.serviceLog = config.serviceLog().map(file -> new ServiceLog(file, hooks));
        this.fileAccess = new FileAccess(AgentUser.ofThisProcess(), hooks::servers);
        paths.follow(topology);
        this.looks = new ConnectionHistory(history, session);
        this.archive = new AccountArchive(state.map(StateDirectory::accounts), session.meter(), incarnation, stateDisk);
        this.archived = stopped.thenCompose(onLoop ->
                archive.save(timers.nanoTime()).completeOnTimeout(null, LAST_ARCHIVE_MILLIS, TimeUnit.MILLISECONDS));
        this.leaderReports = new LeaderReports(session.meter(), archive, disks.faults(), control, topology);
        this.avoided = new AvoidedDisks(new OperatorOrders(state, loop, stateDisk), disks);
        this.adviser = new DiskAdviser(disks, config.hook(), hooks::hasDoor, timers, Chores.thread("advice"));
        this.waits = new WaitExchange(
                new WaitsHost(config, disks, hooks, session, control),
                config.hook(),
                Set.copyOf(config.steer()),
                topology,
                timers);
        this.observation = new Observation(
                session.meter(),
                framework.disks(),
                (output, offset) -> new PageProbe(session.adapter().fileOf(output), offset),
                loop,
                timers::nanoTime);
    }

    void start() {
        config.scheduler()
                .streamsPerDisk()
                .ifPresent(
                        left -> LOG.warn("{}: {}", SchedulerSettings.STREAMS_IGNORED, SchedulerSettings.STREAMS_FIX));
        problems.bindTo(statusServer.metrics());
        List<UnboundOutput> inherited = handover.map(Handover::take).orElse(List.of());
        loop.execute(() -> session.scheduler().inherit(inherited));
        problems.keepTrying("The saved mode is ignored", operatorMode::restore);
        problems.keepTrying("The saved list of avoided disks is ignored", avoided::restore);
        Mode mode = loop.submit(this::startOnLoop).syncUninterruptibly().getNow();
        problems.keepTrying(
                "No hook can reach the agent", () -> hooks.open(config.hook(), framework.disks(), loop.pipes, stopped));
        framework.kubernetes().ifPresent(kubernetes -> {
            hooks.visit(kubernetes.layout(), loop.pipes, stopped);
            kubernetes.api().ifPresent(paths.pods()::follow);
            problems.watch("Executors' addresses are not learned", paths.pods()::problem);
        });
        problems.watch("A disk is at fault", disks::problem);
        problems.watch("New files are not steered", adviser::problem);
        problems.watch("A hook has stood aside", hooks::problem);
        problems.watch("Fetches stay unmanaged", hooks::unmanagedProblem);
        problems.watch("Shuffles are not read ahead", session::loadProblem);
        problems.watch("The NameNode is not advised", waits::problem);
        problems.watch("A hook in HDFS is missing", hdfsServers::problem);
        problems.watch("Tables are not scheduled", tables::problem);
        if (config.serviceLog().isEmpty()) {
            problems.watch("The agent sees no fetches", hooks::absenceProblem);
        }
        problems.watch("The agent cannot read private shuffle files", fileAccess::problem);
        serviceLog.ifPresent(ServiceLog::follow);
        problems.watch("The service's log cannot be read", () -> serviceLog.flatMap(ServiceLog::problem));
        relay.follow(config, cluster.first());
        cluster.enrolment().ifPresent(joined -> joined.beforeLeavingCluster(() -> operatorMode.drop(config.mode())));
        cluster.follow(network, control::guide, this::follow, this::restart, problems);
        problems.watch(HostScheduler.FAILURE, session.guard()::problem);
        statusServer
                .healthUnless(loop, this::problem)
                .json("/api/status", loop, this::status)
                .json("/api/disks", Runnable::run, () -> AgentConfig.describeDisks(framework))
                .json("/api/verdict", loop, observation::summary)
                .slowAction("/api/avoid", query -> {
                    StatusPort.requireHost(query, config);
                    return avoided.set(
                            query.getOrDefault("disk", ""), !StatusPort.parameter(query, "undo", Boolean.class));
                })
                .slowAction("/api/mode", query -> {
                    StatusPort.requireHost(query, config);
                    return operatorMode.set(
                            StatusPort.parameter(query, "mode", Mode.class),
                            Trial.parse(query.getOrDefault("applications", "")));
                });
        StatusPort.open(statusServer, config, framework, network, problems);
        LOG.info(
                "Serving host {}: {} on {} disk(s), mode {}",
                config.host(),
                Scalars.format(framework.name()),
                framework.disks().size(),
                Scalars.format(mode));
    }

    /** Completes exceptionally if the agent can no longer be trusted to carry on. */
    CompletableFuture<Void> stopped() {
        return archived;
    }

    /** Saves what has been measured, if the loop and the disk allow that soon. It blocks. */
    void stop() {
        boolean isRenamed = cluster.enrolment().filter(Enrolment::isRenamed).isPresent();
        loop.execute(() -> {
            control.leave(isRenamed);
            bookmark.ifPresent(present -> present.save(control.committed()));
            stopped.complete(null);
        });
        archived.exceptionally(failure -> null)
                .completeOnTimeout(null, 2 * LAST_ARCHIVE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }

    EventLoop loop() {
        return loop;
    }

    private void restart() {
        handover.ifPresent(
                next -> next.leave(loop.submit(() -> session.scheduler().unbound())));
        System.exit(ListenException.TRY_AGAIN);
    }

    /** Returns the mode that it starts in. */
    private Mode startOnLoop() {
        operatorMode.applyUnlessChosen(config.mode());
        archive.load(loop, timers.nanoTime());
        timers.every(ARCHIVE_NANOS, () -> archive.saveIfIdle(timers.nanoTime()));
        control.start(new Leases());
        bookmark.ifPresent(present -> {
            control.recallCommitted(present.position(), present::ageMillis, present::isOfThisCluster);
            timers.every(Bookmark.LOOK_NANOS, () -> present.saveIfDue(control.committed(), term, timers.nanoTime()));
        });
        disks.start(cache instanceof DiskMonitor.Finder emulated ? emulated : DiskMonitor.Finder.LINUX);
        disks.follow(config::findTables);
        session.start(hooks::tick);
        waits.start();
        session.meter().bindTo(statusServer.metrics());
        session.guard().bindTo(statusServer.metrics());
        marks.ifPresent(this::startMarks);
        AgentMetrics metrics =
                new AgentMetrics(statusServer.metrics(), framework.disks().size(), status());
        timers.every(METRICS_NANOS, () -> publish(metrics));
        timers.every(
                Observation.PERIOD_NANOS,
                () -> observation.tick(
                        session.mode() == Mode.OBSERVE, logInUse().isPresent()));
        if (history.isKept()) {
            timers.every(HISTORY_NANOS, () -> {
                steered.recordIn(history, term);
                looks.sample(term, timers.nanoTime());
            });
        }
        return session.mode();
    }

    /** Not on the loop, because a summary takes a pass over the hosts. */
    private void follow(Topology topology) {
        TopologySummary summary = cluster.summarise(topology);
        List<Address> relays = config.relay().relaysOf(topology, config.host());
        loop.execute(() -> {
            session.scheduler().topologyChanged(topology);
            paths.follow(topology);
            followMarks(topology);
            leaderReports.follow(topology);
            waits.follow(topology);
            control.topologyChanged(summary);
            control.relaysChanged(relays);
        });
        relay.follow(config, topology);
    }

    private Optional<SocketMarks> marksFor(Topology topology) {
        return CodePoints.of(topology).map(codes -> new SocketMarks(codes, control::leaseLeftNanos, steered::add));
    }

    private void followMarks(Topology topology) {
        if (marks.isPresent()) {
            marks.get().follow(CodePoints.of(topology));
        } else {
            marks = marksFor(topology);
            marks.ifPresent(this::startMarks);
        }
    }

    private void startMarks(SocketMarks present) {
        present.bindTo(statusServer.metrics());
        present.reviewOn(timers);
    }

    /** Nothing says whose a task's temporary file is, so in a trial all of them are left alone. */
    private void applyMode(Mode mode, Trial trial) {
        session.setMode(mode);
        session.setTrial(trial);
        cache.lookAfter(mode == Mode.ACTIVE && trial.isAll() ? session.adapter().taskFiles() : List.of());
        adviser.steer(mode == Mode.ACTIVE && trial.isAll() ? config.steer() : List.of());
    }

    private Optional<ServiceLog> logInUse() {
        return serviceLog.filter(ServiceLog::isInUse);
    }

    private void publish(AgentMetrics metrics) {
        long nowNanos = timers.nanoTime();
        AgentReport sample = session.meter().sample(nowNanos);
        service.sampled(
                session.counts().servedBytes + Traffic.of(sample.getTraffic()).totalBytes(),
                // A job's own server may stand still, or say that it does, on a host that is well.
                hooks.hasGuests() ? 0 : sample.getWaits().getReadingMicros(),
                nowNanos);
        AgentStatus status = status(sample);
        fileAccess.sampled(status.sight());
        hooks.sampled(status.sight().outputs());
        hdfsServers.sample(status.hook().servers());
        metrics.update(status);
        if (control.isLeased(nowNanos)) {
            leaderReports.send(
                    sample, status, problems.summary(), fileAccess.problem().isPresent(), nowNanos);
        }
    }

    private AgentStatus status() {
        return status(session.meter().sample(timers.nanoTime()));
    }

    /** Empty if all is well. An agent that follows the service's log needs no hook. */
    private String problem() {
        return hooks.doorProblem()
                .filter(cause -> config.serviceLog().isEmpty())
                .map(cause -> "no hook can reach the agent: " + cause)
                .or(hooks::serviceProblem)
                .orElseGet(service::problem);
    }

    private AgentStatus status(AgentReport sample) {
        FetchCounts fetches = session.counts();
        HookStatus hooked = hooks.status();
        return new AgentStatus(
                Scalars.format(session.mode()),
                session.trial().applications(),
                String.valueOf(Agent.class.getPackage().getImplementationVersion()),
                problem(),
                network.certificateExpiry(),
                config.host(),
                incarnation,
                hooks.connections(),
                hooked.working(),
                hooked,
                logInUse().map(ServiceLog::status).orElse(null),
                session.heldRequests(),
                sample.getHoldLongestMillis() / 1e3,
                fetches.heldTooLong,
                Traffic.of(sample.getTraffic()),
                Waits.of(sample.getWaits()),
                fetches.servedBytes,
                fetches.completed,
                fetches.abandoned,
                fetches.readAheadBytes,
                session.scheduler().cachedBytes(),
                session.longestTurnNanos() / 1e9,
                session.scheduler().disks(),
                disks.health(),
                adviser.status(),
                waits.status(),
                session.scheduler().counts(),
                session.scheduler().cacheCounts(),
                session.adapter().sight(),
                control.status());
    }

    /** Passes guidance on, and keeps the history in step with the lease. */
    private final class Leases implements Guidance {
        @Override
        public void resumed(long nowNanos) {
            steered.recordIn(history, term);
            looks.leaseChanged();
            term = control.status().session().term();
            LOG.info("Guided by the leader of term {}", term);
            leaderReports.resumed();
            waits.resumed();
            detours.follow(List.of());
            session.scheduler().resumed(session.heard(nowNanos));
        }

        @Override
        public void advised(Advice advice, long nowNanos) {
            if (advice.hasPlan()) {
                detours.follow(advice.getPlan().getWeakUplinksList());
            }
            session.scheduler().advised(advice, session.heard(nowNanos));
        }

        @Override
        public void assigned(Assignments assignments, long nowNanos) {
            session.scheduler().assigned(assignments, session.heard(nowNanos));
        }

        @Override
        public void waitsChanged(WaitChanges changes) {
            waits.take(changes);
        }

        @Override
        public void lapsed(long nowNanos) {
            session.lapsed(nowNanos);
            LOG.info("The lease has lapsed: on default routing");
            steered.recordIn(history, term);
            looks.leaseChanged();
        }

        @Override
        public void restored(long nowNanos) {
            steered.recordIn(history, term);
            looks.leaseChanged();
            LOG.info("Guided again by the leader of term {}", term);
            // Sockets are marked at once. Timed by the frame's arrival, that would precede the record of its
            // acceptance.
            session.scheduler().restored(session.heard(timers.nanoTime()));
        }
    }
}
