package io.foreflow.lab.harness.storm.load;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.CrowdedLoops;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.foreflow.common.tls.Tls;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.warmup.WarmUpController;
import io.foreflow.lab.harness.storm.outcome.NightOutcome;
import io.foreflow.lab.harness.storm.outcome.StormOutcome;
import io.foreflow.lab.harness.storm.workload.NightSpec;
import io.foreflow.lab.harness.storm.workload.Storm;
import io.foreflow.lab.harness.storm.workload.StormQuery;
import io.foreflow.lab.harness.storm.workload.StormSpec;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "load", description = "Play some racks' agents and switches, for 'bench storm'.")
public final class LoadCommand implements Callable<Integer> {
    private static final int WARM_UP_STORMS = 12;
    private static final int WARM_UP_STORMS_PER_TERM = 4;
    private static final long WARM_UP_REDIAL_MILLIS = 1000;
    private static final int WARM_UP_FETCHES_PER_HOST = 160;
    private static final NightSpec WARM_UP_NIGHT = new NightSpec(-1, 200, 20_000, 0);
    private static final int WARM_UP_RACKS = 12;
    private static final long WARM_UP_SPREAD_NANOS = 50_000_000;
    private static final long POLL_MILLIS = 20;
    private static final Duration WARM_UP_PATIENCE = Duration.ofSeconds(15);
    private static final Duration RACK_PATIENCE = Duration.ofSeconds(5);

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "From 'bench layout'.")
    private Path file;

    private List<LoadGroup> groups = List.of();

    private Optional<PlayedResourceManager> resourceManager = Optional.empty();

    // The requests' thread owns these.
    private CompletableFuture<?> preparing = CompletableFuture.completedFuture(null);
    private CompletableFuture<StormOutcome> outcome = new CompletableFuture<>();
    private CompletableFuture<NightOutcome> nightOutcome = new CompletableFuture<>();

    @Override
    public Integer call() throws InterruptedException, IOException {
        SettingsFile<LoadConfig> settings = SettingsFile.read(file, LoadConfig.class);
        LoadConfig config = settings.value();
        Topology topology = SettingsFile.read(config.topology(), Topology.class).value();
        if (config.racks().isEmpty() || config.racks().stream().anyMatch(rack -> rack >= topology.countRacks())) {
            throw settings.errorAt("racks must name at least one rack, and only the topology's", "racks");
        }
        if (config.resourceManager().isPresent()) {
            resourceManager = Optional.of(
                    new PlayedResourceManager(config.resourceManager().get()));
        }
        Network own = Network.of(config.tls());
        warmUp(config, topology, own.forWarmUp());

        connect(new CrowdedLoops("load", threadsOf(config)), config, topology, node -> config.tls()
                .map(files -> TlsFiles.in(files.certificate().resolveSibling(""), node.toString()))
                .map(files -> Network.of(Tls.readOnce(files)))
                .orElse(Network.PLAIN));
        listen(config, topology, own);
        Thread.currentThread().join();
        return 0;
    }

    private void listen(LoadConfig config, Topology topology, Network own) {
        Executor requests = Executors.newSingleThreadExecutor();
        new StatusServer()
                .get("/api/clock", Runnable::run, query -> Reply.json(System.nanoTime()))
                .slowGet("/api/joined", requests, query -> Reply.json(isTrueOfAll(LoadGroup::hasJoined)))
                .slowGet("/api/connected", requests, query -> Reply.json(true))
                .action("/api/history/offer", requests, this::offerEarlierNights)
                .slowGet(
                        "/api/history/stored",
                        requests,
                        query -> Reply.json(resourceManager
                                .map(PlayedResourceManager::areEarlierNightsStored)
                                .orElse(true)))
                .action("/api/prepare", requests, query -> prepare(query, topology))
                .slowGet("/api/prepared", requests, query -> Reply.json(isDone(preparing)))
                .action("/api/begin", requests, this::begin)
                .slowGet("/api/settled", requests, query -> Reply.json(isTrueOfAll(LoadGroup::isSettled)))
                .action("/api/tally", requests, this::tally)
                .slowGet("/api/tallied", requests, query -> Reply.json(isDone(outcome)))
                .slowGet("/api/outcome", requests, query -> replyWith(outcome))
                .action("/api/night/open", requests, this::openNight)
                .slowGet("/api/night/planned", requests, query -> isNight(NightPlayer::isPlanned))
                .action("/api/night/begin", requests, this::beginNight)
                .action("/api/night/overload", requests, this::overloadNight)
                .action("/api/night/end", requests, query -> order(query, "after_ns", LoadGroup::endNightAt))
                .slowGet("/api/night/settled", requests, query -> isNight(NightPlayer::isSettled))
                .action("/api/night/close", requests, query -> closeNight())
                .slowGet("/api/night/closed", requests, query -> Reply.json(isDone(nightOutcome)))
                .slowGet("/api/night/outcome", requests, query -> replyWith(nightOutcome))
                .listen(Optional.of(config.status()), own, config.adminToken());
    }

    /** A real agent runs its cold code once. Here it would run hundreds of times over, and be timed as the controller. */
    private void warmUp(LoadConfig config, Topology topology, Network network) throws InterruptedException {
        EventLoopGroup loops = new CrowdedLoops("warm-up", threadsOf(config));

        int hosts = topology.hosts().size();
        try (WarmUpController controller = new WarmUpController(topology, PlannerSettings.DEFAULT, network)) {
            connect(loops, config.against(controller.address(), WARM_UP_RACKS), topology, node -> network);
            all(group -> group.openNight(WARM_UP_NIGHT)).join();
            long beganNanos = System.nanoTime();
            all(group -> group.beginNight(beganNanos)).join();
            long deadlineNanos = beganNanos + WARM_UP_PATIENCE.toNanos();
            for (int number = 0; number <= WARM_UP_STORMS; number++) {
                await(LoadGroup::isSettled, deadlineNanos);
                if (number < WARM_UP_STORMS && isTrueOfAll(LoadGroup::isSettled)) {
                    StormSpec spec = new StormSpec(
                            -1, number, WARM_UP_FETCHES_PER_HOST * hosts, number % 3 * WARM_UP_SPREAD_NANOS, false, 2);
                    Storm storm = new Storm(spec, hosts);
                    all(group -> group.prepare(storm)).join();
                    groups.forEach(group -> group.begin(System.nanoTime()));
                    if (number % WARM_UP_STORMS_PER_TERM == 1) {
                        controller.failOver();
                    }
                }
            }
            all(group -> group.outcome(0)).join();
        }
        // A failover also has every agent dial a controller that is gone.
        Thread.sleep(WARM_UP_REDIAL_MILLIS);
        Network.stop(loops);
    }

    private static int threadsOf(LoadConfig config) {
        int cores = Runtime.getRuntime().availableProcessors();
        return Math.min(config.racks().size(), Math.min(config.threads(), cores));
    }

    /** Each thread takes one rack at a time. With thousands of handshakes at once, most would time out and start again. */
    private void connect(EventLoopGroup loops, LoadConfig config, Topology topology, Function<NodeId, Network> networks)
            throws InterruptedException {
        groups = Stream.generate(() -> new LoadGroup(loops.next(), topology, config.controllers(), networks))
                .limit(threadsOf(config))
                .toList();
        for (int i = 0; i < config.racks().size(); i++) {
            if (i > 0 && i % groups.size() == 0) {
                await(LoadGroup::hasJoined, System.nanoTime() + RACK_PATIENCE.toNanos());
            }
            groups.get(i % groups.size()).addRack(config.racks().get(i), config.kind());
        }
        config.spines().forEach(groups.get(groups.size() - 1)::addSpine);
    }

    private void await(Function<LoadGroup, CompletableFuture<Boolean>> question, long deadlineNanos)
            throws InterruptedException {
        while (!isTrueOfAll(question) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    private boolean isTrueOfAll(Function<LoadGroup, CompletableFuture<Boolean>> question) {
        return !all(question).join().contains(false);
    }

    private Reply prepare(Map<String, String> query, Topology topology) {
        Storm storm = new Storm(StormSpec.parse(query), topology.hosts().size());
        preparing = all(group -> group.prepare(storm));
        return Reply.json(true);
    }

    private Reply offerEarlierNights(Map<String, String> query) {
        int nights = Math.toIntExact(StormQuery.number(query, "nights"));
        resourceManager.ifPresent(present -> present.offerEarlierNights(NightSpec.parse(query), nights));
        return Reply.json(true);
    }

    private Reply beginNight(Map<String, String> query) {
        resourceManager.ifPresent(present -> present.beginNight(StormQuery.number(query, "start_ns")));
        return order(query, "start_ns", LoadGroup::beginNight);
    }

    private Reply overloadNight(Map<String, String> query) {
        long fromNanos = StormQuery.number(query, "from_ns");
        long untilNanos = StormQuery.number(query, "until_ns");
        preparing = all(group -> group.overloadNight(fromNanos, untilNanos));
        return Reply.json(true);
    }

    private Reply begin(Map<String, String> query) {
        long atNanos = StormQuery.number(query, "start_ns");
        groups.forEach(group -> group.begin(atNanos));
        return Reply.json(true);
    }

    private Reply tally(Map<String, String> query) {
        long originNanos = StormQuery.number(query, "origin_ns");
        // Adding up takes too long for a thread that keeps leases.
        outcome = all(group -> group.outcome(originNanos))
                .thenApplyAsync(
                        parts -> parts.stream().reduce(StormOutcome::plus).orElseThrow());
        return Reply.json(true);
    }

    private Reply openNight(Map<String, String> query) {
        NightSpec spec = NightSpec.parse(query);
        preparing = all(group -> group.openNight(spec));
        return Reply.json(true);
    }

    private Reply isNight(Predicate<NightPlayer> question) {
        return Reply.json(isTrueOfAll(group -> group.isNight(question)));
    }

    private Reply order(
            Map<String, String> query, String parameter, BiFunction<LoadGroup, Long, CompletableFuture<Void>> order) {
        long nanos = StormQuery.number(query, parameter);
        all(group -> order.apply(group, nanos));
        return Reply.json(true);
    }

    private Reply closeNight() {
        nightOutcome = all(LoadGroup::closeNight)
                .thenApply(parts -> parts.stream().reduce(NightOutcome::plus).orElseThrow());
        return Reply.json(true);
    }

    private <T> CompletableFuture<List<T>> all(Function<LoadGroup, CompletableFuture<T>> work) {
        List<CompletableFuture<T>> started = groups.stream().map(work).toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> started.stream().map(CompletableFuture::join).toList());
    }

    /** Throws if the work has failed. */
    private static boolean isDone(CompletableFuture<?> work) {
        work.getNow(null);
        return work.isDone();
    }

    private static Reply replyWith(CompletableFuture<?> tally) {
        return tally.isDone() ? Reply.json(tally.join()) : Reply.text(409, "nothing has been tallied");
    }
}
