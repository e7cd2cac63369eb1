package io.foreflow.lab.harness.storm.workload;

import java.util.Map;

/**
 * One storm, as the driver tells it to every load process.
 *
 * @param number from 0; with the seed it fixes the storm's shuffles, sizes and destinations
 * @param spreadNanos over how long its maps finish
 * @param sizesFirst whether the sizes are reported well before the destinations, or with them
 * @param stormsKept how many storms stay live; the one before them completes while this one runs
 */
public record StormSpec(long seed, int number, int fetches, long spreadNanos, boolean sizesFirst, int stormsKept) {
    public static StormSpec parse(Map<String, String> query) {
        return new StormSpec(
                StormQuery.number(query, "seed"),
                Math.toIntExact(StormQuery.number(query, "number")),
                Math.toIntExact(StormQuery.number(query, "fetches")),
                StormQuery.number(query, "spread_ns"),
                StormQuery.number(query, "sizes_first") != 0,
                Math.toIntExact(StormQuery.number(query, "storms_kept")));
    }

    public String toQuery() {
        return "seed=%d&number=%d&fetches=%d&spread_ns=%d&sizes_first=%d&storms_kept=%d"
                .formatted(seed, number, fetches, spreadNanos, sizesFirst ? 1 : 0, stormsKept);
    }
}
