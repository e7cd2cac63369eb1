package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.Part;
import java.nio.file.Path;

/** A map's {@code file.out} and its index, which are often on different disks. */
final class HadoopOutput extends IndexedOutput {
    private final Path directory;
    private final boolean old;

    HadoopOutput(Attempt map, Part.Index index, Part.Data data) {
        super(map.shuffle(), (long) map.task() << Integer.SIZE | map.number(), data.disk(), index.offsets());
        directory = data.directory();
        old = index.old();
    }

    @Override
    public boolean isFetchedByOwnHost() {
        return true;
    }

    /** Nothing tells, before its first request, whether a job has been pointed at the agent. */
    @Override
    public boolean isFetchedThroughAgent() {
        return false;
    }

    @Override
    public boolean isAskedAgainIfAbandoned() {
        return true;
    }

    @Override
    public boolean isKeptAliveByTrickle() {
        return true;
    }

    @Override
    public boolean isOlderThanWatch() {
        return old;
    }

    /** Each is a new JVM. */
    @Override
    public boolean hasSlowStartingReducers() {
        return true;
    }

    @Override
    public Path dataFile() {
        return directory.resolve(LocalDirs.nameOf(Part.Kind.DATA));
    }
}
