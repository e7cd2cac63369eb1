package io.foreflow.lab.emulator.host;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.lab.emulator.disk.DiskConfig;
import io.foreflow.lab.emulator.forwarder.ForwarderConfig;
import java.nio.file.Path;
import java.util.Optional;

/** One emulated host's disks and network card. Sizes and rates are as they are to be emulated, and so after {@code scale}. */
public record HardwareConfig(
        @Setting(value = "This host's number in the topology.", max = 65535)
        int host,

        @Setting("The topology file.") Path topology,
        @Setting("Its disks.") DiskConfig disks,

        @Setting("Its way into the emulated fabric. Kernel routers need none.")
        Optional<ForwarderConfig> forwarder,

        @Setting("The directory through which a lab sets disk capacities and collects meter readings.")
        Optional<Path> lab,

        @Setting("Certificates, for a leaf on another machine.")
        Optional<TlsFiles> tls,

        @Setting("A directory to record idle disks and marked packets in.")
        Optional<Path> history,

        @Setting("Where to serve metrics and health.") Optional<Address> status) {}
