package io.foreflow.agent.frameworks.kubernetes;

import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.spark.Layout;
import io.foreflow.common.model.Names;
import io.foreflow.common.model.PodApplication;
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
 * @param logs each holds a directory for each pod, which is named {@code NAMESPACE_NAME_UID}
 */
public record Pods(Path root, List<Path> logs) implements Layout {
    private static final String EMPTY_DIRS = "volumes/kubernetes.io~empty-dir";
    private static final String HOOK_DIRECTORY = EMPTY_DIRS + "/foreflow";

    public Pods loggingTo(List<Path> directories) {
        return new Pods(root, directories);
    }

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
    public Optional<String> applicationOfHook(Path directory) {
        return applicationIn(root.resolve(root.relativize(directory).getName(0)));
    }

    @Override
    public List<Path> entriesOf(Path directory, String application) {
        return Directories.in(directory).stream()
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

    /** From a directory of logs. */
    private Path podOf(Path entry) {
        String name = String.valueOf(entry.getFileName());
        return root.resolve(name.substring(name.lastIndexOf('_') + 1));
    }

    private boolean runs(Path pod, String application) {
        return claimOf(pod).filter(application::startsWith).isPresent()
                && applicationIn(pod).equals(Optional.of(application));
    }

    /** With no logs, the namespace is unknown, and an id that seems to have one must not pass for that. */
    private Optional<String> applicationIn(Path pod) {
        return claimOf(pod).map(id -> {
            String namespace = namespaceOf(pod).orElse("");
            return namespace.isEmpty() && PodApplication.parse(id).isEmpty()
                    ? id
                    : new PodApplication(id, namespace).name();
        });
    }

    private Optional<String> namespaceOf(Path pod) {
        return logs.stream()
                .flatMap(directory -> Directories.in(directory).stream())
                .filter(entry -> podOf(entry).equals(pod))
                .map(entry -> String.valueOf(entry.getFileName()).split("_", 2)[0])
                .findAny();
    }

    /** The id that its hook has given. */
    private static Optional<String> claimOf(Path pod) {
        try {
            return Optional.of(Names.printable(
                    Files.readSymbolicLink(pod.resolve(HOOK_DIRECTORY).resolve("application"))
                            .toString()));
        } catch (IOException noHookYet) {
            return Optional.empty();
        }
    }
}
