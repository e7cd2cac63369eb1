package io.foreflow.agent.measure;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** How long fetches took and were held. */
record Histograms(Timer fetch, Timer hold) {
    static Histograms of(MeterRegistry registry) {
        return new Histograms(
                timer("fetch", "From a request's arrival to its last byte.", registry),
                timer("hold", "How long the agent kept a request waiting.", registry));
    }

    private static Timer timer(String name, String help, MeterRegistry registry) {
        return Timer.builder("foreflow.agent." + name)
                .description(help)
                // Operators' queries may still select by it.
                .tag("connection", "parsed")
                .serviceLevelObjectives(LongStream.of(1, 5, 25, 100, 250, 1000, 2500, 10_000, 30_000, 60_000, 120_000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
