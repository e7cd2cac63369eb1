package io.foreflow.lab.simulator;

import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.planner.jobs.JobRule;
import io.foreflow.lab.scenario.SettingChanges;
import io.foreflow.lab.simulator.policy.Tuning;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Options that change the {@code foreflow} policy, to show what each of its parts earns. */
final class TuningOptions {
    private static final Duration LATENCY_MAX = Duration.ofHours(1);

    @Option(
            names = "--controller-latency",
            paramLabel = "TIME",
            description = "From an agent's message until the controller's answer is back. Default: 10ms.")
    private Duration controllerLatency = Tuning.DEFAULT.controllerLatency();

    @Option(
            names = "--job-rules",
            paramLabel = "FILE",
            description =
                    "Priorities, deadlines and tenants: a file with the planner's `jobs` key. Rules match jobs' names.")
    private @Nullable Path jobRules;

    @Mixin
    private SettingChanges changes;

    private record JobRules(
            @Setting(value = "As in a controller's settings.", max = 1000)
            List<JobRule> jobs) {}

    Tuning tuning() {
        if (controllerLatency.compareTo(LATENCY_MAX) > 0) {
            throw new BadInputException("--controller-latency may be an hour at most");
        }
        PlannerSettings planner = changes.planner(PlannerSettings.class);
        List<JobRule> rules = jobRules == null
                ? planner.jobs()
                : SettingsFile.read(jobRules, JobRules.class).value().jobs();
        return new Tuning(
                controllerLatency,
                new PlannerSettings(planner.paths(), planner.order(), planner.rateCaps(), planner.brakes(), rules),
                memory -> changes.scheduler(SchedulerSettings.class, memory));
    }
}
