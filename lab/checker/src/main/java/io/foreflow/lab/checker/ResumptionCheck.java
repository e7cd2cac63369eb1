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

    /** Until the last agent that lost its lease has another, leaving out those that were struck themselves. */
    private void measureResumption(Fault fault) {
        boolean leaderAlone = fault.nodes().equals(List.of(fault.began().text("leader")))
                && faults.stream()
                                .filter(Fault::strikesControllers)
                                .filter(other -> other.overlapUs(fault.earliestUs(), fault.endUs()) > 0)
                                .count()
                        == 1;
        if (!leaderAlone) {
            return;
        }
        for (String agent : recording.nodesWith("announced")) {
            recording
                    .between(
                            agent,
                            "lease_ended",
                            fault.earliestUs(),
                            fault.latestUs() + FallbackCheck.LIMIT_US + skewUs)
                    .stream()
                    .flatMap(lapse -> recording.between(agent, "lease_began", lapse.atUs(), Long.MAX_VALUE).stream())
                    .filter(lease -> lease.term() > fault.began().term() || lease.atUs() > fault.latestUs())
                    .mapToLong(HistoryEvent::atUs)
                    .findFirst()
                    .stream()
                    .filter(leasedUs -> faults.stream()
                            .noneMatch(other ->
                                    other.nodes().contains(agent) && other.overlapUs(fault.earliestUs(), leasedUs) > 0))
                    .forEach(leasedUs -> findings.longest("placement_gap_max_ms", leasedUs - fault.earliestUs()));
        }
    }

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
