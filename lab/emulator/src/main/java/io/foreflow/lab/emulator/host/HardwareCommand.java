package io.foreflow.lab.emulator.host;

import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusServer;
import io.foreflow.lab.emulator.disk.EmulatedDisks;
import io.foreflow.lab.emulator.forwarder.Forwarder;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foreflow hardware}. */
@Command(name = "hardware", hidden = true, description = "Run one lab host's emulated disks and its forwarder.")
public final class HardwareCommand implements Callable<Integer> {
    private record Status(int host, long incarnation, long moves) {}

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The hardware's settings.")
    private Path file;

    @Override
    public Integer call() throws InterruptedException {
        HardwareConfig config = SettingsFile.read(file, HardwareConfig.class).value();
        Topology topology = SettingsFile.read(config.topology(), Topology.class).value();
        Network network = Network.of(config.tls());
        int host = config.host();
        Optional<Forwarder> forwarder = config.forwarder()
                .map(own -> new Forwarder(
                        own, topology, host, network, HistoryFiles.open(config.history(), "forwarder" + host)));
        EmulatedDisks disks = new EmulatedDisks(
                config.disks(),
                host,
                config.lab(),
                HistoryFiles.open(config.history(), "disks" + host),
                (client, sizeBytes) -> forwarder.ifPresent(present -> present.blockBegan(client, sizeBytes)));
        Runtime.getRuntime().addShutdownHook(new Thread(disks::close));

        StatusServer status = new StatusServer();
        forwarder.ifPresent(present -> present.counts().bindTo(status.metrics()));
        status.healthUnless(
                        Runnable::run,
                        () -> forwarder.map(Forwarder::isLinked).orElse(true)
                                ? ""
                                : "the host is not linked to its leaf")
                .json(
                        "/api/status",
                        Runnable::run,
                        () -> new Status(
                                host,
                                ProcessHandle.current().pid(),
                                forwarder.map(Forwarder::moves).orElse(0L)));
        status.listen(config.status(), network, Optional.empty());
        Thread.currentThread().join();
        return 0;
    }
}
