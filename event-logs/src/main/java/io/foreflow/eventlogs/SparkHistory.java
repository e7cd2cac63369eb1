package io.foreflow.eventlogs;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Size;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The applications in a history directory, each once and whole. One log that cannot be used does not refuse the others.
 *
 * @param unfinished those that are left out because their logs stop short
 * @param warnings what was left out, and why
 */
public record SparkHistory(
        List<SparkApplication> applications,
        List<SparkApplication> unfinished,
        int refusedLogs,
        List<String> warnings) {
    private static final String LEFT_OUT = ". It is left out.";

    /** The source is one log, one rolling log's directory, or a directory or zip archive of either kind. */
    public static SparkHistory read(Path source, Window window) {
        return read(source, window.isNarrowed());
    }

    /** With {@code takesParts}, a log that stops short is read as far as it goes. */
    static SparkHistory read(Path source, boolean takesParts) {
        try {
            if (!Files.isRegularFile(source) || !Codec.isZip(source)) {
                return readLogs(source, LogFiles.at(source), takesParts);
            }
            try (FileSystem archive = FileSystems.newFileSystem(source)) {
                return readLogs(archive.getPath("/"), LogFiles.at(archive.getPath("/")), takesParts);
            } catch (BadInputException refusal) {
                throw new BadInputException(source + ": " + refusal.getMessage(), refusal);
            }
        } catch (IOException | ProviderNotFoundException e) {
            throw new BadInputException(
                    source + ": cannot be read, or is a damaged zip archive (" + e.getMessage() + ")", e);
        }
    }

    /** One log or one archive of them, as far as it goes. */
    static SparkHistory read(LogFiles log) {
        return log.pieces().size() == 1 && Files.isRegularFile(log.first()) && Codec.isZip(log.first())
                ? read(log.first(), true)
                : readLogs(log.first(), List.of(log), true);
    }

    /** Of histories that were read as far as they go. Each message is reworded. */
    static SparkHistory joining(List<SparkHistory> parts, UnaryOperator<String> reworded) {
        List<String> warnings = new ArrayList<>();
        parts.forEach(part -> warnings.addAll(part.warnings));
        List<SparkApplication> applications = List.copyOf(distinct(
                parts.stream().flatMap(part -> part.applications.stream()).toList(), warnings));
        warnings.replaceAll(reworded);
        if (applications.isEmpty()) {
            throw new BadInputException(warnings.get(0).replace(LEFT_OUT, ""));
        }
        return new SparkHistory(
                applications,
                List.of(),
                parts.stream().mapToInt(part -> part.refusedLogs).sum(),
                warnings);
    }

    static SparkHistory refused(BadInputException refusal) {
        return new SparkHistory(List.of(), List.of(), 1, List.of(refusal.getMessage() + LEFT_OUT));
    }

    private static SparkHistory readLogs(Path source, List<LogFiles> logs, boolean takesParts) {
        List<String> refusals = Collections.synchronizedList(new ArrayList<>());
        List<SparkApplication> readable = logs.parallelStream()
                .flatMap(files -> {
                    try {
                        return Stream.of(new SparkApplication(files));
                    } catch (BadInputException refusal) {
                        refusals.add(String.valueOf(refusal.getMessage()));
                        return Stream.empty();
                    }
                })
                .toList();
        Collections.sort(refusals);
        if (readable.isEmpty()) {
            throw new BadInputException(refusals.isEmpty() ? source + ": holds no file" : refusals.get(0));
        }
        List<String> warnings = new ArrayList<>();
        refusals.forEach(refusal -> warnings.add(refusal + LEFT_OUT));
        List<SparkApplication> leftOut = new ArrayList<>();
        return new SparkHistory(
                usable(distinct(readable, warnings), takesParts, leftOut, warnings),
                leftOut,
                refusals.size(),
                warnings);
    }

    /** Of two copies, keeps the more complete. */
    private static Collection<SparkApplication> distinct(List<SparkApplication> all, List<String> warnings) {
        Comparator<SparkApplication> completeness = Comparator.comparingLong(SparkApplication::taskCount)
                .thenComparing(application -> application.unfinished().isEmpty());
        Map<String, SparkApplication> byId = new LinkedHashMap<>();
        for (SparkApplication application : all) {
            byId.merge(application.id(), application, (one, other) -> {
                warnings.add(one.file() + " and " + other.file() + " are logs of one application. It counts once.");
                return completeness.compare(other, one) > 0 ? other : one;
            });
        }
        return byId.values();
    }

    /** Part of an application is imported only when there is nothing else, or for a window, in which a server may have run. */
    private static List<SparkApplication> usable(
            Collection<SparkApplication> all,
            boolean wantsParts,
            List<SparkApplication> leftOut,
            List<String> warnings) {
        boolean takesParts = wantsParts
                || all.stream().allMatch(application -> application.unfinished().isPresent());
        List<SparkApplication> usable = new ArrayList<>();
        for (SparkApplication application : all) {
            Optional<String> unfinished = application.unfinished();
            if (unfinished.isEmpty() || takesParts) {
                usable.add(application);
                unfinished.ifPresent(cause -> warnings.add(cause + ". It is read as far as it goes."));
            } else {
                leftOut.add(application);
                warnings.add(unfinished.get() + ". It is left out, with " + new Size(application.readBytes()).rounded()
                        + " of shuffles; --from or --until would take it in.");
            }
        }
        return usable;
    }
}
