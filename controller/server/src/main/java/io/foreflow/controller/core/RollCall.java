package io.foreflow.controller.core;

import io.foreflow.common.model.Topology;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.wire.Change;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a leader's ledger is complete. Replicas cannot tell that they have forgotten something, and the only
 * agent that can may be out of reach. So every leader doubts its ledger until each host's agent has confirmed it or has
 * been given up. Nothing waits for that. The leader loop owns it.
 *
 * <p>Where hosts join by themselves, their list goes back with the ledger. So after a loss, and while the list is empty, the hosts
 * that it may lack are awaited too, for as long as a silent one would be.
 */
final class RollCall {
    private static final Logger LOG = LoggerFactory.getLogger(RollCall.class);

    private enum Phase {
        CALLING,
        COMMITTING,
        OVER
    }

    private final Ledger ledger;
    private final Proposals proposals;
    private final BitSet awaited = new BitSet();
    private final BitSet answered = new BitSet();
    private Phase phase = Phase.CALLING;
    private boolean recovering;
    private int hosts;
    private long lossSeconds;
    private boolean hasSeenLoss;

    /** Its one host stands for all that are not listed, which have been silent since the election at least. */
    private final SilenceWatch unlisted;

    RollCall(Topology topology, Ledger ledger, Proposals proposals, long nowNanos) {
        this.ledger = ledger;
        this.proposals = proposals;
        this.hosts = topology.hosts().size();
        this.lossSeconds = ledger.loss().atSeconds();
        this.hasSeenLoss = ledger.loss().recovering();
        this.unlisted = new SilenceWatch(1, nowNanos);
        topology.serving().forEach(awaited::set);
    }

    /** A host that is listed anew after a loss may be one that was forgotten, with its transfers. */
    void growTo(int listed) {
        if (hasSeenLoss && phase == Phase.CALLING && listed > hosts) {
            awaited.set(hosts, listed);
        }
        hosts = Math.max(hosts, listed);
    }

    /** Call it only while hosts could be heard. */
    void check(long nowNanos) {
        unlisted.check(nowNanos, all -> false);
    }

    /** Call before the join is proposed. A host that was given up may be the first to show a loss. */
    void joined(int host) {
        if (!answered.get(host)) {
            awaited.set(host);
            phase = Phase.CALLING;
        }
    }

    void answered(int host) {
        answered.set(host);
        awaited.clear(host);
    }

    /** Call after its transfers' cancellation has been proposed. */
    void givenUp(int host) {
        awaited.clear(host);
    }

    void advance(long nowNanos) {
        Ledger.Loss loss = ledger.loss();
        if (loss.atSeconds() != lossSeconds) {
            lossSeconds = loss.atSeconds();
            hasSeenLoss = true;
            phase = Phase.CALLING;
        }
        if (loss.recovering() != recovering) {
            recovering = !recovering;
            logChange();
        }
        if (phase == Phase.CALLING && awaited.isEmpty() && !awaitsUnlisted()) {
            phase = Phase.COMMITTING;
            proposals.add(Change.newBuilder().setComplete(true), committedNanos -> committed(), nowNanos);
        }
    }

    boolean isOver() {
        return phase == Phase.OVER;
    }

    int countAwaited() {
        return awaited.cardinality();
    }

    private boolean awaitsUnlisted() {
        return (hosts == 0 || (hasSeenLoss && !ledger.roster().members().isEmpty()))
                && unlisted.silentSeconds(0) <= SilenceWatch.LIMIT_SECONDS;
    }

    private void committed() {
        if (phase == Phase.COMMITTING) {
            phase = Phase.OVER;
        }
    }

    private void logChange() {
        if (recovering) {
            LOG.error(
                    "The ledger has gone back: it lacks entries that were acknowledged, as when most controllers' disks"
                            + " are lost or restored, or a controller's machine returns to a snapshot of its memory. Agents"
                            + " announce their live transfers again, and it is incomplete until all have. Hosts awaited: {}",
                    countAwaited());
        } else {
            LOG.warn("The ledger is complete again: every agent has confirmed it, or has been given up");
        }
    }
}
