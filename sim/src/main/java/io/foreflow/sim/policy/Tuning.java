package io.foreflow.sim.policy;

import io.foreflow.core.model.Topology;
import io.foreflow.core.settings.Size;
import io.foreflow.planner.ClusterPlanner;
import io.foreflow.planner.Planner;
import io.foreflow.planner.PlannerSettings;
import io.foreflow.scheduler.SchedulerSettings;
import java.time.Duration;
import java.util.function.Function;

/**
 * How an experiment departs from the product's defaults. It affects the {@code foreflow} policy alone.
 *
 * @param controllerLatency from an agent's message until the answer is back
 * @param scheduler from the memory that the scenario allows an agent
 */
public record Tuning(
        Duration controllerLatency, Function<Topology, Planner> planner, Function<Size, SchedulerSettings> scheduler) {
    public static final Tuning DEFAULT = new Tuning(
            Duration.ofMillis(10),
            topology -> new ClusterPlanner(PlannerSettings.DEFAULT, topology),
            SchedulerSettings::foreflow);
}
