package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import io.foreflow.lab.traces.SparkApplication.Stage;
import io.foreflow.lab.traces.SparkApplication.Task;
import io.foreflow.lab.traces.TracedJob.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Makes a night from Spark event logs: one job for each stage that reads a shuffle, on the hosts where it ran. */
final class SparkLogs {
    private static final int HOSTS_PER_RACK = 40;
    private static final String ROLLED_PREFIX = "events_";

    private final Map<String, Integer> hostNumbers = new HashMap<>();
    private final Map<String, Integer> applicationsByName = new HashMap<>();
    private final List<TracedJob> jobs = new ArrayList<>();
    private final long startMillis;

    private SparkLogs(long startMillis) {
        this.startMillis = startMillis;
    }

    /** The source is one log, one rolling log's directory, or a directory of either kind. */
    static TracedNight read(Path source) {
        List<SparkApplication> applications =
                logsIn(source).parallelStream().map(SparkApplication::new).toList();
        SparkLogs logs = new SparkLogs(applications.stream()
                .flatMap(application -> application.stages().stream())
                .filter(stage -> !stage.tasks().isEmpty())
                .mapToLong(Stage::submitMillis)
                .min()
                .orElse(0));
        applications.forEach(logs::add);
        int slots = applications.stream()
                .flatMap(application -> application.peakCoresByHost().values().stream())
                .reduce(1, Math::max);
        int hosts = logs.hostNumbers.size();
        return new TracedNight(
                List.of(
                        "An event log does not describe the hardware. Correct `cluster` before trusting a result:",
                        "racks, links and disks are guesses, and slots are the most cores that one application held on a host.",
                        "A stage waits for its inputs, and for the last shuffle that its application had finished."),
                "cluster: {racks: %d, hosts_per_rack: %d, map_slots: %d, reduce_slots: %d}\n"
                        .formatted(
                                (hosts + HOSTS_PER_RACK - 1) / HOSTS_PER_RACK,
                                Math.min(hosts, HOSTS_PER_RACK),
                                slots,
                                slots),
                logs.jobs);
    }

    private static List<List<Path>> logsIn(Path source) {
        if (!Files.isDirectory(source)) {
            return List.of(List.of(source));
        }
        try (Stream<Path> listing = Files.list(source)) {
            // The names of a rolling log's files first differ in their numbers, so the shorter name is the earlier.
            List<Path> entries = listing.filter(entry -> !nameOf(entry).startsWith("."))
                    .sorted(Comparator.<Path>comparingInt(entry -> nameOf(entry).length())
                            .thenComparing(SparkLogs::nameOf))
                    .toList();
            List<Path> rolled = entries.stream()
                    .filter(entry -> nameOf(entry).startsWith(ROLLED_PREFIX))
                    .toList();
            for (Path file : rolled) {
                if (nameOf(file).endsWith(".compact")) {
                    throw new BadInputException(
                            file + ": the history server has compacted this log, and its finished jobs are gone");
                }
            }
            return rolled.isEmpty()
                    ? entries.stream().flatMap(entry -> logsIn(entry).stream()).toList()
                    : List.of(rolled);
        } catch (IOException e) {
            throw BadInputException.ofFile(source + ": cannot be read", e);
        }
    }

    private static String nameOf(Path file) {
        return String.valueOf(file.getFileName());
    }

    private void add(SparkApplication application) {
        String title = application.name().replaceAll("\\p{Cntrl}", " ").replaceFirst("(?s)^(.{150}).+", "$1");
        int repeat = applicationsByName.merge(title, 1, Integer::sum);
        String prefix = repeat == 1 ? title : title + " #" + repeat;
        Map<Integer, Stage> writers = new HashMap<>();
        Map<Stage, String> readers = new LinkedHashMap<>();
        for (Stage stage : application.stages().stream()
                .sorted(Comparator.comparingLong(Stage::submitMillis))
                .toList()) {
            List<Stage> inputs = stage.inputRdds().stream()
                    .sorted()
                    .flatMap(rdd -> Stream.ofNullable(writers.get(rdd)))
                    .toList();
            if (!inputs.isEmpty() && total(stage, Task::readBytes) > 0) {
                String name = prefix + " stage " + stage.id();
                jobs.add(job(name, stage, inputs, readers));
                readers.put(stage, name);
            }
            if (total(stage, Task::writtenBytes) > 0) {
                writers.putIfAbsent(stage.outputRdd(), stage);
            }
        }
    }

    private TracedJob job(String name, Stage reader, List<Stage> inputs, Map<Stage, String> earlier) {
        long submitMillis = inputs.stream().mapToLong(Stage::submitMillis).min().orElseThrow();
        Stream<Stage> lastFinished = earlier.keySet().stream()
                .filter(stage -> stage.endMillis() <= submitMillis)
                .max(Comparator.comparingLong(Stage::endMillis))
                .stream();
        List<String> after = Stream.concat(inputs.stream(), lastFinished)
                .flatMap(stage -> Stream.ofNullable(earlier.get(stage)))
                .distinct()
                .toList();
        List<Task> maps = inputs.stream()
                .flatMap(stage -> stage.tasks().values().stream())
                .toList();
        // An input that is itself a job's reduce phase has its compute counted there.
        long mapMillis = inputs.stream()
                .filter(stage -> !earlier.containsKey(stage))
                .mapToLong(stage -> total(stage, Task::computeMillis))
                .sum();
        return new TracedJob(
                name,
                total(reader, Task::readBytes),
                // A later start in the log includes earlier shuffles' time, which is what a policy changes.
                Duration.ofMillis(after.isEmpty() ? submitMillis - startMillis : 0),
                after,
                phase(maps, mapMillis, Task::writtenBytes),
                phase(reader.tasks().values(), total(reader, Task::computeMillis), Task::readBytes));
    }

    private Phase phase(Collection<Task> tasks, long computeMillis, ToLongFunction<Task> bytes) {
        return new Phase(
                tasks.size(),
                Duration.ofMillis(computeMillis / tasks.size()),
                tasks.stream()
                        .map(task -> hostNumbers.computeIfAbsent(task.host(), host -> hostNumbers.size()))
                        .toList(),
                tasks.stream().map(bytes::applyAsLong).toList());
    }

    private static long total(Stage stage, ToLongFunction<Task> measure) {
        return stage.tasks().values().stream().mapToLong(measure).sum();
    }
}
