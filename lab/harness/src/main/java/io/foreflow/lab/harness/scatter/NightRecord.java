package io.foreflow.lab.harness.scatter;

import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.lab.harness.night.NightOutcome;
import io.foreflow.lab.scenario.Policy;

/** What the driver's machine leaves among its results. Times are by its wall clock. */
record NightRecord(
        String name,
        Policy policy,
        int scale,
        double boundS,
        long zeroMillis,
        long endMillis,
        NightOutcome outcome,
        SchedulerCounts agents) {
    static final String FILE = "night.json";
}
