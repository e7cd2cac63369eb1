package io.foreflow.lab.emulator.disk;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.scenario.DiskModel;
import java.nio.file.Path;
import java.util.List;

/** One host's emulated disks. */
public record DiskConfig(
        @Setting("The directory that stands for each disk.") List<Path> directories,

        @Setting(value = "How each disk slows as streams rise.", byDefault = "{}")
        DiskModel model,

        @Setting("Where the host's shuffle servers ask for the bytes of blocks, on loopback.")
        Address reads,

        @Setting("Where the host's agent asks to read ahead, on loopback.")
        Address cache,

        @Setting(value = "The most that may be read ahead and not yet served.", byDefault = "1GB")
        Size cacheMemory) {}
