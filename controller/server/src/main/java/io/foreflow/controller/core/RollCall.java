package io.foreflow.controller.core;

import io.foreflow.controller.ledger.Ledger;
import io.foreflow.wire.Change;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a leader's ledger is complete. Replicas cannot tell that they have forgotten something, and the only
 * agent that can may be out of reach. So every leader doubts its ledger until each host's agent has confirmed it or has
 * been given up. Nothing waits for that. The leader loop owns it.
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

    RollCall(IntStream hosts, Ledger ledger, Proposals proposals) {
        this.ledger = ledger;
        this.proposals = proposals;
        hosts.forEach(awaited::set);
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
        if (ledger.loss().recovering() != recovering) {
            recovering = !recovering;
            logChange();
        }
        if (phase == Phase.CALLING && awaited.isEmpty()) {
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
