package io.foreflow.lab.protocolsim;

import java.util.Locale;

/** What runs got up to, so that a pass is known not to be empty. */
final class Tally {
    long steps;
    long faults;
    long terms;
    long sessions;
    long bindings;
    long leases;
    long restores;
    long lies;
    long topologyChanges;
    long startsRefused;
    long replacements;
    long superseded;
    long acknowledged;
    long epochsRefused;
    long steeredPackets;
    long ruledPackets;
    long blocksVerified;
    long guidanceAgeMaxNanos;
    long failoverMaxNanos;

    synchronized void add(Tally other) {
        steps += other.steps;
        faults += other.faults;
        terms += other.terms;
        sessions += other.sessions;
        leases += other.leases;
        restores += other.restores;
        lies += other.lies;
        topologyChanges += other.topologyChanges;
        startsRefused += other.startsRefused;
        replacements += other.replacements;
        superseded += other.superseded;
        acknowledged += other.acknowledged;
        epochsRefused += other.epochsRefused;
        steeredPackets += other.steeredPackets;
        ruledPackets += other.ruledPackets;
        blocksVerified += other.blocksVerified;
        guidanceAgeMaxNanos = Math.max(guidanceAgeMaxNanos, other.guidanceAgeMaxNanos);
        failoverMaxNanos = Math.max(failoverMaxNanos, other.failoverMaxNanos);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%,d steps, %,d faults, %,d leaders, %,d leases in %,d sessions, %,d changes of a leader's topology, %,d snapshots restored, %,d wrong lists refused, %,d replacements, %,d superseded processes stopped, %,d messages through lying relays, %,d transfers acknowledged, %,d epochs"
                        + " refused, %,d packets steered and %,d ruled, %,d blocks verified; guidance was at most %d ms"
                        + " old, and placement resumed within %d ms of a leader's loss",
                steps,
                faults,
                terms,
                leases,
                sessions,
                topologyChanges,
                restores,
                startsRefused,
                replacements,
                superseded,
                lies,
                acknowledged,
                epochsRefused,
                steeredPackets,
                ruledPackets,
                blocksVerified,
                guidanceAgeMaxNanos / Timeline.MS,
                failoverMaxNanos / Timeline.MS);
    }
}
