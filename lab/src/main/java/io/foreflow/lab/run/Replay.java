package io.foreflow.lab.run;

import io.foreflow.core.net.Network;
import io.foreflow.core.settings.Address;
import io.foreflow.core.settings.SettingsWriter;
import io.foreflow.lab.cluster.Layout;
import io.foreflow.lab.cluster.Places;
import io.foreflow.lab.launch.Child;
import io.foreflow.lab.launch.Sandbox;
import io.foreflow.lab.night.DriverServer;
import io.foreflow.lab.night.Outcome;
import io.foreflow.lab.night.ReplayHosts;
import io.foreflow.lab.night.Script;
import io.foreflow.report.RunReport;
import io.foreflow.scenario.Bound;
import io.foreflow.scenario.Policy;
import io.foreflow.scenario.Scenario;
import io.foreflow.scenario.SettingChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Replays a scenario's jobs on this machine, in a fresh sandbox for each policy. */
record Replay(Scenario scenario, int drawnFaults, Capacity capacity, SettingChanges changes, Optional<Path> out) {
    private static final Duration POLL = Duration.ofMillis(100);

    RunReport run(Policy policy, Progress progress) throws IOException {
        try (Sandbox sandbox = Sandbox.open(capacity.filesBytes())) {
            Layout layout = new Layout(Places.in(sandbox), scenario, "spark", 0, changes);
            Address address = sandbox.address();
            progress.say("starting " + layout.hosts() + " hosts");
            try (Trial trial = new Trial(sandbox, layout, policy, out, progress);
                    DriverServer driver =
                            new DriverServer(Script.of(scenario), Network.PLAIN, address, trial.history())) {
                List<Child> hosts = startHosts(
                        sandbox, layout, address, trial.cluster().files().history());
                trial.cluster().awaitReady();
                warmUp(driver, hosts);
                trial.begin(hosts, drawnFaults);
                driver.startNight();
                Outcome outcome = awaitEnd(driver, trial, progress);
                return trial.finish(
                        outcome.jobs(), outcome.delivery(), Bound.of(scenario).seconds(), outcome.findings());
            }
        }
    }

    private List<Child> startHosts(Sandbox sandbox, Layout layout, Address driver, Path history) throws IOException {
        Path directory = sandbox.directory("replay");
        Path scenarioFile = SettingsWriter.write(directory.resolve("scenario.yaml"), scenario);

        List<Child> hosts = new ArrayList<>();
        for (int host = 0; host < layout.hosts(); host++) {
            String name = ReplayHosts.nameOf(host);
            Path config = SettingsWriter.write(
                    directory.resolve(name + ".yaml"), ReplayHosts.config(layout, host, scenarioFile, driver, history));
            hosts.add(sandbox.start(name, ReplayHosts.jvm(config, scenario)));
        }
        return hosts;
    }

    private static void warmUp(DriverServer driver, List<Child> hosts) {
        for (int host = 0; host < hosts.size(); host++) {
            int number = host;
            hosts.get(host).await("join the driver", () -> driver.hasJoined(number));
        }
        driver.startWarmUp();
        hosts.get(0).await("finish the warm-up job", driver::isWarm);
    }

    private static Outcome awaitEnd(DriverServer driver, Trial trial, Progress progress) {
        while (true) {
            LockSupport.parkNanos(POLL.toNanos());
            trial.requireSound();
            Outcome outcome = driver.outcome();
            if (progress.show(trial.elapsed(), outcome)) {
                return outcome;
            }
        }
    }
}
