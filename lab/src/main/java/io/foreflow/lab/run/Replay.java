package io.foreflow.lab.run;

import io.foreflow.core.history.History;
import io.foreflow.core.net.Network;
import io.foreflow.core.settings.Address;
import io.foreflow.core.settings.SettingsWriter;
import io.foreflow.lab.cluster.Cluster;
import io.foreflow.lab.cluster.Figures;
import io.foreflow.lab.cluster.Layout;
import io.foreflow.lab.faults.Events;
import io.foreflow.lab.faults.Relays;
import io.foreflow.lab.launch.Child;
import io.foreflow.lab.launch.FileTrees;
import io.foreflow.lab.launch.Sandbox;
import io.foreflow.lab.night.DriverServer;
import io.foreflow.lab.night.Outcome;
import io.foreflow.lab.night.ReplayHosts;
import io.foreflow.lab.night.Script;
import io.foreflow.report.RunReport;
import io.foreflow.scenario.Bound;
import io.foreflow.scenario.Policy;
import io.foreflow.scenario.Scenario;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** One policy's run of a scenario, from an empty sandbox to its report. */
final class Replay {
    private static final Duration POLL = Duration.ofMillis(100);

    private final Scenario scenario;
    private final Capacity capacity;
    private final Policy policy;
    private final Optional<Path> keptIn;
    private final Progress progress;

    Replay(Scenario scenario, Capacity capacity, Policy policy, Optional<Path> out, PrintStream messages) {
        this.scenario = scenario;
        this.capacity = capacity;
        this.policy = policy;
        this.keptIn = out.map(directory -> directory.resolve(policy.toString()));
        this.progress = new Progress(policy, messages);
    }

    RunReport run() throws IOException {
        try (Sandbox sandbox = Sandbox.open(capacity.filesBytes());
                Relays relays = new Relays(sandbox::address)) {
            Layout layout = new Layout(sandbox, scenario, "spark", 0);
            try (Cluster cluster = new Cluster(sandbox, layout, policy, Events.wiring(scenario, relays))) {
                try {
                    return runOn(cluster, sandbox, layout, relays);
                } finally {
                    sandbox.killAll();
                    keep("logs", sandbox.logs());
                    keep("history", cluster.files().history());
                }
            }
        }
    }

    private RunReport runOn(Cluster cluster, Sandbox sandbox, Layout layout, Relays relays) throws IOException {
        progress.say("starting " + (cluster.nodes().size() + layout.hosts()) + " nodes");
        History history = History.open(Optional.of(cluster.files().history()), "lab");
        Address driverAddress = sandbox.address();
        try (DriverServer driver = new DriverServer(Script.of(scenario), Network.PLAIN, driverAddress, history)) {
            List<Child> hosts = startHosts(sandbox, layout, driverAddress, cluster);
            cluster.awaitReady();
            for (int host = 0; host < hosts.size(); host++) {
                int number = host;
                hosts.get(host).await("join the driver", () -> driver.hasJoined(number));
            }
            driver.startWarmUp();
            hosts.get(0).await("finish the warm-up job", driver::isWarm);
            progress.say("running");
            Outcome outcome;
            Figures figures;
            try (Events events = new Events(scenario, cluster, hosts, relays, history, progress::say)) {
                cluster.begin();
                history.record("night_began", "policy", policy.toString());
                driver.startNight();
                outcome = awaitEnd(driver, events);
                history.record("night_ended");
                figures = cluster.figures();
            }
            sandbox.killAll();
            Figures.Findings findings = Audit.of(cluster.files().history(), outcome);
            return figures.report(
                    outcome.jobs(), outcome.delivery(), Bound.of(scenario).seconds(), findings);
        }
    }

    private List<Child> startHosts(Sandbox sandbox, Layout layout, Address driver, Cluster cluster) throws IOException {
        Path directory = sandbox.directory("replay");
        Path scenarioFile = SettingsWriter.write(directory.resolve("scenario.yaml"), scenario);
        long buffersBytes = capacity.buffersBytes();
        List<Child> hosts = new ArrayList<>();
        for (int host = 0; host < layout.hosts(); host++) {
            String name = ReplayHosts.nameOf(host);
            Path config = SettingsWriter.write(
                    directory.resolve(name + ".yaml"),
                    ReplayHosts.config(
                            layout, host, scenarioFile, driver, cluster.files().history()));
            hosts.add(sandbox.start(name, ReplayHosts.jvm(config, buffersBytes)));
        }
        return hosts;
    }

    private Outcome awaitEnd(DriverServer driver, Events events) {
        while (true) {
            LockSupport.parkNanos(POLL.toNanos());
            events.requireSound();
            Outcome outcome = driver.outcome();
            progress.show(events.elapsed(), outcome);
            if (outcome.jobsLeft() == 0) {
                return outcome;
            }
        }
    }

    private void keep(String name, Path directory) throws IOException {
        if (keptIn.isPresent()) {
            Path kept = keptIn.get().resolve(name);
            FileTrees.delete(kept);
            FileTrees.copy(directory, kept);
        }
    }
}
