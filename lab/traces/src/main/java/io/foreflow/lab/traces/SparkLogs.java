package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Names;
import io.foreflow.common.settings.Share;
import io.foreflow.eventlogs.SparkApplication;
import io.foreflow.eventlogs.SparkHistory;
import io.foreflow.eventlogs.Stage;
import io.foreflow.eventlogs.Stage.Task;
import io.foreflow.eventlogs.Window;
import io.foreflow.lab.scenario.Observed;
import io.foreflow.lab.traces.ShuffleAccount.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Makes a night from Spark event logs, on the hosts where their tasks ran. */
final class SparkLogs {
    private static final int HOSTS_PER_RACK = 40;
    private static final int TITLE_MAX_CHARACTERS = 150;

    private SparkLogs() {}

    static TracedNight read(Path source, Window window) {
        ShuffleAccount account = new ShuffleAccount();
        SparkHistory history = SparkHistory.read(source, window);
        account.refused(history.refusedLogs());
        history.unfinished().forEach(application -> account.leaveOut(Reason.UNFINISHED_LOG, application.readBytes()));
        requireOneNight(source, history.applications(), window);
        List<SparkApplication> applications = new ArrayList<>();
        List<String> warnings = new ArrayList<>(history.warnings());
        for (SparkApplication application : history.applications()) {
            // One with no stage to date it by still has its warnings to give.
            if (application.stages().isEmpty() || !window.stagesOf(application).isEmpty()) {
                applications.add(application);
            } else {
                account.leaveOut(Reason.OUTSIDE_WINDOW, application.readBytes());
            }
        }
        List<Stage> stages = applications.stream()
                .flatMap(application -> window.stagesOf(application).stream())
                .toList();
        long startMillis =
                stages.stream().mapToLong(stage -> stage.submitMillis).min().orElse(0);

        List<TracedJob> jobs = new ArrayList<>();
        Map<String, Integer> hostNumbers = new HashMap<>();
        Map<String, Integer> repeats = new HashMap<>();
        Set<String> titles = new HashSet<>();
        for (SparkApplication application : applications) {
            String title = Names.masked(application.name(), ' ')
                    .replaceFirst("(?s)^(.{" + TITLE_MAX_CHARACTERS + "}).+", "$1");
            String unique = title;
            while (!titles.add(unique)) {
                unique = title + " #" + (1 + repeats.merge(title, 1, Integer::sum));
            }
            ApplicationJobs converted =
                    new ApplicationJobs(application, unique, window, startMillis, hostNumbers, account);
            jobs.addAll(converted.jobs());
            warnings.addAll(converted.warnings());
        }

        int slots = applications.stream()
                .mapToInt(SparkApplication::peakHostCores)
                .max()
                .orElse(1);
        int hosts = hostNumbers.size();
        return new TracedNight(
                List.of(
                        "An event log does not describe the hardware. Correct `cluster` before trusting a result:",
                        "racks, links and disks are guesses, and slots are the most cores that one application held on a host.",
                        "A stage waits for its inputs, and for the last shuffle that its application had finished."),
                warnings,
                "cluster: {racks: %d, hosts_per_rack: %d, map_slots: %d, reduce_slots: %d}\n"
                        .formatted(
                                (hosts + HOSTS_PER_RACK - 1) / HOSTS_PER_RACK,
                                Math.min(hosts, HOSTS_PER_RACK),
                                slots,
                                slots),
                Optional.of(observed(stages, startMillis)),
                jobs,
                account);
    }

    private static void requireOneNight(Path source, List<SparkApplication> all, Window window) {
        LongSummaryStatistics chosen = submissions(all, window::stagesOf);
        LongSummaryStatistics starts = chosen.getCount() > 0 ? chosen : submissions(all, SparkApplication::stages);
        long days = Duration.ofMillis(starts.getMax() - starts.getMin()).toDays();
        if (starts.getCount() > 0 && (chosen.getCount() == 0 || days > 365)) {
            throw new BadInputException(
                    "%s: the logs span %d days, from %s to %s; choose a night among them with --from and --until"
                            .formatted(
                                    source,
                                    days,
                                    Instant.ofEpochMilli(starts.getMin()),
                                    Instant.ofEpochMilli(starts.getMax())));
        }
    }

    private static LongSummaryStatistics submissions(
            List<SparkApplication> applications, Function<SparkApplication, List<Stage>> stagesOf) {
        return applications.stream()
                .flatMap(application -> stagesOf.apply(application).stream())
                .mapToLong(stage -> stage.submitMillis)
                .summaryStatistics();
    }

    private static Observed observed(List<Stage> stages, long startMillis) {
        long endMillis = stages.stream().mapToLong(Stage::endMillis).reduce(startMillis, Math::max);
        double waitMillis = stages.stream()
                .mapToDouble(stage -> stage.total(Task::waitMillis))
                .sum();
        double computeMillis = stages.stream()
                .mapToDouble(stage -> stage.total(Task::computeMillis))
                .sum();
        long thousandths = Math.round(1000 * waitMillis / Math.max(1, waitMillis + computeMillis));
        return new Observed(Duration.ofMillis(endMillis - startMillis), new Share(Math.min(999, thousandths) / 1000.0));
    }
}
