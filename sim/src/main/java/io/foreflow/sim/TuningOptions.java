package io.foreflow.sim;

import io.foreflow.core.BadInputException;
import io.foreflow.planner.ClusterPlanner;
import io.foreflow.planner.PlannerSettings;
import io.foreflow.scenario.SettingChanges;
import io.foreflow.scheduler.SchedulerSettings;
import io.foreflow.sim.policy.Tuning;
import java.time.Duration;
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

    @Mixin
    private SettingChanges changes;

    Tuning tuning() {
        if (controllerLatency.compareTo(LATENCY_MAX) > 0) {
            throw new BadInputException("--controller-latency may be an hour at most");
        }
        PlannerSettings planner = changes.planner(PlannerSettings.class);
        return new Tuning(
                controllerLatency,
                topology -> new ClusterPlanner(planner, topology),
                memory -> changes.scheduler(SchedulerSettings.class, memory));
    }
}
