package io.foreflow.lab.replay;

import io.foreflow.lab.FileTrees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.apache.spark.network.shuffle.ExecutorDiskUtils;

/** Where one application's executor keeps its shuffle files, laid out as under a standalone worker. */
final class ExecutorFiles {
    static final int SUBDIRECTORIES = 64;
    static final int SHUFFLE_ID = 0;

    /** How many task ids each task may choose from. */
    private static final int TASK_IDS = 1000;

    private final String application;
    private final String executor;
    private final List<Path> directories;
    private final String[] localDirs;

    /** The names are the same after a restart, which is how a killed machine finds its files again. */
    ExecutorFiles(String application, int host, List<Path> disks) {
        this.application = application;
        this.executor = Integer.toString(host);
        this.directories = disks.stream()
                .map(disk -> disk.resolve("spark-" + uuid(disk))
                        .resolve("executor-" + uuid(disk + application))
                        .resolve("blockmgr-" + uuid(application + disk)))
                .toList();
        this.localDirs = directories.stream().map(Path::toString).toArray(String[]::new);
    }

    static String blockId(long mapTaskId, int partition) {
        return "shuffle_" + SHUFFLE_ID + "_" + mapTaskId + "_" + partition;
    }

    static long firstTaskId(int serial) {
        return (long) serial * TASK_IDS;
    }

    String application() {
        return application;
    }

    String executor() {
        return executor;
    }

    String[] localDirs() {
        return localDirs;
    }

    boolean exist() {
        return directories.stream().allMatch(Files::isDirectory);
    }

    void create() throws IOException {
        for (Path directory : directories) {
            Files.createDirectories(directory);
        }
    }

    void delete() throws IOException {
        for (Path directory : directories) {
            FileTrees.delete(directory.resolve("..").normalize());
        }
    }

    /** Spark picks a file's disk by hashing its name, so the task id is what pins an output to the scenario's disk. */
    long taskIdOnDisk(int serial, int disk) {
        return LongStream.range(firstTaskId(serial), firstTaskId(serial + 1))
                .filter(taskId -> data(taskId).startsWith(directories.get(disk)))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("Spark's hash never picks disk " + disk));
    }

    Path data(long taskId) {
        return file(taskId, ".data");
    }

    Path index(long taskId) {
        return file(taskId, ".index");
    }

    private Path file(long taskId, String suffix) {
        return Path.of(ExecutorDiskUtils.getFilePath(localDirs, SUBDIRECTORIES, blockId(taskId, 0) + suffix));
    }

    private static UUID uuid(Object name) {
        return UUID.nameUUIDFromBytes(name.toString().getBytes(StandardCharsets.UTF_8));
    }
}
