package io.foreflow.eventlogs;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that choose a night of Spark's logs, by when stages were submitted. */
public final class Window {
    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Utc.class,
            description = "Keep what Spark ran at or after this time in UTC, such as 2027-01-05T22:00.")
    private Instant from = Instant.MIN;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = Utc.class,
            description = "Keep what began before this time.")
    private Instant until = Instant.MAX;

    public boolean holds(Stage stage) {
        Instant start = Instant.ofEpochMilli(stage.submitMillis);
        return !start.isBefore(from) && start.isBefore(until);
    }

    /** Whether a log that was written between those times may have a stage in the window. */
    boolean mayHold(long firstMillis, long lastMillis) {
        return !Instant.ofEpochMilli(lastMillis).isBefore(from)
                && Instant.ofEpochMilli(firstMillis).isBefore(until);
    }

    /** For a task whose stage is unknown: whether any of its run lies in the window. */
    boolean overlaps(Stage.Task task) {
        Instant end = Instant.ofEpochMilli(task.endMillis());
        return !end.isBefore(from) && end.minusMillis(task.runMillis()).isBefore(until);
    }

    /** An application that began in the window is kept whole. Of an older one, such as a server, the stages in it are. */
    public List<Stage> stagesOf(SparkApplication application) {
        List<Stage> stages = application.stages();
        return !stages.isEmpty() && holds(stages.get(0))
                ? stages
                : stages.stream().filter(this::holds).toList();
    }

    public boolean isNarrowed() {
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
