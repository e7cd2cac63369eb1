package io.foreflow.lab.emulator.disk;

import io.foreflow.common.settings.SettingsFile;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "disks", hidden = true, description = "Run one lab host's emulated disks.")
public final class DisksCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The disks' settings.")
    private Path file;

    @Override
    public Integer call() throws InterruptedException {
        EmulatedDisks disks =
                EmulatedDisks.start(SettingsFile.read(file, DiskConfig.class).value());
        LoggerFactory.getLogger(DisksCommand.class).info("Serving on {}", disks.address());
        Runtime.getRuntime().addShutdownHook(new Thread(disks::close));
        Thread.currentThread().join();
        return 0;
    }
}
