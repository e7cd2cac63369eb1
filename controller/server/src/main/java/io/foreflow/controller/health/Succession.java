package io.foreflow.controller.health;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when a leader gives up leadership, and to whom. It goes only to a fit replica that would do better. A replica waits
 * twice as long after each handover that mended nothing, so that leadership settles when all have the same trouble. Time is
 * counted in the watchdog's looks.
 */
final class Succession {
    private static final int PATIENCE_LOOKS = 2 * Watchdog.LOOKS_PER_SECOND;

    /** Agents that have just lost a leader, or that join by thousands, are without a lease for a while in any case. */
    private static final int UNSERVED_PATIENCE_LOOKS = 10 * Watchdog.LOOKS_PER_SECOND;

    /** An election costs every host its lease, so the fewer hosts would gain, the longer their trouble must last. */
    private static final int FEW_HOSTS_PATIENCE_LOOKS = 60 * Watchdog.LOOKS_PER_SECOND;

    /** The controllers get a new authority's key one after another. */
    private static final int OUTDATED_PATIENCE_LOOKS = 10 * Watchdog.LOOKS_PER_SECOND;

    private static final int PATIENCE_MAX_LOOKS = 300 * Watchdog.LOOKS_PER_SECOND;

    /** Longer than leadership takes to go round five replicas at their most patient. */
    private static final int FORGET_LOOKS = 6 * PATIENCE_MAX_LOOKS;

    /** A trouble has passed once this replica has led for so long without it. */
    private static final int PASSED_LOOKS = 10 * Watchdog.LOOKS_PER_SECOND;

    /**
     * How the leader is doing.
     *
     * @param reached agents that it exchanges messages with
     * @param served agents that have lately held its lease
     * @param excused whether slow disks, a full ledger or the load would end leases, whoever leads
     */
    record Service(boolean stalled, int reached, int served, boolean excused) {}

    /**
     * A fit replica.
     *
     * @param reached agents that it exchanges messages with
     * @param authorityNewerSeconds than the leader's, and negative if it signs with an older one
     */
    record Peer(int reached, long authorityNewerSeconds) {}

    record Heir(int replica, int reached, String reason) {}

    private enum Trouble {
        STALLED,
        CUT_OFF,
        UNSERVED,
        OUTDATED,
        FEW_HOSTS
    }

    private record Grounds(Trouble trouble, int patienceLooks, String reason) {}

    /** For how many looks a replica has seemed the better leader, and for how many of them because of this trouble. */
    private record Streak(int looks, Trouble trouble, int sameLooks) {
        static final Streak NONE = new Streak(0, Trouble.STALLED, 0);

        Streak plus(Trouble next) {
            return new Streak(looks + 1, next, next == trouble ? sameLooks + 1 : 1);
        }

        /** Troubles that come and go, as under overload, are given as long as missing leases are. */
        double shareOf(int patienceLooks, int handovers) {
            return Math.max(
                    sameLooks / doubled(patienceLooks, handovers),
                    looks / doubled(Math.max(patienceLooks, UNSERVED_PATIENCE_LOOKS), handovers));
        }

        private static double doubled(int looks, int times) {
            return Math.min(PATIENCE_MAX_LOOKS, looks << Math.min(times, 8));
        }
    }

    /** How often this replica has given up leadership for a trouble, and for how long it has now led without that. */
    private static final class BackOff {
        int handovers;
        int freeLooks;
    }

    private final Map<Trouble, BackOff> backOffs = new EnumMap<>(Trouble.class);

    private Map<Integer, Streak> streaks = Map.of();

    private int lastHeir = -1;
    private long looksSinceHandover;
    private boolean copes;
    private boolean predecessorCoped;

    /**
     * Takes a look as a follower.
     *
     * @param leaderCopes what its leader says of itself, if it hears one
     */
    void follow(Optional<Boolean> leaderCopes) {
        age();
        streaks = Map.of();
        copes = false;
        predecessorCoped = leaderCopes.orElse(predecessorCoped);
    }

