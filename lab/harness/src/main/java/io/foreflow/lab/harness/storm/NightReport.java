package io.foreflow.lab.harness.storm;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.foreflow.lab.harness.storm.load.LagProbe;
import io.foreflow.lab.harness.storm.outcome.Latency;
import io.foreflow.lab.harness.storm.outcome.NightOutcome;
import io.foreflow.lab.harness.storm.workload.Night;
import io.foreflow.lab.harness.storm.workload.NightSpec;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * What a night adds to the report, beside its times from a reducer's start to placement and acknowledgement.
 *
 * @param reducers all that started, of which {@code reducersTimed} did so after the lead-in
 * @param reducersUnplaced those that some holder never had a path and pacing for
 * @param news one for each reducer and holder
 * @param heardMs from when a reducer was due to start until each of its holders had news of it
 * @param leadInPlacedMs as {@code placed_ms}, for the reducers that it leaves out
 * @param loadLagMs how late the slowest of the load generator's threads was, sampled every 5 ms after the lead-in
 */
public record NightReport(
        int reducersPerS,
        int reducers,
        int reducersTimed,
        long reducersUnplaced,
        long reducersUnacknowledged,
        long news,
        long newsUnheard,
        Latency heardMs,
        Latency leadInPlacedMs,
        Latency loadLagMs,
        @JsonIgnore Latency placedMs,
        @JsonIgnore Latency acknowledgedMs) {

    public static NightReport of(NightSpec spec, int hosts, long leadInNanos, NightOutcome outcome) {
        Night night = new Night(spec, hosts);
        int untimed = night.countBefore(leadInNanos);
        int reducers = outcome.placed().micros().length;
        long[] holders = IntStream.range(0, Night.SHUFFLES)
                .mapToLong(shuffle -> IntStream.range(0, hosts)
                        .filter(host -> night.holds(host, shuffle))
                        .count())
                .toArray();
        return new NightReport(
                spec.reducersPerSecond(),
                reducers,
                reducers - untimed,
                outcome.placed().countIncomplete(),
                outcome.acknowledged().countIncomplete(),
                IntStream.range(0, reducers)
                        .mapToLong(reducer -> holders[night.start(reducer).shuffle()])
                        .sum(),
                Arrays.stream(outcome.heard().missing()).asLongStream().sum(),
                outcome.heard().latency(IntStream.range(untimed, reducers)),
                outcome.placed().latency(IntStream.range(0, untimed)),
                outcome.lag()
                        .latency(IntStream.range(
                                (int) (leadInNanos / LagProbe.TICK_NANOS),
                                outcome.lag().micros().length)),
                outcome.placed().latency(IntStream.range(untimed, reducers)),
                outcome.acknowledged()
                        .latency(IntStream.range(untimed, reducers)
                                .filter(reducer -> Night.hasLargeBlocks(
                                        night.start(reducer).shuffle()))));
    }

    /** Over the reducers that were due between two times of the night. */
    static Latency placedBetween(Night night, long fromNanos, long toNanos, NightOutcome outcome) {
        return outcome.placed().latency(IntStream.range(night.countBefore(fromNanos), night.countBefore(toNanos)));
    }

    public List<String> violations() {
        return reducersUnplaced + reducersUnacknowledged == 0
                ? List.of()
                : List.of(String.format(
                        Locale.ROOT,
                        "of %,d reducers, %,d were never placed and %,d never acknowledged at some holder, and %,d of"
                                + " %,d items of news never came; their times are only lower bounds",
                        reducers,
                        reducersUnplaced,
                        reducersUnacknowledged,
                        newsUnheard,
                        news));
    }

    List<String> describe() {
        return List.of(
                String.format(
                        Locale.ROOT, "%,d reducers, from when each was due until its last holder:", reducersTimed),
                "  heard         " + heardMs.describe(),
                "  placed        " + placedMs.describe(),
                "  acknowledged  " + acknowledgedMs.describe(),
                "load generator's own lag " + loadLagMs.describe());
    }
}
