package io.foreflow.lab.emulator.disk;

import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.scenario.DiskModel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** One host's emulated disks. Sizes and rates are as they are to be emulated, and so after {@code scale}. */
public record DiskConfig(
        @Setting("The host's number in the topology.") int host,

        @Setting("Where fetches arrive, on loopback.") Address listen,

        @Setting("The framework's own shuffle server, on loopback.")
        Address server,

        @Setting(value = "Further shuffle servers that read the same disks.", byDefault = "[]")
        List<Service> others,

        @Setting("The framework, and the directory that stands for each disk.")
        FrameworkSettings framework,

        @Setting(value = "How each disk slows as streams rise.", byDefault = "{}")
        DiskModel model,

        @Setting("Where the host's agent asks to read ahead, on loopback.")
        Optional<Address> cache,

        @Setting(value = "The most that may be read ahead and not yet served.", byDefault = "1GB")
        Size cacheMemory,

        @Setting(value = "The send buffer of each fetch's connection.", byDefault = "1MB", min = 1, max = 1 << 30)
        Size socketBuffer,

        @Setting("The directory through which a lab sets disk capacities and collects meter readings.")
        Optional<Path> lab,

        @Setting("A directory to record when disks stood idle.")
        Optional<Path> history) {
    public record Service(
            @Setting("Where its fetches arrive, on loopback.")
            Address listen,

            @Setting("Where it really listens, on loopback.")
            Address server) {}
}
