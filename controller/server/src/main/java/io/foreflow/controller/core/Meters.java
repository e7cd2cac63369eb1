package io.foreflow.controller.core;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.LongStream;

/** A controller's counters and timers. They outlive terms, and are safe from any thread. */
final class Meters {
    final Counter transfersAcknowledged;
    final Counter reportsRefused;
    final Counter sessionsResumed;
    final Counter plannerFailures;
    final Timer answer;
    final Timer commit;
    final Timer planning;

    Meters(MeterRegistry registry) {
        transfersAcknowledged = counter(registry, "transfers.acknowledged", "Rows made durable ");
        reportsRefused = counter(registry, "reports.refused", "Reports refused for overload or a full ledger");
        sessionsResumed = counter(registry, "sessions.resumed", "Sessions begun");
        plannerFailures = counter(registry, "planner.failures", "Exceptions from the planner");
        answer = timer(registry, "answer", "From taking a report to acknowledging it");
        commit = timer(registry, "commit", "From proposing an entry to its commit");
        planning = timer(registry, "planning", "How long the planner takes to catch up with what has happened");
    }

    private static Counter counter(MeterRegistry registry, String name, String description) {
        return Counter.builder("foreflow.controller." + name)
                .description(description)
                .register(registry);
    }

    private static Timer timer(MeterRegistry registry, String name, String description) {
        return Timer.builder("foreflow.controller." + name)
                .description(description)
                .serviceLevelObjectives(LongStream.of(1, 2, 5, 10, 25, 50, 100, 160)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
