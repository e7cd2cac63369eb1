package io.foreflow.controller.raft;

import java.util.List;
import java.util.OptionalInt;

/**
 * A replica's state, for metrics and the status page.
 *
 * @param awaited the replicas that must answer before this one may take part; empty unless it is recovering
 * @param leader the replica that leads, if it is this one or has been heard within an election timeout
 * @param caughtUp whether there is such a leader, and this replica has applied what it had committed a moment ago
 * @param unreachable on a leader, the replicas that have not answered it lately
 * @param storedBytes what the log and the snapshot take on disk
 * @param syncNanos how long the disk now takes to sync, or 0 if it has been idle
 */
public record ReplicaStatus(
        Role role,
        long term,
        long lastIndex,
        long appliedIndex,
        long snapshotIndex,
        long storedBytes,
        long syncNanos,
        List<Integer> awaited,
        OptionalInt leader,
        boolean caughtUp,
        List<Integer> unreachable) {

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
