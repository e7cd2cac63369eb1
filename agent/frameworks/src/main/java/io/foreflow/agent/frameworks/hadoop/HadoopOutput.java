package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.Part;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** A map's {@code file.out} and its index, which are often on different disks. */
final class HadoopOutput extends IndexedOutput {
    private final Traits traits;
    private final Path directory;
    private final Part.Data indexPlace;

    private final BooleanSupplier hooked;

    HadoopOutput(OutputName map, Part.Index index, Part.Data data, BooleanSupplier hooked) {
        super(map.shuffle(index.offsets().partitions()), map.attempt(), data.disk(), index);
        traits = map.traits();
        directory = data.directory();
        indexPlace = index.place();

        this.hooked = hooked;
    }

    @Override
    public boolean isFetchedByOwnHost() {
        return traits.fetchesFromOwnHost();
    }

    @Override
    public boolean mayBeBroadcast() {
        return traits.broadcasts() && partitions() == 1;
    }

    @Override
    public boolean isFetchedThroughAgent() {
        return hooked.getAsBoolean();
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
    public boolean hasSlowStartingReducers() {
        return traits.startsJvmForEachTask();
    }

    /** The server reads a request's indexes before the hook can hold anything, on a thread that other connections share. */
    @Override
    public Optional<IndexPath> indexPath() {
        Path file = indexPlace.directory().resolve(LocalDirs.nameOf(Part.Kind.INDEX));
        return Optional.of(new IndexPath(indexPlace.disk(), file, SpillIndex.sizeBytes(partitions())));
    }

    @Override
    public Path dataFile() {
        return directory.resolve(LocalDirs.nameOf(Part.Kind.DATA));
    }
}
