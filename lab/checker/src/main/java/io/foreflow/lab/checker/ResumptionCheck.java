package io.foreflow.lab.checker;

import java.util.List;
import java.util.OptionalLong;

/** Measures how long placement was away. That breaks no promise, since a quorum may really be gone. */
record ResumptionCheck(Recording recording, List<Fault> faults, long skewUs, VerdictBuilder findings) {
    /** A night that ends sooner than this after a lapse says nothing of whether placement would have resumed. */
    private static final long FAILOVER_US = 2_000_000;

    void run() {
        faults.stream().filter(Fault::removesController).forEach(this::measureResumption);
        recording.all("night_ended").forEach(night -> measureLoss(night.atUs()));
    }

RESUME
    /** Placement is lost if no agent holds a lease at the end. An agent that was killed holds none. */
    private void measureLoss(long endUs) {
        OptionalLong lastLeasedUs = recording.nodesWith("lease_began").stream()
                .filter(node -> node.startsWith("agent"))
                .mapToLong(agent -> leasedUntilUs(agent, endUs))
                .max();
        if (lastLeasedUs.isPresent() && endUs - lastLeasedUs.getAsLong() > FAILOVER_US) {
            findings.longest("placement_lost_ms", endUs - lastLeasedUs.getAsLong());
        }
    }

    private long leasedUntilUs(String agent, long endUs) {
        List<HistoryEvent> heard = recording.between(agent, "epoch_accepted", Long.MIN_VALUE, endUs);
        return heard.isEmpty() ? 0 : heard.get(heard.size() - 1).atUs();
    }
}
