package io.foreflow.lab.traces;

import io.foreflow.eventlogs.Lines;
import io.foreflow.eventlogs.SparkApplication;
import io.foreflow.eventlogs.Stage;
import io.foreflow.eventlogs.Stage.Task;
import io.foreflow.eventlogs.Window;
import io.foreflow.lab.traces.ShuffleAccount.Reason;
import io.foreflow.lab.traces.TracedJob.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes a job of each stage that reads a shuffle, in one Spark application, and notes where that misrepresents it. */
final class ApplicationJobs {
    private static final int STAGES_NAMED_MAX = 10;

    private final SparkApplication application;
    private final long nightStartMillis;
    private final Map<String, Integer> hostNumbers;
    private final List<TracedJob> jobs = new ArrayList<>();
    private final Map<Stage, String> jobNames = new HashMap<>();
    private final NavigableMap<Long, Stage> jobsByEndMillis = new TreeMap<>();
    /** Stages that have been some job's maps, or ran outside the window. */
    private final Set<Stage> mapped = new HashSet<>();

    /** Each stage's id, with the bytes in doubt. */
    private final Map<String, Map<Integer, Long>> stagesByDoubt = new LinkedHashMap<>();

    /** Hosts that are new to the night are added to {@code hostNumbers}, and bytes that are left out to the account. */
    ApplicationJobs(
            SparkApplication application,
            String title,
            Window window,
            long nightStartMillis,
            Map<String, Integer> hostNumbers,
            ShuffleAccount account) {
        this.application = application;
        this.nightStartMillis = nightStartMillis;
        this.hostNumbers = hostNumbers;
        Lineage lineage = new Lineage();
        Set<Stage> kept = new HashSet<>(window.stagesOf(application));
        for (Stage stage : application.stages()) {
            List<Stage> inputs = lineage.inputsOf(stage);
            long readBytes = stage.total(Task::readBytes);
            if (!kept.contains(stage)) {
                account.leaveOut(Reason.OUTSIDE_WINDOW, readBytes);
                mapped.add(stage);
                mapped.addAll(inputs);
            } else if (!inputs.isEmpty()) {
                add(title + " stage " + stage.id, stage, inputs);
                if (!window.holds(stage)) {
                    doubt(
                            stage,
                            "began after --until, and are kept since their application began before it",
                            readBytes);
                }
            } else if (readBytes > 0) {
                account.leaveOut(Reason.NO_MAPS, readBytes);
                doubt(stage, "read a shuffle whose maps are not in the log, and are left out", readBytes);
            }
        }
        application.stages().stream().filter(kept::contains).forEach(this::review);
        application.silentStages().stream()
                .filter(window::holds)
                .forEach(stage -> doubt(
                        stage,
                        "have neither tasks nor totals in the log, so what they shuffled is unknown and left out",
                        0));
        account.leaveOut(Reason.NO_STAGE, application.strayBytes());
        account.leaveOut(Reason.REPEATED, application.repeatedBytes());
    }

    /** Once every reader is known. */
    private void review(Stage stage) {
        if (stage.isEstimated() && (mapped.contains(stage) || jobNames.containsKey(stage))) {
            doubt(stage, "lack events of tasks, which get even shares of their stage's totals and guessed hosts", 0);
        }
        long writtenBytes = stage.total(Task::writtenBytes);
        if (writtenBytes > 0 && !mapped.contains(stage)) {
            doubt(stage, "wrote a shuffle that no stage in the log reads, and it is left out", writtenBytes);
        }
    }

    List<TracedJob> jobs() {
        return jobs;
    }

