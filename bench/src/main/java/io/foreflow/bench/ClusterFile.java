package io.foreflow.bench;

import io.foreflow.core.net.TlsFiles;
import io.foreflow.core.settings.Address;
import io.foreflow.core.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Tells {@code bench storm} where the processes are. {@code foreflow bench layout} writes it. */
record ClusterFile(
        @Setting("The topology file.") Path topology,

        @Setting(value = "The controllers' status ports.", min = 1)
        List<Address> controllers,

        @Setting(value = "The load processes' status ports.", min = 1)
        List<Address> loads,

        @Setting("Without TLS, the file of the load processes' secret.")
        Optional<Path> adminToken,

        @Setting("An operator's certificate.") Optional<TlsFiles> tls) {}
