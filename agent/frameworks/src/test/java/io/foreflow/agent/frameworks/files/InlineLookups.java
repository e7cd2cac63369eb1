package io.foreflow.agent.frameworks.files;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads on the test's own thread, so that every answer comes at once. */
public final class InlineLookups implements Lookups {
    public static Deployment over(Path disk) {
        return over(List.of(disk), Runnable::run);
    }

    public static Deployment over(List<Path> disks, Executor loop) {
        return new Deployment(disks, List.of(), loop, new Quota(), root -> new InlineLookups());
    }

    @Override
    public <T> void run(Supplier<T> read, Consumer<Optional<T>> then) {
        then.accept(Optional.of(read.get()));
    }
}
