package io.foreflow.controller.raft;

import io.foreflow.common.net.ThisMachine;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import io.foreflow.controller.raft.disk.DiskStorage;
import io.foreflow.controller.raft.logic.Membership;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One controller's part in replication. */
public record ReplicaConfig(
        @Setting(
                key = "id",
                value = "This replica's number: its place in 'peers', from 0. Its certificate names controllerN."
                        + " By default, the place that has this machine's name or address.")
        Optional<Integer> number,

        @Setting(
                value = "Where this replica reaches each replica, in order of number. It listens on its own entry."
                        + " Three or five; one is for trials.",
                min = 1,
                max = 7)
        List<Address> peers,

        @Setting("Holds the log and the snapshot.") Path directory,

        @Setting(value = "A leader silent for this long is replaced.", byDefault = "200ms")
        Duration electionTimeout,

        @Setting("The most that the directory may hold, with whatever else is in it. Beyond that the disk counts as"
                + " full.")
        Optional<Size> quota) {

    public ReplicaConfig {
        if (number.orElse(0) >= peers.size()) {
            throw new IllegalArgumentException(
                    "id " + number.orElse(0) + " is not a place in peers, which has " + peers.size());
        }
        if (peers.size() % 2 == 0) {
            throw new IllegalArgumentException("peers must list an odd number of replicas, not " + peers.size());
        }
        if (electionTimeout.toMillis() < 50) {
            throw new IllegalArgumentException("election_timeout must be at least 50ms");
        }
    }

    public ReplicaConfig(int id, List<Address> peers, Path directory, Duration electionTimeout, Optional<Size> quota) {
        this(Optional.of(id), peers, directory, electionTimeout, quota);
    }

    /** The same, with its number. It may look names up. */
    public ReplicaConfig onThisMachine() {
        return new ReplicaConfig(
                number.orElseGet(() -> ThisMachine.findAmong(peers, "replica.id")),
                peers,
                directory,
                electionTimeout,
                quota);
    }

    /** Refuses, as a start would, a directory that belongs to other replicas. One may be running in it. */
    public void checkDirectory() {
        DiskStorage.peekAtBallot(directory)
                .ifPresent(ballot -> Membership.check(onThisMachine().id(), peers, ballot));
    }

    public int id() {
        return number.orElseThrow();
    }
}
