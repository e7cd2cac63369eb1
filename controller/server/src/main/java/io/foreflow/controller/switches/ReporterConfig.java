package io.foreflow.controller.switches;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The file of {@code foreflow reporter --config}: one switch, and how to read its counters. */
public record ReporterConfig(
        @Setting("Which switch: `leafN` for rack N's, or `spineN`.")
        String name,

        @Setting("The topology file.") Path topology,

        @Setting(value = "Its fabric ports: a leaf's in order of spine, and a spine's in order of rack.", min = 1)
        List<String> ports,

        @Setting("Reads the switch over the network. Without it, the reporter runs on the switch, which is Linux.")
        Optional<Snmp> snmp,

        @Setting("On Linux: the network namespace that has the ports, if it is not the reporter's own.")
        Optional<String> namespace,

        @Setting(value = "How often the counters are read.", byDefault = "250ms")
        Duration interval,

        @Setting(value = "Every controller, in order.", min = 1)
        List<Address> controllers,

        @Setting("The switch's certificate, needed beyond loopback.")
        Optional<TlsFiles> tls,

        @Setting("A directory for this node's history.") Optional<Path> history,

        @Setting("Where to serve metrics and status.") Optional<Address> status) {

    public ReporterConfig {
        if (interval.toMillis() < 10) {
            throw new IllegalArgumentException("interval must be at least 10ms");
        }
    }

    /** A switch's SNMP agent. Read access is enough. */
    public record Snmp(
            @Setting("The switch's management address and port, usually 161.")
            Address address,

            @Setting("A version 3 user, with SHA-256 and AES-128. Without one, version 2c is spoken.")
            Optional<String> user,

            @Setting("A file with the user's passphrase for both, or with the community.")
            Path secretFile) {}
}
