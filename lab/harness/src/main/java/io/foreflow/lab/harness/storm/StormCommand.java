package io.foreflow.lab.harness.storm;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.storm.outcome.Latency;
import io.foreflow.lab.harness.storm.outcome.NightOutcome;
import io.foreflow.lab.harness.storm.workload.Night;
import io.foreflow.lab.harness.storm.workload.NightSpec;
import io.foreflow.lab.harness.storm.workload.StormSpec;
import io.foreflow.lab.report.ReportFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "storm", description = "Time storms against three controller processes.", sortOptions = false)
public final class StormCommand implements Callable<Integer> {
    /** What a controller takes by default. */
    private static final int LIVE_MAX = 64_000_000;

    private static final int REDUCERS_PER_SECOND_MAX = 100_000;

    @Mixin
    private HostsOption hosts;

    @Option(names = "--fetches", paramLabel = "N", description = "Large transfers in each storm. Default: 400000.")
    private int fetches = 400_000;

    @Option(names = "--spread", paramLabel = "TIME", description = "Over how long they are announced. Default: 0s.")
    private Duration spread = Duration.ZERO;

    @Option(names = "--repeat", paramLabel = "N", description = "How many storms. Default: 20.")
    private int repeat = 20;

    @Option(
            names = "--reducers-per-s",
            paramLabel = "N",
            description = "Play the storms amid a night in which N reducers start each second, in 100 shuffles.")
    private @Nullable Integer reducersPerSecond;

    @Option(names = "--sizes-first", description = "Report sizes 300 ms before destinations, and not with them.")
    private boolean sizesFirst;

    @Option(
            names = "--live",
            paramLabel = "N",
            description = "Transfers that stay live, in whole storms. Older ones complete during each new storm."
                    + " Default: two storms.")
    private @Nullable Integer live;

    @Option(names = "--fault", paramLabel = "kill|pause", description = "Strike the leader amid the last storm.")
    private @Nullable LeaderFault fault;

    @Option(
            names = "--tls",
            negatable = true,
            description = "Use mutual TLS, though all is on this machine. Default: only with --reducers-per-s.")
    private @Nullable Boolean tls;

    @Option(names = "--seed", paramLabel = "N", description = "Of the workload. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Use the running processes of a 'bench layout', and its number of hosts.")
    private @Nullable Path clusterFile;

    @Option(
            names = "--leader-pid",
            paramLabel = "PID",
            description = "With --cluster and --fault: the leader's process, which must be on this machine.")
    private @Nullable Long leaderPid;

    @Option(names = "--out", paramLabel = "DIR", description = "Where to write report.json and report.html.")
    private @Nullable Path out;

    @Override
    public Integer call() throws IOException {
        checkOptions();
        Optional<Path> directory = Optional.ofNullable(out).map(ReportFiles::begin);
        try {
            StormReport report = clusterFile == null ? runHere() : run(clusterFile, Optional.empty(), strikeByPid());
            report.describe().forEach(System.out::println);
            directory.ifPresent(present -> ReportFiles.writeFigures(present, "Storms of announcements", report));
            return report.violations().isEmpty() ? 0 : 1;
        } catch (LabFailure e) {
            System.err.println("foreflow: " + e.getMessage());
            return 1;
        }
    }

    private void checkOptions() {
        if (fetches < 1 || repeat < 1 || (live != null && live < 1)) {
            throw new BadInputException("--fetches, --repeat and --live must be at least 1");
        }
        if (countLive() > LIVE_MAX) {
            throw new BadInputException(
                    "a controller holds " + LIVE_MAX + " live transfers; lower --fetches or --live");
        }
        if (reducersPerSecond != null && (reducersPerSecond < 1 || reducersPerSecond > REDUCERS_PER_SECOND_MAX)) {
            throw new BadInputException("--reducers-per-s must be from 1 to " + REDUCERS_PER_SECOND_MAX);
        }
        if (spread.compareTo(Duration.ofHours(1)) > 0) {
            throw new BadInputException("--spread must be at most 1h");
        }
        if (clusterFile != null && fault != null && leaderPid == null) {
            throw new BadInputException(
                    "with --cluster, --fault needs --leader-pid, and must run on the leader's machine");
        }
    }

