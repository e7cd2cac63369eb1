package io.foreflow.lab.harness.run;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.harness.cluster.FabricOption;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.cluster.Places;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.night.DriverServer;
import io.foreflow.lab.harness.night.NightOutcome;
import io.foreflow.lab.harness.night.ReplayHosts;
import io.foreflow.lab.report.LearnedNights;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Bound;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.SettingChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Replays a scenario's jobs on this machine, in a fresh sandbox for each policy. */
record Replay(
        Scenario scenario,
        int drawnFaults,
        Capacity capacity,
        SettingChanges changes,
        FabricOption fabric,
        LearnedNights learned,
        Optional<Path> out) {
    private static final Duration POLL = Duration.ofMillis(100);

    RunReport run(Policy policy, Progress progress) throws IOException {
        try (Sandbox sandbox = Sandbox.open(capacity.filesBytes())) {
            HostLayout layout = new HostLayout(Places.in(sandbox), scenario, "spark", 0, changes);
            fabric.applyTo(layout);
            Address address = sandbox.address();
            progress.say("starting " + layout.hosts() + " hosts");
            try (Trial trial = new Trial(sandbox, layout, policy, out, progress);
                    DriverServer driver =
                            new DriverServer(Script.of(scenario), Network.PLAIN, address, trial.history())) {
                List<Child> hosts = startHosts(
                        sandbox, layout, address, trial.cluster().files().history());
                trial.cluster().awaitReady();
                warmUp(trial, driver, hosts);
                ListedNight listing = new ListedNight(
                        trial.cluster(),
                        scenario,
                        trial.begin(hosts, drawnFaults),
                        policy == Policy.FOREFLOW ? learned.read() : Optional.empty());
                driver.startNight();
                NightOutcome outcome = awaitEnd(driver, trial, listing, progress);
                listing.saveTo(learned);
                return trial.finish(
                        outcome.jobs(), outcome.delivery(), Bound.of(scenario).seconds(), outcome.findings());
            }
        }
    }

    private List<Child> startHosts(Sandbox sandbox, HostLayout layout, Address driver, Path history)
            throws IOException {
        Path directory = sandbox.directory("replay");
        Path scenarioFile = SettingsWriter.write(directory.resolve("scenario.yaml"), scenario);

        List<Child> hosts = new ArrayList<>();
        for (int host = 0; host < layout.hosts(); host++) {
            String name = ReplayHosts.nameOf(host);
            Path config = SettingsWriter.write(
                    directory.resolve(name + ".yaml"), ReplayHosts.config(layout, host, scenarioFile, driver, history));
            hosts.add(sandbox.start(name, ReplayHosts.jvm(config, scenario, layout.serverOptions(host))));
        }
        return hosts;
    }

    private static void warmUp(Trial trial, DriverServer driver, List<Child> hosts) {
        for (int host = 0; host < hosts.size(); host++) {
            int number = host;
            hosts.get(host).await("join the driver", () -> driver.hasJoined(number));
        }
        trial.cluster().awaitHooks();
        driver.startWarmUp();
        hosts.get(0).await("finish the warm-up job", driver::isWarm);
    }

    private static NightOutcome awaitEnd(DriverServer driver, Trial trial, ListedNight listing, Progress progress)
            throws IOException {
        while (true) {
            LockSupport.parkNanos(POLL.toNanos());
            trial.requireSound();
            NightOutcome outcome = driver.outcome();
            listing.show(outcome);
            if (progress.show(trial.elapsed(), outcome)) {
                return outcome;
            }
        }
    }
}
