package io.foreflow.lab.harness.scatter;

import io.foreflow.common.Json;
import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.contract.ReplayConfig;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.emulator.admin.FabricAdmin;
import io.foreflow.lab.harness.cluster.AgentCounts;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.cluster.Statuses;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.night.DriverServer;
import io.foreflow.lab.harness.night.NightOutcome;
import io.foreflow.lab.harness.night.ReplayHosts;
import io.foreflow.lab.harness.run.Progress;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.Bound;
import io.foreflow.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code foreflow scatter start}. */
@Command(
        name = "start",
        description = {
            "Run one machine's nodes from its folder until it is stopped. After a crash, run it again.",
            "On the driver's machine it waits for all the others, runs the night, and ends."
        })
final class StartCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration REMINDER = Duration.ofSeconds(15);

    @Parameters(paramLabel = "FOLDER", description = "What 'scatter plan' wrote for this machine.")
    private Path folder;

    private final List<Child> children = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        folder = folder.toAbsolutePath().normalize();
        MachineConfig machine = SettingsFile.read(folder.resolve(MachineConfig.FILE), MachineConfig.class)
                .value();
        Scenario scenario = Scenario.read(folder.resolve(MachineConfig.SCENARIO));
        new FabricAdmin(folder.resolve(MachineConfig.FABRIC));
        try (Sandbox sandbox = Sandbox.open(0)) {
            for (MachineConfig.Host host : machine.hosts()) {
                startHost(sandbox, host, scenario);
            }
            for (MachineConfig.Member node : machine.nodes()) {
                start(sandbox, node.name(), node.kind().jvm(folder.resolve(node.name() + ".yaml")));
            }
            if (machine.driver().isPresent()) {
                return drive(machine.driver().get(), scenario);
            }
            await(() -> false);
            return 0;
        } catch (LabFailure e) {
            System.err.println("foreflow: " + e.getMessage());
            return 1;
        }
    }

    private void startHost(Sandbox sandbox, MachineConfig.Host host, Scenario scenario) throws IOException {
        String name = ReplayHosts.nameOf(host.number());
        Path file = folder.resolve(name + ".yaml");
        ReplayConfig config = SettingsFile.read(file, ReplayConfig.class).value();
        Files.createDirectories(config.logs());
        for (Path disk : config.disks()) {
            Files.createDirectories(disk);
        }
        start(sandbox, name, ReplayHosts.jvm(file, scenario, host.server()));
    }

    private void start(Sandbox sandbox, String name, Jvm jvm) throws IOException {
        // Only the optimising compiler uses the processor's AES instructions, which TLS needs.
        children.add(
                sandbox.start(name, jvm.optimising(), Files.createDirectories(folder.resolve(MachineConfig.LOGS))));
    }

    private int drive(MachineConfig.Driving config, Scenario scenario) throws IOException {
        Network network = Network.of(Optional.of(config.tls()));
        History history = HistoryFiles.open(Optional.of(folder.resolve(MachineConfig.HISTORY)), "lab");
        Progress progress = new Progress(config.policy(), System.err);
        List<Node> nodes =
                config.cluster().stream().map(MachineConfig.Member::toNode).toList();
        try (Statuses statuses = new Statuses(network);
                DriverServer driver = new DriverServer(Script.of(scenario), network, config.listen(), history)) {
            nodes.forEach(node -> await(node.name() + " at " + node.probe(), progress, () -> statuses.isHealthy(node)));
            await("a leader", progress, () -> statuses.areAllLeased(nodes));
            IntStream.range(0, scenario.cluster().hosts())
                    .forEach(host -> await(ReplayHosts.nameOf(host), progress, () -> driver.hasJoined(host)));
            driver.startWarmUp();
            await("the warm-up job", progress, driver::isWarm);
            progress.say("time 0");
            history.record("night_began", "policy", config.policy().toString());
            Instant zero = Instant.now();
            driver.startNight();
            await(() -> progress.show(Duration.between(zero, Instant.now()), driver.outcome()));
            history.record("night_ended");
            NightOutcome outcome = driver.outcome();
            NightRecord night = new NightRecord(
                    scenario.name(),
                    config.policy(),
                    scenario.scale(),
                    Bound.of(scenario).seconds(),
                    zero.toEpochMilli(),
                    Instant.now().toEpochMilli(),
                    outcome,
                    new AgentCounts(statuses, nodes).total());
            Json.MAPPER.writeValue(
                    folder.resolve(MachineConfig.RESULTS)
                            .resolve(NightRecord.FILE)
                            .toFile(),
                    night);
            progress.say("stop the other machines, gather their 'results' and run 'foreflow scatter report'");
            return outcome.jobs().stream().anyMatch(JobSpan::failed) ? 1 : 0;
        }
    }

    /** The other machines are started by hand, so there is no limit on the wait. */
    private void await(String what, Progress progress, BooleanSupplier condition) {
        while (!holdsWithin(REMINDER, condition)) {
            progress.say("waiting for " + what);
        }
    }

    private boolean holdsWithin(Duration patience, BooleanSupplier condition) {
        Instant deadline = Instant.now().plus(patience);
        await(() -> Instant.now().isAfter(deadline) || condition.getAsBoolean());
        return condition.getAsBoolean();
    }

    /** Only a replay host ends well, when its driver does. */
    private void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            for (Child child : children) {
                if (!child.isAlive() && child.process().exitValue() != 0) {
                    throw child.failure("ended with status " + child.process().exitValue());
                }
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
