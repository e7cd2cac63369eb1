package io.foreflow.agent.scheduler;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How long before their requests predicted fetches were announced.
 *
 * @param fetches how many had under 1 ms, under 10 ms, and so on by powers of ten; the last has no limit
 */
public record LeadTimes(List<Long> fetches, double totalNanos) {
    private static final List<String> RANGES =
            List.of("under_1ms", "1ms_to_10ms", "10ms_to_100ms", "100ms_to_1s", "1s_to_10s", "over_10s");
    public static final int BUCKETS = RANGES.size();
    static final LeadTimes NONE = new LeadTimes(Collections.nCopies(BUCKETS, 0L), 0);

    public static int bucketOf(long leadNanos) {
        int bucket = 0;
        for (long limitNanos = 1_000_000; leadNanos >= limitNanos && bucket < BUCKETS - 1; limitNanos *= 10) {
            bucket++;
        }
        return bucket;
    }

    /** The mean, and each range's share of the fetches, by their keys in a report. */
    public Map<String, Number> figures() {
        Map<String, Number> figures = new LinkedHashMap<>();
        figures.put("prediction_lead_mean_s", meanS());
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            figures.put("prediction_lead_" + RANGES.get(bucket), (double) fetches.get(bucket) / count());
        }
        return figures;
    }

    double meanS() {
        return totalNanos / count() / 1e9;
    }

    private double count() {
        return (double) Math.max(1, fetches.stream().mapToLong(Long::longValue).sum());
    }
}
