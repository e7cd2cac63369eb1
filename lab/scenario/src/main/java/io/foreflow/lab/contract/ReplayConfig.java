package io.foreflow.lab.contract;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The file that one host of a replay starts from. */
public record ReplayConfig(
        @Setting("This host's number.") int host,
        @Setting("The name that its logs call it by.") String name,
        @Setting("The scenario file.") Path scenario,
        @Setting("Where the driver listens.") Address driver,

        @Setting("Where this host's shuffle service listens.")
        Address server,

        @Setting("How many threads that service has.") int serverThreads,

        @Setting("Where this host reaches each host's shuffle service, in order.")
        List<Address> routes,

        @Setting("A directory for each disk.") List<Path> disks,
        @Setting("The directory of executors' logs.") Path logs,

        @Setting("Certificates, for a driver on another machine.")
        Optional<TlsFiles> tls,

        @Setting("A directory to record what tasks wrote and got.")
        Optional<Path> history) {}
