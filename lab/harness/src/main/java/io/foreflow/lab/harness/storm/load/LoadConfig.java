package io.foreflow.lab.harness.storm.load;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The file that {@code foreflow bench load} starts from. {@code foreflow bench layout} writes it. */
public record LoadConfig(
        @Setting("The topology file.") Path topology,

        @Setting("Where the controllers take agents and switches.")
        List<Address> controllers,

        @Setting("The racks whose agents and leaves this process plays.")
        List<Integer> racks,

        @Setting("The spines that it plays.") List<Integer> spines,

        @Setting(value = "The most event loops. It never takes more than there are cores.", min = 1)
        int threads,

        @Setting(value = "Whether each rack's agents go through a relay in this process.", byDefault = "true")
        boolean relays,

        @Setting("Where it takes the driver's requests.") Address status,

        @Setting("Without TLS, the file of the secret that the driver must show.")
        Optional<Path> adminToken,

        @Setting("Its own certificate. Those of the nodes that it plays lie beside it.")
        Optional<TlsFiles> tls) {

    /** The same nodes, speaking to one controller on this machine. */
    LoadConfig against(Address controller) {
        return new LoadConfig(topology, List.of(controller), racks, spines, threads, relays, status, adminToken, tls);
    }
}
