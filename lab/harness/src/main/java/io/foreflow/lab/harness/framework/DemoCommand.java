package io.foreflow.lab.harness.framework;

import io.foreflow.common.BadInputException;
import io.foreflow.lab.harness.cluster.Blueprint;
import io.foreflow.lab.harness.cluster.FabricOption;
import io.foreflow.lab.harness.cluster.Figures;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.launch.LabFailure;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.harness.run.Progress;
import io.foreflow.lab.harness.run.Trial;
import io.foreflow.lab.report.Comparison;
import io.foreflow.lab.report.OutputFolder;
import io.foreflow.lab.report.ReportFiles;
import io.foreflow.lab.report.Rounds;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.report.SlowDiskReads;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.RunOptions;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the same real jobs under each policy, on one installation of the framework. */
@Command(name = "demo", description = "Compare policies on real jobs of an unmodified framework, in a lab cluster.")
public final class DemoCommand implements Callable<Integer> {
    @Mixin
    private FrameworkOptions options;

    @Mixin
    private RunOptions run;

    @Mixin
    private FabricOption fabric;

    @Option(
            names = "--repeat",
            paramLabel = "N",
            defaultValue = "1",
            description = "Run N rounds, each starting one policy later, and report medians. Default: 1.")
    private int rounds;

    @Override
    public Integer call() throws IOException {
        if (rounds < 1) {
            throw new BadInputException("--repeat: must be at least 1");
        }
        Scenario scenario = run.read(options.fileOr(RealFramework::demoScenario));
        run.policies().forEach(Blueprint::requireRunnable);
        if (fabric.needsOwnNetwork()) {
            return fabric.runInOwnNetwork();
        }
        if (run.out().isPresent()) {
            List<OutputFolder> folders =
                    new ArrayList<>(List.of(logsIn(run.out().get())));
            for (int round = 0; round < rounds; round++) {
                Trial.foldersIn(outOf(round).orElseThrow(), run.policies()).forEach(folders::add);
            }
            ReportFiles.begin(run.out().get(), folders);
        }
        Workload workload = Workload.scaled(scenario);
        List<RunReport> reports;
        // The last policy's files may still be there when the next one writes its own.
        try (Sandbox sandbox = Sandbox.open(3 * workload.bytes())) {
            HostLayout layout = options.layOut(sandbox, scenario);
            fabric.applyTo(layout);
            try {
                reports = compare(sandbox, layout, workload);
            } finally {
                sandbox.killAll();
                keepLogs(sandbox, layout);
            }
        } catch (LabFailure e) {
            System.err.println("foreflow: the demo broke off: " + e.getMessage());
            return 1;
        }
        Rounds results = new Rounds(reports);
        System.out.print("\nHow long each job took:\n" + results.jobTable());
        System.out.print(new SlowDiskReads(scenario, results).tables());
        return Comparison.publish(
                scenario.name() + " on " + options.framework(), Optional.of(scenario), reports, run.out(), System.out);
    }

    private List<RunReport> compare(Sandbox sandbox, HostLayout layout, Workload workload) throws IOException {
        System.err.println("Starting " + options.framework() + " on " + layout.hosts() + " emulated hosts");
        Installation installation = options.install(sandbox, layout);
        try (LabCluster unmeasured = LabCluster.start(sandbox, layout, Policy.STOCK)) {
            installation.awaitReady();
            System.err.println("Warming up");
            installation.warmUp(workload.jobs());
        }
        List<RunReport> reports = new ArrayList<>();
        for (int round = 0; round < rounds; round++) {
            for (Policy policy : Rounds.order(run.policies(), round)) {
                Progress progress = new Progress(policy, System.err);
                progress.say("starting its nodes" + (rounds == 1 ? "" : " for round " + (round + 1)));
                try (Trial trial = new Trial(sandbox, layout, policy, outOf(round), progress)) {
                    reports.add(measure(trial, installation, workload, progress));
                }
            }
        }
        return reports;
    }

    private void keepLogs(Sandbox sandbox, HostLayout layout) throws IOException {
        if (run.out().isPresent()) {
            Map<String, List<Path>> trees = new HashMap<>(Map.of("", List.of(sandbox.logs())));
            for (int host = 0; host < layout.hosts(); host++) {
                trees.put(layout.name(host), List.of(layout.logs(host)));
            }
            logsIn(run.out().get()).replaceWith(trees);
        }
    }

    private Optional<Path> outOf(int round) {
        return run.out().map(directory -> rounds == 1 ? directory : directory.resolve("round" + (round + 1)));
    }

    private static OutputFolder logsIn(Path out) {
        return new OutputFolder(out.resolve("logs"));
    }

    private static RunReport measure(Trial trial, Installation installation, Workload workload, Progress progress)
            throws IOException {
        trial.cluster().awaitReady();
        trial.cluster().awaitHooks();
        progress.say("running " + workload.jobs().size() + " jobs");
        trial.begin(installation.hosts());
        List<JobOutcome> jobs = installation.run(workload.jobs(), job -> progress.say(trial.elapsed(), job + " ended"));
        Outcomes outcomes = new Outcomes(jobs, workload.scenario().scale());
        jobs.stream().filter(JobOutcome::failed).forEach(job -> progress.say(job.name() + " " + job.problem()));
        progress.say(outcomes.summary());
        return trial.finish(
                outcomes.spans(), outcomes.delivery(), null, new Figures.Findings(null, List.of(), outcomes.counts()));
    }
}
