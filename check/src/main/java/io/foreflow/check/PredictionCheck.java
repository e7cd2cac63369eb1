package io.foreflow.check;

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
    private final Findings findings;
    private long totalBytes;
    private long laterBytes;
    private long laterPredictedBytes;

    PredictionCheck(Recording recording, Transfers transfers, Findings findings) {
        this.recording = recording;
        this.transfers = transfers;
        this.findings = findings;
    }

    void run() {
        List<Event> served = recording.all("served");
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

    private void compareSizes(List<Event> served) {
        List<Event> whole = served.stream()
                .filter(fetch -> fetch.flag("predicted") && fetch.flag("complete"))
                .toList();
        findings.counted("predicted_sizes_checked", whole.size());
        findings.counted(
                "predicted_sizes_wrong",
                whole.stream()
                        .filter(fetch -> fetch.number("sent_bytes") != fetch.number("size_bytes"))
                        .count());
    }

    private void countUnfetched(List<Event> served) {
        List<Transfers.Life> announced = new ArrayList<>();
        for (Event event : recording.all("announced")) {
            transfers.update(Transfers.Source.ofAgent(event), event, announced::add);
        }
        long pending = announced.stream()
                .filter(life -> life.endedUs == Transfers.NEVER && life.cancelledUs == Transfers.NEVER)
                .count();
        findings.counted("predictions_pending", pending);
        // A fetch that was given up ends its transfer as a cancellation does.
        long abandoned =
                served.stream().filter(fetch -> !fetch.flag("complete")).count();
        LongAdder unfinished = new LongAdder();
        recording.all("ended").stream()
                .filter(ending -> !ending.text("cause").equals("completed"))
                .forEach(ending -> ending.forEachSequence(sequence -> unfinished.increment()));
        findings.counted("predictions_cancelled", Math.max(0, unfinished.sum() - abandoned));
    }

    /**
     * A request names no task, so one host's fetches of overlapping partitions count as one task's. Where they were two
     * tasks', the second's first requests count as later ones, which is the harder test.
     */
    private static List<List<Event>> byTask(List<Event> fetches) {
        List<List<Event>> tasks = new ArrayList<>();
        long end = Long.MIN_VALUE;
        for (Event fetch : fetches.stream()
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
    private void addTask(List<Event> fetches) {
        long firstEndUs = fetches.stream().mapToLong(Event::atUs).min().orElseThrow();
        for (Event fetch : fetches) {
            long sizeBytes = fetch.number("size_bytes");
            totalBytes += sizeBytes;
            if (fetch.atUs() - fetch.number("lasted_us") > firstEndUs) {
                laterBytes += sizeBytes;
                laterPredictedBytes += fetch.flag("predicted") ? sizeBytes : 0;
            }
        }
    }
}
