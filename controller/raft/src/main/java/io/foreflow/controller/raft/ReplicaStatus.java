package io.foreflow.controller.raft;

import java.util.List;

/**
 * A replica's state, for metrics and the status page.
 *
 * @param awaited the replicas that must answer before this one may take part; empty unless it is recovering
 * @param storedBytes what the log and the snapshot take on disk
 */
public record ReplicaStatus(
        Role role,
        long term,
        long lastIndex,
        long appliedIndex,
        long snapshotIndex,
        long storedBytes,
        List<Integer> awaited) {

    /** What a replica is doing. */
    public enum Role {
        /** Started, and asking its peers what its disk may have forgotten. */
        RECOVERING,
        FOLLOWER,
        CANDIDATE,
        LEADER,
        /** Stopped for good, usually by its disk. */
        FAILED
    }
}