    /** Whether it leads, and no trouble has lasted for half of the least time that would cost it leadership. */
    boolean copes() {
        return copes;
    }

    Optional<Heir> look(Service own, Map<Integer, Peer> fitPeers) {
        age();
        if (predecessorCoped) {
            // Leadership has come back by an accident, such as a restart, so handing it over had helped.
            backOffs.clear();
            predecessorCoped = false;
        }
        copes = true;
        backOffs.values().forEach(backOff -> backOff.freeLooks++);
        Map<Integer, Streak> better = new HashMap<>();
        Map<Integer, Heir> due = new HashMap<>();
        fitPeers.forEach((replica, peer) -> groundsFor(own, peer).ifPresent(grounds -> {
            Streak streak = streaks.getOrDefault(replica, Streak.NONE).plus(grounds.trouble());
            better.put(replica, streak);
            BackOff backOff = backOffOf(grounds.trouble());
            backOff.freeLooks = 0;
            copes &= streak.shareOf(grounds.patienceLooks(), 0) < 0.5;
            if (streak.shareOf(grounds.patienceLooks(), backOff.handovers) >= 1) {
                due.put(replica, new Heir(replica, peer.reached(), grounds.reason()));
            }
        }));
        backOffs.values().removeIf(backOff -> backOff.freeLooks >= PASSED_LOOKS);
        streaks = due.isEmpty() ? better : Map.of();
        // Among equals, not the same one twice, or leadership could pass between two that have the same trouble.
        Optional<Heir> heir = due.values().stream()
                .max(Comparator.comparingInt(Heir::reached).thenComparing(each -> each.replica() != lastHeir));
        heir.ifPresent(chosen -> {
            lastHeir = chosen.replica();
            backOffOf(requireNonNull(better.get(chosen.replica())).trouble()).handovers++;
            looksSinceHandover = 0;
        });
        return heir;
    }

    private void age() {
        if (++looksSinceHandover > FORGET_LOOKS) {
            backOffs.clear();
        }
    }

    private BackOff backOffOf(Trouble trouble) {
        return backOffs.computeIfAbsent(trouble, absent -> new BackOff());
    }

    private static Optional<Grounds> groundsFor(Service own, Peer peer) {
        int peerReached = peer.reached();
        int gain = peerReached - own.reached();
        if (own.stalled()) {
            return Optional.of(new Grounds(Trouble.STALLED, PATIENCE_LOOKS, "this replica has stalled"));
        } else if (2 * gain >= peerReached && gain > 0) {
            return Optional.of(new Grounds(Trouble.CUT_OFF, PATIENCE_LOOKS, reaches(own, peerReached)));
        } else if (2 * own.served() < peerReached && !own.excused()) {
            return Optional.of(new Grounds(
                    Trouble.UNSERVED,
                    UNSERVED_PATIENCE_LOOKS,
                    "it reaches " + peerReached + " agents, and only " + own.served() + " hold a lease"));
        } else if (peer.authorityNewerSeconds() > 0 && (gain >= 0 || 2 * peerReached > own.reached())) {
            // Hosts hear of a new authority only from the leader, so one that has missed it would have them all locked
            // out.
            return Optional.of(
                    new Grounds(
                            Trouble.OUTDATED,
                            gain >= 0 ? OUTDATED_PATIENCE_LOOKS : FEW_HOSTS_PATIENCE_LOOKS,
                            "it signs with a newer authority. Give this controller the newest authority.pem and authority.key"));
        } else if (gain > 0 && peer.authorityNewerSeconds() == 0) {
            // A peer with an older authority would hand leadership back.
            int looks = Math.min(FEW_HOSTS_PATIENCE_LOOKS, PATIENCE_LOOKS * peerReached / (2 * gain));
            return Optional.of(new Grounds(Trouble.FEW_HOSTS, looks, reaches(own, peerReached)));
        }
        return Optional.empty();
    }

    private static String reaches(Service own, int peerReached) {
        return "it reaches " + peerReached + " agents, and this replica " + own.reached();
    }
}
