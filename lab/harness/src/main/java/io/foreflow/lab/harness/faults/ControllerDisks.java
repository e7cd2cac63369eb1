package io.foreflow.lab.harness.faults;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.raft.disk.DiskStorage;
import io.foreflow.lab.FileTrees;
import io.foreflow.lab.harness.cluster.Blueprint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Damages controllers' storage. Apart from a backup or a full disk, the controller must be dead meanwhile. */
final class ControllerDisks {
    private static final int TORN_BYTES = 7;

    private final Blueprint.Files files;

    ControllerDisks(Blueprint.Files files) {
        this.files = files;
    }

    /** Copies the disks as a backup would, while they are in use. A later {@link #rewind} names the backup. */
    void backUp(List<NodeId> controllers, String backup) {
        controllers.forEach(node -> io(() -> FileTrees.copy(dataOf(node), backupOf(node, backup))));
    }

    void wipe(NodeId node) {
        io(() -> FileTrees.delete(dataOf(node)));
    }

    void rewind(NodeId node, String backup) {
        wipe(node);
        io(() -> FileTrees.copy(backupOf(node, backup), dataOf(node)));
        free(node);
    }

    /** Cuts the log's last record short. Its file was filled in advance, so the length stays and zeros follow. */
    void tear(NodeId node) {
        try (DiskStorage storage = new DiskStorage(dataOf(node), Optional.empty())) {
            storage.recover();
            DiskStorage.LogEnd end = storage.logEnd();
            if (end.offset() > TORN_BYTES) {
                io(() -> {
                    try (RandomAccessFile log = new RandomAccessFile(end.file().toFile(), "rw")) {
                        log.seek((long) end.offset() - TORN_BYTES);
                        log.write(new byte[TORN_BYTES]);
                    }
                });
            }
        }
    }

    /** A sparse file uses up the controller's quota, and none of this machine's disk. */
    void fill(NodeId node) {
        io(() -> {
            Files.createDirectories(dataOf(node));
            try (RandomAccessFile ballast = new RandomAccessFile(ballastOf(node).toFile(), "rw")) {
                ballast.setLength(Blueprint.CONTROLLER_DISK.bytes());
            }
        });
    }

    void free(NodeId node) {
        io(() -> Files.deleteIfExists(ballastOf(node)));
    }

    private Path dataOf(NodeId node) {
        return files.dataOf(node.index());
    }

    private Path ballastOf(NodeId node) {
        return dataOf(node).resolve("ballast");
    }

    private Path backupOf(NodeId node, String backup) {
        return files.controllers().resolve(node + "-" + backup);
    }

    private interface FileWork {
        void run() throws IOException;
    }

    private static void io(FileWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
