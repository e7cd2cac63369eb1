package io.foreflow.lab.checker;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The other checks look for a bad event, and so pass a history that has lost its events. This one looks for events
 * whose presence proves that others should be there.
 */
record EvidenceCheck(Recording recording, List<Fault> faults, VerdictBuilder findings) {
    void run() {
        if (recording.isEmpty()) {
            findings.violation(Promise.EVIDENCE, "the history has no events");
        }
        require("night_began", "night_ended");
        require("night_ended", "night_began");
        require("disk_idle", "night_began");
        recording.all("night_ended").forEach(this::requireFiles);
        for (HistoryEvent night : recording.all("night_began")) {
            require("map_output", "job_started", "shuffle", event -> event.number("shuffle"));
            if (night.text("policy").equals("foreflow")) {
                require("night_began", "took_office");
                require("night_began", "lease_began");
                requireServingAgents();
            }
        }
        require("took_office", "leader_knows", "term", HistoryEvent::term);
        require("acknowledged", "took_office", "term", HistoryEvent::term);
        require("lease_began", "epoch_accepted", "node", HistoryEvent::node);
        require("epoch_accepted", "receiver_started", "node", HistoryEvent::node);
        require("acknowledged", "announced", "node", HistoryEvent::node);
        require("binding_acknowledged", "bound", "node", HistoryEvent::node);
        require("fault_ended", "fault_began", "fault", event -> event.number("fault"));
        recording.all("saw_marks").forEach(this::requireSteered);
        requireAFinishedJob();
        recording.all("night_ended").forEach(this::requireAFinishedRealJob);
    }

    private void require(String present, String implied) {
        if (!recording.all(present).isEmpty() && recording.all(implied).isEmpty()) {
            findings.violation(
                    Promise.EVIDENCE, recording.all(present).get(0), "there is " + present + " but no " + implied);
        }
    }

    private void require(String present, String implied, String key, Function<HistoryEvent, Object> keyOf) {
        Set<Object> covered = recording.all(implied).stream().map(keyOf).collect(Collectors.toSet());
        for (HistoryEvent event : recording.all(present)) {
            if (covered.add(keyOf.apply(event))) {
                findings.violation(
                        Promise.EVIDENCE,
                        event,
                        "%s %s has %s but no %s".formatted(key, keyOf.apply(event), present, implied));
            }
        }
    }

    /** On one machine the launcher lists every process's file, and how long it was by then. */
    private void requireFiles(HistoryEvent night) {
        night.fields().path("files").forEachEntry((name, bytes) -> {
            if (!recording.hasFile(name, bytes.asLong())) {
                findings.violation(Promise.EVIDENCE, night, name + " is missing or cut short");
            }
        });
    }

    private void requireServingAgents() {
        for (String disks : recording.nodesWith("disk_idle")) {
            String agent = disks.replace("disks", "agent");
            if (recording.of(agent, "receiver_started").isEmpty()) {
                findings.violation(Promise.EVIDENCE, agent + "'s host ran, but it has no receiver_started");
            }
        }
    }

    /** An agent that was killed may not have had time to write. */
    private void requireSteered(HistoryEvent sighting) {
        String agent = "agent" + sighting.number("host");
        if (recording.of(agent, "steered").isEmpty()
                && faults.stream().noneMatch(fault -> fault.nodes().contains(agent))) {
            findings.violation(
                    Promise.EVIDENCE,
                    sighting,
                    sighting.node() + " carried steered packets from " + agent + ", which has no steered event");
        }
    }

    /** A real framework's jobs have no events of their own, only counts at the night's end. */
    private void requireAFinishedRealJob(HistoryEvent night) {
        if (recording.all("job_started").isEmpty()
                && night.fields().has("jobs")
                && night.number("jobs_failed") == night.number("jobs")) {
            findings.violation(Promise.EVIDENCE, night, "every job failed");
        }
    }

    /** The warm-up job ends before the night begins, and so does not count. */
    private void requireAFinishedJob() {
        for (HistoryEvent failed : recording.all("job_failed").stream().limit(1).toList()) {
            long nightUs = recording.all("night_began").stream()
                    .mapToLong(HistoryEvent::atUs)
                    .findFirst()
                    .orElse(Long.MIN_VALUE);
            if (recording.all("job_finished").stream().noneMatch(job -> job.atUs() > nightUs)) {
                findings.violation(Promise.EVIDENCE, failed, "every job failed");
            }
        }
    }
}
