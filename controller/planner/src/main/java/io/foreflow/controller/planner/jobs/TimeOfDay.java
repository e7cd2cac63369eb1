package io.foreflow.controller.planner.jobs;

import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/** A setting such as {@code 06:00}. */
public record TimeOfDay(LocalTime time) {
    public static TimeOfDay parse(String text) {
        try {
            return new TimeOfDay(LocalTime.parse(text.strip(), DateTimeFormatter.ofPattern("H:mm[:ss]", Locale.ROOT)));
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException("'" + text + "' is not a time of day such as 06:00", e);
        }
    }

    @Override
    public String toString() {
        return time.toString();
    }
}