    List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        if (application.strayTasks() > 0) {
            warnings.add(application.strayTasks() + " tasks that read " + ShuffleAccount.words(application.strayBytes())
                    + " belong to no stage and are left out: Spark dropped events, or a piece of the log is missing.");
        }
        if (application.hasJobsButNoStage()) {
            warnings.add("it ran jobs, but has no event of a stage, so what it shuffled is unknown and left out.");
        }
        if (application.lacksOnlyItsEnd()) {
            warnings.add(
                    "the application does not end in it, so its last piece may be missing. It is imported as far as it goes.");
        }
        if (application.name().contains(Lines.UNDECODED)) {
            warnings.add("the application's name is not UTF-8, so its jobs' names lack some letters.");
        }
        stagesByDoubt.forEach((doubt, stages) -> {
            long bytes = stages.values().stream().mapToLong(Long::longValue).sum();
            warnings.add("these stages " + doubt + (bytes > 0 ? " (" + ShuffleAccount.words(bytes) + "): " : ": ")
                    + stages.keySet().stream()
                            .limit(STAGES_NAMED_MAX)
                            .map(String::valueOf)
                            .collect(Collectors.joining(", "))
                    + (stages.size() > STAGES_NAMED_MAX
                            ? " and " + (stages.size() - STAGES_NAMED_MAX) + " more."
                            : "."));
        });
        return warnings.stream()
                .map(warning -> application.file() + ": " + warning)
                .toList();
    }

    private void add(String name, Stage reader, List<Stage> inputs) {
        // Maps run once, however many stages read their output.
        List<Stage> unread =
                inputs.stream().filter(input -> !mapped.contains(input)).toList();
        mapped.addAll(inputs);
        long submitMillis =
                unread.stream().mapToLong(input -> input.submitMillis).min().orElse(reader.submitMillis);
        List<String> after = Stream.concat(
                        inputs.stream(),
                        Stream.ofNullable(jobsByEndMillis.floorEntry(submitMillis))
                                .map(Map.Entry::getValue))
                .flatMap(stage -> Stream.ofNullable(jobNames.get(stage)))
                .distinct()
                .toList();
        // An input that is itself a job's reduce phase has its compute counted there.
        long mapMillis = unread.stream()
                .filter(input -> !jobNames.containsKey(input))
                .mapToLong(input -> input.total(Task::computeMillis))
                .sum();
        List<Task> maps =
                inputs.stream().flatMap(input -> input.tasks().stream()).toList();
        jobs.add(new TracedJob(
                name,
                reader.total(Task::readBytes),
                // A later start in the log includes earlier shuffles' time, which is what a policy changes.
                Duration.ofMillis(after.isEmpty() ? submitMillis - nightStartMillis : 0),
                after,
                phase(maps, mapMillis, Task::writtenBytes),
                phase(reader.tasks(), reader.total(Task::computeMillis), Task::readBytes)));
        jobNames.put(reader, name);
        jobsByEndMillis.put(reader.endMillis(), reader);
        if (!reader.isFinished() || !unread.stream().allMatch(Stage::isFinished)) {
            doubt(reader, "or their maps have tasks that never succeeded in the log, and only the others count", 0);
        }
        if (reader.total(Task::remoteBytes) < remoteBytesIfMixed(maps, reader) / 2) {
            doubt(
                    reader,
                    "read mostly local blocks, but the scenario sends them across the network, which overstates any gain",
                    0);
        }
    }

    /** A scenario's block is the product of its map's and its reducer's shares, wherever the two ran. */
    private static double remoteBytesIfMixed(List<Task> maps, Stage reader) {
        Map<String, Long> writtenByHost =
                maps.stream().collect(Collectors.groupingBy(Task::host, Collectors.summingLong(Task::writtenBytes)));
        double written = maps.stream().mapToLong(Task::writtenBytes).sum();
        return reader.tasks().stream()
                .mapToDouble(task -> task.readBytes() * (1 - writtenByHost.getOrDefault(task.host(), 0L) / written))
                .sum();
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

    private void doubt(Stage stage, String doubt, long bytes) {
        stagesByDoubt.computeIfAbsent(doubt, key -> new LinkedHashMap<>()).put(stage.id, bytes);
    }
}
