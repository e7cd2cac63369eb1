package io.foreflow.lab.simulator.policy;

import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.common.settings.Size;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.lab.baselines.Presets;
import java.time.Duration;
import java.util.function.Function;

/**
 * How an experiment departs from the product's defaults. It affects the {@code foreflow} policy alone.
 *
 * @param controllerLatency from an agent's message until the answer is back
 * @param scheduler from the memory that the scenario allows an agent
 */
public record Tuning(Duration controllerLatency, PlannerSettings planner, Function<Size, SchedulerSettings> scheduler) {
    public static final Tuning DEFAULT = new Tuning(Duration.ofMillis(10), PlannerSettings.DEFAULT, Presets::foreflow);
}
