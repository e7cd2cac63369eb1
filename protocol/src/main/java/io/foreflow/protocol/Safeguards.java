package io.foreflow.protocol;

import io.foreflow.common.model.Epoch;

/**
 * The two rules that keep a deposed or absent controller out. The product always uses {@link #STANDARD}; tests weaken
 * one at a time, to show that the checks notice.
 */
public record Safeguards(Fence fence, long leaseNanos) {
    /** Equal epochs pass, so that a leader's term alone can be tried against what is held. */
    public static final Safeguards STANDARD =
            new Safeguards((offered, held) -> !offered.isOlderThan(held), Protocol.LEASE_NANOS);

    /** Decides whether an epoch may follow the one that a receiver holds. */
    @FunctionalInterface
    public interface Fence {
        boolean admits(Epoch offered, Epoch held);
    }
}
