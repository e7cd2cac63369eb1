package io.foreflow.controller.health;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when a leader gives up office, and to whom. It goes only to a fit replica that would do better, and a replica
 * waits twice as long each time, so that office settles when all have the same trouble. Time is counted in the
 * watchdog's looks.
 */
final class Succession {
    private static final int PATIENCE_LOOKS = 2 * Watchdog.LOOKS_PER_SECOND;

    /** Agents that have just lost a leader, or that join by thousands, are without a lease for a while in any case. */
    private static final int UNSERVED_PATIENCE_LOOKS = 10 * Watchdog.LOOKS_PER_SECOND;

    /** An election costs every host its lease, so the fewer hosts would gain, the longer their trouble must last. */
    private static final int FEW_HOSTS_PATIENCE_LOOKS = 60 * Watchdog.LOOKS_PER_SECOND;

    private static final int PATIENCE_MAX_LOOKS = 300 * Watchdog.LOOKS_PER_SECOND;

    /** Longer than office takes to go round five replicas at their most patient. */
    private static final int FORGET_LOOKS = 6 * PATIENCE_MAX_LOOKS;

    /**
     * How the leader is doing.
     *
     * @param reached agents that it exchanges messages with
     * @param served agents that have lately held its lease
     * @param disksSlow whether commits take too long for leases to last, whoever leads
     */
    record Service(boolean stalled, int reached, int served, boolean disksSlow) {}

    record Heir(int replica, int reached, String reason) {}

    private record Grounds(int patienceLooks, String reason) {}

    /** For how many looks each replica has seemed the better leader. */
    private Map<Integer, Integer> betterLooks = Map.of();

    private int handovers;
    private int lastHeir = -1;
    private long looksSinceHandover;

    /** Takes a look as a follower. */
    void follow() {
        look(new Service(false, 0, 0, false), Map.of());
    }

    /** @param fitPeers how many agents each fit replica reaches */
    Optional<Heir> look(Service own, Map<Integer, Integer> fitPeers) {
        handovers = ++looksSinceHandover > FORGET_LOOKS ? 0 : handovers;
        Map<Integer, Integer> better = new HashMap<>();
        Map<Integer, Heir> due = new HashMap<>();
        fitPeers.forEach((replica, reached) -> groundsFor(own, reached).ifPresent(grounds -> {
            int looks = betterLooks.getOrDefault(replica, 0) + 1;
            better.put(replica, looks);
            if (looks >= Math.min(PATIENCE_MAX_LOOKS, grounds.patienceLooks() << Math.min(handovers, 8))) {
                due.put(replica, new Heir(replica, reached, grounds.reason()));
            }
        }));
        betterLooks = due.isEmpty() ? better : Map.of();
        // Among equals, not the same one twice, or office could pass between two that have the same trouble.
        Optional<Heir> heir = due.values().stream()
                .max(Comparator.comparingInt(Heir::reached).thenComparing(each -> each.replica() != lastHeir));
        heir.ifPresent(chosen -> {
            lastHeir = chosen.replica();
            handovers++;
            looksSinceHandover = 0;
        });
        return heir;
    }

    private static Optional<Grounds> groundsFor(Service own, int peerReached) {
        int gain = peerReached - own.reached();
        if (own.stalled()) {
            return Optional.of(new Grounds(PATIENCE_LOOKS, "this replica has stalled"));
        } else if (2 * gain >= peerReached && gain > 0) {
            return Optional.of(new Grounds(PATIENCE_LOOKS, reaches(own, peerReached)));
        } else if (2 * own.served() < peerReached && !own.disksSlow()) {
            return Optional.of(new Grounds(
                    UNSERVED_PATIENCE_LOOKS,
                    "it reaches " + peerReached + " agents, and only " + own.served() + " hold a lease"));
        } else if (gain > 0) {
            int looks = Math.min(FEW_HOSTS_PATIENCE_LOOKS, PATIENCE_LOOKS * peerReached / (2 * gain));
            return Optional.of(new Grounds(looks, reaches(own, peerReached)));
        }
        return Optional.empty();
    }

    private static String reaches(Service own, int peerReached) {
        return "it reaches " + peerReached + " agents, and this replica " + own.reached();
    }
}
