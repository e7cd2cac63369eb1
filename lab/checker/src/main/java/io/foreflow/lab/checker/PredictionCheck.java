package io.foreflow.lab.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Measures the predictions. They are hints, so nothing here is a broken promise. */
final class PredictionCheck {
    private record Reader(String shuffle, long destination) {}

    private final Recording recording;
    private final Transfers transfers;
    private final VerdictBuilder findings;
    private long totalBytes;
    private long laterBytes;
    private long laterPredictedBytes;

    PredictionCheck(Recording recording, Transfers transfers, VerdictBuilder findings) {
        this.recording = recording;
        this.transfers = transfers;
        this.findings = findings;
    }

    void run() {
        List<HistoryEvent> served = recording.all("served");
        if (served.isEmpty()) {
            return;
        }
        compareSizes(served);
        countUnfetched(served);
        served.stream()
                .collect(Collectors.groupingBy(fetch -> new Reader(fetch.text("shuffle"), fetch.number("destination"))))
                .values()
                .forEach(fetches -> byTask(fetches).forEach(this::addTask));
        findings.share("beyond_first_requests_share", laterBytes, totalBytes);
        findings.share("predicted_share_beyond_first_requests", laterPredictedBytes, laterBytes);
    }

    private void compareSizes(List<HistoryEvent> served) {
        List<HistoryEvent> whole = served.stream()
                .filter(fetch -> fetch.flag("predicted") && fetch.flag("complete"))
                .toList();
        findings.counted("predicted_sizes_checked", whole.size());
        findings.counted(
                "predicted_sizes_wrong",
                whole.stream()
                        .filter(fetch -> fetch.number("sent_bytes") != fetch.number("size_bytes"))
                        .count());
    }

    private void countUnfetched(List<HistoryEvent> served) {
        List<Transfers.Life> announced = new ArrayList<>();
        for (HistoryEvent event : recording.all("announced")) {
            transfers.update(Transfers.Source.ofAgent(event), event, announced::add);
        }
        long pending = announced.stream()
                .filter(life -> !life.unbound && life.endedUs == Transfers.NEVER && life.cancelledUs == Transfers.NEVER)
                .count();
        findings.counted("predictions_pending", pending);
        // A fetch that was given up ends its transfer as a cancellation does.
        long abandoned =
                served.stream().filter(fetch -> !fetch.flag("complete")).count();
        LongAdder unfinished = new LongAdder();
        recording.all("ended").stream()
                .filter(ending -> !ending.text("cause").equals("completed"))
                .forEach(ending -> transfers.update(
                        Transfers.Source.ofAgent(ending), ending, life -> unfinished.add(life.unbound ? 0 : 1)));
        findings.counted("predictions_cancelled", Math.max(0, unfinished.sum() - abandoned));
    }

    /**
     * A request names no task, so one host's fetches of overlapping partitions count as one task's. Where they were two
     * tasks', the second's first requests count as later ones, which is the harder test.
     */
    private static List<List<HistoryEvent>> byTask(List<HistoryEvent> fetches) {
        List<List<HistoryEvent>> tasks = new ArrayList<>();
        long end = Long.MIN_VALUE;
        for (HistoryEvent fetch : fetches.stream()
                .sorted(Comparator.comparingLong(fetch -> fetch.number("first_partition")))
                .toList()) {
            if (fetch.number("first_partition") >= end) {
                tasks.add(new ArrayList<>());
            }
            tasks.get(tasks.size() - 1).add(fetch);
            end = Math.max(end, fetch.number("end_partition"));
        }
        return tasks;
    }

    /** A task's first requests are those that arrived before any of its fetches had ended. */
    private void addTask(List<HistoryEvent> fetches) {
        long firstEndUs = fetches.stream().mapToLong(HistoryEvent::atUs).min().orElseThrow();
        for (HistoryEvent fetch : fetches) {
            long sizeBytes = fetch.number("size_bytes");
            totalBytes += sizeBytes;
            if (fetch.atUs() - fetch.number("lasted_us") > firstEndUs) {
                laterBytes += sizeBytes;
                laterPredictedBytes += fetch.flag("predicted") ? sizeBytes : 0;
            }
        }
    }
}
