package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Durations;
import java.time.Duration;
import java.time.LocalTime;
import java.util.Optional;

/** When a job should be over: at a time of day, or else so long after its first map output. */
public record Deadline(Optional<LocalTime> timeOfDay, Duration allowed) {
    public static Deadline parse(String text) {
        return text.contains(":")
                ? new Deadline(Optional.of(TimeOfDay.parse(text).time()), Duration.ZERO)
                : new Deadline(Optional.empty(), Durations.parse(text));
    }

    @Override
    public String toString() {
        return timeOfDay.map(LocalTime::toString).orElseGet(() -> Durations.format(allowed));
    }
}
