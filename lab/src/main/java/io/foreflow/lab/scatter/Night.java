package io.foreflow.lab.scatter;

import io.foreflow.lab.night.Outcome;
import io.foreflow.scenario.Policy;
import io.foreflow.scheduler.SchedulerCounts;

/** What the driver's machine leaves among its results. Times are by its wall clock. */
record Night(
        String name,
        Policy policy,
        int scale,
        double boundS,
        long zeroMillis,
        long endMillis,
        Outcome outcome,
        SchedulerCounts agents) {
    static final String FILE = "night.json";
}
