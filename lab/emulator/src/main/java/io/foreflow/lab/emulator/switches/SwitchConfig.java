package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import io.foreflow.common.tls.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The file of {@code foreflow switch --config}. Link rates and the rule table's size come from the topology. */
public record SwitchConfig(
        @Setting("leaf or spine.") Tier tier,

        @Setting("A leaf's rack, or a spine's number.") int index,

        @Setting("The topology file.") Path topology,

        @Setting("Where hosts connect to a leaf, or leaves to a spine.")
        Address listen,

        @Setting(value = "For a leaf, each spine's address, in order.", byDefault = "[]")
        List<Address> spines,

        @Setting(value = "The controllers. With none, all traffic is hashed.", byDefault = "[]")
        List<Address> controllers,

        @Setting(value = "The age of the link counters when the controller gets them.", byDefault = "1s")
        Duration statsDelay,

        @Setting(value = "What one port may queue. Past it, packets are dropped.", byDefault = "32MB", min = 1)
        Size portBuffer,

        @Setting("The directory through which a lab sets link conditions and collects meter readings.")
        Optional<Path> lab,

        @Setting(
                "Where a flow scheduler, such as the Hedera baseline, reads flow counters and sets exact rules. On loopback.")
        Optional<Address> flowPort,

        @Setting("Certificates, needed beyond loopback.") Optional<TlsFiles> tls,

        @Setting("A directory for this node's history.") Optional<Path> history,

        @Setting("Where to serve metrics and status.") Optional<Address> status) {

    public enum Tier {
        LEAF,
        SPINE
    }

    public NodeId node() {
        return new NodeId(tier == Tier.LEAF ? NodeId.Role.LEAF : NodeId.Role.SPINE, index);
    }
}
