package io.foreflow.agent.frameworks.kubernetes;

import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.spark.Layout;
import io.foreflow.common.model.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * This node's pods, as its kubelet lays them out. The API server is not asked, since a pod's description there holds Spark's
 * secret. A pod takes part by having an {@code emptyDir} named {@code foreflow}, in which its hook says whose it is.
 *
 * @param root holds a directory for each pod, under its UID
 */
public record Pods(Path root) implements Layout {
    private static final String EMPTY_DIRS = "volumes/kubernetes.io~empty-dir";
    private static final String HOOK_DIRECTORY = EMPTY_DIRS + "/foreflow";

    /** Where each pod's hook would be. It reads a disk. */
    public List<Path> hookDirectories() {
        return Directories.in(root).stream()
                .map(pod -> pod.resolve(HOOK_DIRECTORY))
                .toList();
    }

    /** The number counts a container's restarts, and Spark replaces a pod instead. */
    @Override
    public String logName() {
        return "0.log";
    }

    /** The kubelet makes a pod's volumes before its directory of logs. */
    @Override
    public boolean isForeign(Path entry) {
        return !Files.isDirectory(podOf(entry).resolve(HOOK_DIRECTORY));
    }

    @Override
    public Optional<String> applicationOf(Path log) {
        return applicationIn(podOf(log.resolve("../..").normalize()));
    }

    @Override
    public List<Path> entriesOf(Path logs, String application) {
        return Directories.in(logs).stream()
                .filter(entry -> runs(podOf(entry), application))
                .toList();
    }

    /** A pod's other volumes are other devices, and are found among the disks by their paths on the node. */
    @Override
    public List<Path> placesOn(Path disk, String application) {
        return disk.equals(root)
                ? Directories.in(root).stream()
                        .filter(pod -> runs(pod, application))
                        .map(pod -> pod.resolve(EMPTY_DIRS))
                        .toList()
                : List.of(disk);
    }

    @Override
    public boolean isOfPods() {
        return true;
    }

    /** From a directory of logs, which is named {@code NAMESPACE_NAME_UID}. */
    private Path podOf(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return root.resolve(name.substring(name.lastIndexOf('_') + 1));
    }

    private static boolean runs(Path pod, String application) {
        return applicationIn(pod).filter(application::equals).isPresent();
    }

    private static Optional<String> applicationIn(Path pod) {
        try {
            Path link = pod.resolve(HOOK_DIRECTORY).resolve("application");
            return Optional.of(Names.printable(Files.readSymbolicLink(link).toString()));
        } catch (IOException noHookYet) {
            return Optional.empty();
        }
    }
}
