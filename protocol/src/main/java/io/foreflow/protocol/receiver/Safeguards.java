package io.foreflow.protocol.receiver;

import io.foreflow.common.model.Epoch;
import io.foreflow.protocol.Protocol;

/**
 * The rules that keep a deposed, absent or slow controller out. The product always uses {@link #STANDARD}; tests weaken
 * one at a time, to show that the checks notice.
 *
 * @param patienceNanos for how long guidance outlasts an announcement or a report that is not acknowledged
 */
public record Safeguards(Fence fence, long leaseNanos, long patienceNanos) {
    /** Equal epochs pass, so that a leader's term alone can be tried against what is held. */
    public static final Safeguards STANDARD =
            new Safeguards((offered, held) -> !offered.isOlderThan(held), Protocol.LEASE_NANOS, Protocol.LEASE_NANOS);

    /** Decides whether an epoch may follow the one that a receiver holds. */
    @FunctionalInterface
    public interface Fence {
        boolean admits(Epoch offered, Epoch held);
    }
}
