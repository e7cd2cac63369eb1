package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.TreeWatcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Reads the indexes in one of an executor's directories on the watcher's thread, for the catalog on the loop. */
final class IndexWatch implements TreeWatcher.Listener {
    private final Catalog catalog;
    private final Store store;
    private final Executor loop;

    IndexWatch(Catalog catalog, Store store, Executor loop) {
        this.catalog = catalog;
        this.store = store;
        this.loop = loop;
    }

    @Override
    public boolean wants(Path relative) {
        return relative.getNameCount() == 1 || (relative.getNameCount() == 2 && OutputId.ofIndex(relative) != null);
    }

    @Override
    public void appeared(Path file, boolean old) {
        IndexFile.read(file).ifPresent(index -> loop.execute(() -> catalog.found(store, index)));
    }

    @Override
    public void removed(Path file) {
        OutputId id = OutputId.ofIndex(file);
        if (id != null) {
            boolean deleted = Files.notExists(file);
            loop.execute(() -> catalog.remove(store, id, deleted));
        }
    }

    @Override
    public void rootRemoved(Path root) {
        loop.execute(() -> catalog.drop(store));
    }
}
