package io.foreflow.lab.traces;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that choose applications by when their first stage was submitted. */
final class Window {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Utc.class,
            description = "Keep Spark applications that began at or after this time in UTC, such as 2027-01-05T22:00.")
    private Instant from = Instant.MIN;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Utc.class,
            description = "Keep those that began before this time.")
    private Instant until = Instant.MAX;

    boolean holds(Instant start) {
        return !start.isBefore(from) && start.isBefore(until);
    }

    boolean isNarrowed() {
        return !from.equals(Instant.MIN) || !until.equals(Instant.MAX);
    }

    static final class Utc implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return (text.contains("T")
                                ? LocalDateTime.parse(text.replaceFirst("Z$", ""))
                                : LocalDate.parse(text).atStartOfDay())
                        .toInstant(ZoneOffset.UTC);
            } catch (DateTimeParseException e) {
                throw new TypeConversionException(
                        "'" + text + "' is not a time such as 2027-01-05 or 2027-01-05T22:00");
            }
        }
    }
}