    private Optional<IntConsumer> strikeByPid() {
        if (fault == null || leaderPid == null) {
            return Optional.empty();
        }
        LeaderFault chosen = fault;
        ProcessHandle process = ProcessHandle.of(leaderPid)
                .orElseThrow(() -> new BadInputException("--leader-pid: there is no process " + leaderPid));
        return Optional.of(leader -> chosen.strike(process));
    }

    private long countLive() {
        return (long) fetches * Math.min(repeat, stormsKept());
    }

    private int stormsKept() {
        return live == null ? 2 : (live - 1) / fetches + 1;
    }

    private StormReport runHere() throws IOException {
        Topology topology = hosts.topology();
        try (Sandbox sandbox = Sandbox.open(0)) {
            System.out.println(
                    "Starting three controllers and " + topology.hosts().size() + " agents.");
            boolean night = reducersPerSecond != null;
            LocalCluster cluster = new LocalCluster(
                    sandbox, topology, hosts.usesRelays(), tls == null ? night : tls, night, countLive());
            Optional<IntConsumer> strike =
                    Optional.ofNullable(fault).map(chosen -> leader -> cluster.strike(leader, chosen));
            return run(cluster.clusterFile(), Optional.of(cluster), strike);
        }
    }

    private StormReport run(Path file, Optional<LocalCluster> local, Optional<IntConsumer> strike) {
        ClusterFile cluster = SettingsFile.read(file, ClusterFile.class).value();
        Topology topology =
                SettingsFile.read(cluster.topology(), Topology.class).value();
        try (Nodes nodes = new Nodes(cluster)) {
            int hostCount = topology.hosts().size();
            StormRunner driver = new StormRunner(nodes, local);
            System.out.println(
                    "All have joined, after " + driver.atRest().outcome().lapses() + " lapses.");
            StormRun run = play(driver, hostCount, local, strike);
            return StormReport.of(topology, fetches, run);
        }
    }

    private StormRun play(
            StormRunner driver, int hostCount, Optional<LocalCluster> local, Optional<IntConsumer> strike) {
        Optional<NightSpec> night = Optional.ofNullable(reducersPerSecond)
                .map(rate -> new NightSpec(seed, rate, System.currentTimeMillis()));
        night.ifPresent(driver::beginNight);
        Optional<Cores.Meter> meter = local.map(LocalCluster::meterCores);
        Optional<Cores> cores = Optional.empty();
        List<StormRunner.Result> storms = new ArrayList<>();
        List<String> faults = new ArrayList<>();
        long calmNanos = 0;
        for (int number = 0; number < repeat && faults.isEmpty(); number++) {
            boolean striking = number == repeat - 1 && strike.isPresent();
            StormSpec storm = new StormSpec(seed, number, fetches, spread.toNanos(), sizesFirst, stormsKept());
            StormRunner.Result result = driver.run(storm, striking ? strike : Optional.empty());
            storms.add(result);
            System.out.println(
                    StormReport.Row.of(number, result, driver.atRest()).describe());
            if (!striking) {
                cores = meter.flatMap(Cores.Meter::read);
                calmNanos = night.isPresent() ? driver.nightNanos() : 0;
            }
            if (!result.outcome().isSettled() && number < repeat - 1) {
                faults.add("stopped after storm " + number + " of " + repeat + ", which never settled");
            }
        }
        StormRunner.Result atEnd = night.isPresent() ? driver.endNight() : storms.get(storms.size() - 1);
        Optional<NightReport> played = Optional.empty();
        Optional<Latency> calmReducers = Optional.empty();
        if (night.isPresent()) {
            NightOutcome outcome = driver.closeNight();
            long leadInNanos = StormRunner.LEAD_IN.toNanos();
            played = Optional.of(NightReport.of(night.get(), hostCount, leadInNanos, outcome));
            calmReducers = Optional.of(
                    NightReport.placedBetween(new Night(night.get(), hostCount), leadInNanos, calmNanos, outcome));
            long live = atEnd.outcome().live();
            StormReport.judgeLedger(driver.awaitLedger(live).orElse(null), live)
                    .ifPresent(fault -> faults.add("after the night: " + fault));
        }
        local.ifPresent(cluster -> faults.addAll(cluster.controllersDeaths()));
        return new StormRun(driver.atRest(), storms, atEnd, played, calmReducers, cores, faults);
    }
}
