package io.foreflow.controller.core;

import static org.awaitility.Awaitility.await;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.controller.raft.Replica;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.lab.fixtures.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Opens the archives of what earlier releases have left on disk. */
public final class StoredDirectories {
    private StoredDirectories() {}

    public static void unzip(String name, Path directory) throws IOException {
        try (ZipInputStream zip =
                new ZipInputStream(StoredDirectories.class.getResourceAsStream("/stored/" + name + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
    }

    /** Runs a replica in each directory until one leads and all have applied its whole log. */
    public static List<Ledger> open(List<Path> directories) throws IOException {
        List<Controller> controllers = directories.stream()
                .map(each -> new Rig(Fixtures::planner, 1).controller)
                .toList();
        List<Replica> replicas = new ArrayList<>();
        try (Ports ports = new Ports()) {
            List<Address> peers = directories.stream()
                    .map(each -> Address.loopback(ports.next()))
                    .toList();
            for (int id = 0; id < peers.size(); id++) {
                ReplicaConfig config =
                        new ReplicaConfig(id, peers, directories.get(id), Duration.ofMillis(300), Optional.empty());
                replicas.add(Replica.start(config, Network.PLAIN, controllers.get(id), Throwable::printStackTrace));
            }
            await().atMost(Duration.ofMinutes(2)).until(() -> replicas.stream()
                    .map(Replica::status)
                    .allMatch(status -> status.caughtUp() && status.appliedIndex() == status.lastIndex()));
        } finally {
            replicas.forEach(Replica::close);
        }
        return controllers.stream().map(Controller::ledger).toList();
    }
}
