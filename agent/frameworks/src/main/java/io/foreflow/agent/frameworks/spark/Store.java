package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One executor's directories, and the outputs in them. The event loop owns it. */
final class Store {
    /** A {@code blockmgr-*} directory. */
    record Directory(Path path, int disk) {}

    final ExecutorId executor;
    final Map<OutputId, SparkOutput> outputs = new HashMap<>();
    final Set<OutputId> deleted = Collections.newSetFromMap(new Recent<>(1024));

    /** By position in the executor's own order. There are gaps while they are being searched for. */
    final Map<Integer, Directory> directories = new HashMap<>();

    final Maps maps;

    /** What goes on when the search for its directories ends. Empty unless there is one. */
    final List<Runnable> awaitingSearch = new ArrayList<>();

    /** Lookups read it from other threads. */
    volatile BlockDirectories layout;

    long nextSearchNanos;

    Store(ExecutorId executor, BlockDirectories layout, Maps maps, long nowNanos) {
        this.executor = executor;
        this.layout = layout;
        this.maps = maps;
        this.nextSearchNanos = nowNanos;
    }

    @Nullable
    Directory directoryOf(String fileName) {
        return directories.get(layout.directoryOf(fileName));
    }

    /** Whether nothing known of this store contradicts the executor's own list. */
    boolean agreesWith(List<Directory> listed) {
        return layout.directories() == listed.size()
                && directories.entrySet().stream()
                        .allMatch(entry -> entry.getValue().equals(listed.get(entry.getKey())));
    }
}
