package io.foreflow.lab.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Compares the length and checksum of each block that a reducer got with what its map wrote. */
final class BytesCheck {
    private record Partition(long shuffle, long number) {}

    private final Recording recording;
    private final VerdictBuilder findings;
    private final Map<Long, Map<Integer, HistoryEvent>> outputsByShuffle = new HashMap<>();
    private final Set<Partition> delivered = new HashSet<>();

    BytesCheck(Recording recording, VerdictBuilder findings) {
        this.recording = recording;
        this.findings = findings;
    }

    void run() {
        recording.all("map_output").forEach(output -> outputsOf(output).put((int) output.number("map"), output));
        findings.counted("blocks_checked", 0);
        recording.all("fetched").forEach(this::checkReducer);
        recording.all("job_finished").forEach(this::checkJob);
    }

    private void checkReducer(HistoryEvent reducer) {
        int partition = (int) reducer.number("partition");
        Map<Integer, HistoryEvent> outputs = outputsOf(reducer);
        JsonNode maps = reducer.field("maps");
        BitSet got = new BitSet();
        for (int block = 0; block < maps.size(); block++) {
            int map = maps.get(block).asInt();
            HistoryEvent output = outputs.get(map);
            if (output == null
                    || differ("sizes", output, partition, reducer, block)
                    || differ("checksums", output, partition, reducer, block)) {
                findings.violation(
                        Promise.BYTES,
                        reducer,
                        "reducer " + partition + " got bytes that map " + map + " did not write");
            } else if (got.get(map)) {
                findings.violation(
                        Promise.BYTES, reducer, "reducer " + partition + " got map " + map + "'s block twice");
            } else {
                got.set(map);
            }
        }
        findings.counted("blocks_checked", maps.size());
        if (reducer.flag("whole")) {
            delivered.add(new Partition(reducer.number("shuffle"), partition));
            outputs.forEach((map, output) -> {
                if (!got.get(map) && output.field("sizes").path(partition).asLong() > 0) {
                    findings.violation(
                            Promise.BYTES, reducer, "reducer " + partition + " ended without map " + map + "'s block");
                }
            });
        }
    }

    private void checkJob(HistoryEvent job) {
        if (outputsOf(job).size() != job.number("maps")) {
            findings.violation(Promise.BYTES, job, "job " + job.text("job") + " finished without all its maps");
        }
        for (long partition = 0; partition < job.number("reducers"); partition++) {
            if (!delivered.contains(new Partition(job.number("shuffle"), partition))) {
                findings.violation(
                        Promise.BYTES, job, "job " + job.text("job") + " finished without reducer " + partition);
            }
        }
    }

    private static boolean differ(String column, HistoryEvent output, int partition, HistoryEvent reducer, int block) {
        return output.field(column).path(partition).asLong(-1)
                != reducer.field(column).path(block).asLong(-2);
    }

    private Map<Integer, HistoryEvent> outputsOf(HistoryEvent event) {
        return outputsByShuffle.computeIfAbsent(event.number("shuffle"), shuffle -> new HashMap<>());
    }
}
