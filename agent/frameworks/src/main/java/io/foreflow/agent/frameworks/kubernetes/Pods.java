package io.foreflow.agent.frameworks.kubernetes;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.foreflow.agent.frameworks.files.Directories;
import io.foreflow.agent.frameworks.spark.Layout;
import io.foreflow.common.model.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * This node's pods, as its kubelet lays them out. The API server is not asked, since a pod's description there holds Spark's
 * secret. A pod takes part by having an {@code emptyDir} named {@code foreflow}, in which its hook says whose it is.
 *
 * @param root holds a directory for each pod, under its UID
 * @param logs each holds a directory for each pod, which is named {@code NAMESPACE_NAME_UID}
 * @param namespaces those that may have an id to themselves, or none for all
 */
public record Pods(Path root, List<Path> logs, List<String> namespaces) implements Layout {
    private static final String EMPTY_DIRS = "volumes/kubernetes.io~empty-dir";
    private static final String HOOK_DIRECTORY = EMPTY_DIRS + "/foreflow";

    /** What a pod's hook has said, and when by the kernel's word. */
    private record Claim(Path pod, String id, FileTime made) {}

    public Pods loggingTo(List<Path> directories) {
        return new Pods(root, directories, namespaces);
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
        return claimOf(pod)
                .filter(claim -> application.startsWith(claim.id))
                .filter(claim -> application.equals(nameOf(claim)) || application.equals(qualified(claim)))
                .isPresent();
    }

    private Optional<String> applicationIn(Path pod) {
        return claimOf(pod).map(this::nameOf);
    }

    /**
     * A pod can claim any id, but cannot choose its namespace. An id belongs to the first of {@link #namespaces} to claim it, and a
     * pod of any other is kept apart under a name of its own.
     */
    private String nameOf(Claim claim) {
        if (isOutsider(claim)) {
            return qualified(claim);
        }
        Claim first = Directories.in(root).stream()
                .flatMap(pod -> claimOf(pod).stream())
                .filter(other -> other.id.equals(claim.id) && !isOutsider(other))
                .min(Comparator.comparing(Claim::made))
                .orElse(claim);
        long claimants = Stream.of(claim, first)
                .flatMap(each -> namespaceOf(each).stream())
                .distinct()
                .count();
        return claimants > 1 || claim.id.contains("@") ? qualified(claim) : claim.id;
    }

    private boolean isOutsider(Claim claim) {
        return !namespaces.isEmpty()
                && namespaceOf(claim).filter(its -> !namespaces.contains(its)).isPresent();
    }

    private String qualified(Claim claim) {
        return Names.printable(claim.id + "@" + namespaceOf(claim).orElse(""));
    }

    private Optional<String> namespaceOf(Claim claim) {
        return logs.stream()
                .flatMap(directory -> Directories.in(directory).stream())
                .filter(entry -> podOf(entry).equals(claim.pod))
                .map(entry -> String.valueOf(entry.getFileName()).split("_", 2)[0])
                .findAny();
    }

    private static Optional<Claim> claimOf(Path pod) {
        try {
            Path link = pod.resolve(HOOK_DIRECTORY).resolve("application");
            String id = Names.printable(Files.readSymbolicLink(link).toString());
            return Optional.of(new Claim(pod, id, (FileTime) Files.getAttribute(link, "unix:ctime", NOFOLLOW_LINKS)));
        } catch (IOException noHookYet) {
            return Optional.empty();
        }
    }
}
