package io.foreflow.controller.raft;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One controller's part in replication. */
public record ReplicaConfig(
        @Setting("This replica's number: its place in 'peers', from 0. Its certificate names controllerN.")
        int id,

        @Setting(
                value = "Where this replica reaches each replica, in order of number. It listens on its own entry."
                        + " Three or five; one is for trials.",
                min = 1,
                max = 7)
        List<Address> peers,

        @Setting("Holds the log and the snapshot.") Path directory,

        @Setting(value = "A leader silent for this long is replaced.", byDefault = "300ms")
        Duration electionTimeout,

        @Setting("The most that the directory may hold, with whatever else is in it. Beyond that the disk counts as"
                + " full.")
        Optional<Size> quota) {

    public ReplicaConfig {
        if (id >= peers.size()) {
            throw new IllegalArgumentException("id " + id + " is not a place in peers, which has " + peers.size());
        }
        if (peers.size() % 2 == 0) {
            throw new IllegalArgumentException("peers must list an odd number of replicas, not " + peers.size());
        }
        if (electionTimeout.toMillis() < 50) {
            throw new IllegalArgumentException("election_timeout must be at least 50ms");
        }
    }
}
