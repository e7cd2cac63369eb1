package io.foreflow.lab.report;

import com.google.protobuf.TextFormat;
import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The option {@code --learned}, as a picocli mixin: a directory that keeps a controller's log of runs from one night to the
 * next. In it, each night begins at a midnight in UTC, a day after the one before.
 */
public final class LearnedNights {
    private static final String FILE = "runs.txt";
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @Option(
            names = "--learned",
            paramLabel = "DIR",
            description =
                    "Start `foreflow` with what it learned from earlier nights run with DIR, and add this night to it.")
    private @Nullable Path directory;

    /** Empty without the option. A missing directory is a first night. */
    public Optional<RunLogChange> read() {
        if (directory == null) {
            return Optional.empty();
        }
        Path file = directory.resolve(FILE);
        try {
            Files.createDirectories(directory);
            return Optional.of(TextFormat.parse(Files.exists(file) ? Files.readString(file) : "", RunLogChange.class));
        } catch (IOException e) {
            throw BadInputException.ofFile(file.toString(), e);
        }
    }

    public void write(RunLogChange log) {
        Path file = Objects.requireNonNull(directory).resolve(FILE);
        try {
            DurableFile.write(file, TextFormat.printer().escapingNonAscii(false).printToString(log));
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be written", e);
        }
    }

    /** A job that is still running has an infinite end. */
    public static JobRun runOf(JobSpan job, long zeroMillis) {
        return JobRun.newBuilder()
                .setId(job.name())
                .setName(job.name())
                .setStartMillis(zeroMillis + Math.round(1e3 * job.startS()))
                .setEndMillis(Double.isInfinite(job.endS()) ? 0 : zeroMillis + Math.round(1e3 * job.endS()))
                .setFailed(job.failed())
                .build();
    }

    /** When the night after those runs begins. */
    public static long nextNightMillis(List<JobRun> runs) {
        return (runs.stream().mapToLong(JobRun::getStartMillis).max().orElse(0) / DAY_MILLIS + 1) * DAY_MILLIS;
    }
}
