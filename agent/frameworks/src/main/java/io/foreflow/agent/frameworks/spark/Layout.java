package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.LogTailer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Where a resource manager puts executors' logs and files. The defaults hold for YARN and for Spark's own workers. A method
 * that takes a path may read a disk, and so is not for the event loop.
 */
public interface Layout {
    Layout HOST = new Layout() {};

    default String logName() {
        return "stderr";
    }

    /** Whether the logs under one of a log directory's own entries are of no interest. */
    default boolean isForeign(Path entry) {
        return false;
    }

    /** Empty while that is not known. */
    default Optional<String> applicationOf(Path log) {
        return Optional.of(LogTailer.applicationOf(log));
    }

    /** Whose the pod is that has this directory for its hook. */
    default Optional<String> applicationOfHook(Path directory) {
        return Optional.empty();
    }

    /** Those of a log directory's own entries that hold this application's containers. */
    default List<Path> entriesOf(Path logs, String application) {
        return List.of(logs.resolve(application));
    }

    /** The parts of a disk that this application's files may be in. */
    default List<Path> placesOn(Path disk, String application) {
        return List.of(disk);
    }

    /** If so, a path in an executor's log means nothing to the agent, and only executors that have a hook are seen. */
    default boolean isOfPods() {
        return false;
    }
}
