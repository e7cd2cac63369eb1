package io.foreflow.lab.harness.storm.workload;

import java.util.Map;

/**
 * A night's traffic, as the driver tells it to every load process.
 *
 * @param run names the shuffles, so that a controller that served an earlier run takes no reducer for a repeated one
 */
public record NightSpec(long seed, int reducersPerSecond, long run) {
    public static NightSpec parse(Map<String, String> query) {
        return new NightSpec(
                StormQuery.number(query, "seed"),
                Math.toIntExact(StormQuery.number(query, "reducers_per_s")),
                StormQuery.number(query, "run"));
    }

    public String toQuery() {
        return "seed=" + seed + "&reducers_per_s=" + reducersPerSecond + "&run=" + run;
    }
}
