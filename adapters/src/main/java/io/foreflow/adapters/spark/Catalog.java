package io.foreflow.adapters.spark;

import io.foreflow.adapters.FrameworkSettings;
import io.foreflow.adapters.files.Disks;
import io.foreflow.adapters.files.OffsetCache;
import io.foreflow.core.model.MapOutput;
import io.foreflow.core.model.Shuffle;
import io.foreflow.core.plan.Observer;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The map outputs on this host, by executor. A path does not say whose it is, so an executor's directories come from
 * its log, from its registration with the shuffle service or, failing both, from a search for the files that reducers
 * ask for. The event loop owns it.
 */
final class Catalog implements SparkConversation.Blocks {
    private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

    /** Searches run on the event loop, so a failed one is not repeated at once. */
    private static final long SEARCH_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int STORES_MAX = 16_384;

    private final Disks disks;
    private final Discovery discovery;
    private final ShuffleNames shuffles;
    private final Observer observer;
    private final OffsetCache cache = new OffsetCache();
    private final Map<ExecutorId, Store> stores = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<Store.Directory> claimed = new HashSet<>();
    private BiConsumer<Store, Path> watcher = (store, directory) -> {};

    Catalog(FrameworkSettings settings, ShuffleNames shuffles, Observer observer) {
        this.disks = new Disks(settings.disks());
        this.discovery = new Discovery(settings.logs(), disks);
        this.shuffles = shuffles;
        this.observer = observer;
    }

    /** Gives the watcher every directory, now and as it is learned. */
    void watchWith(BiConsumer<Store, Path> newWatcher) {
        watcher = newWatcher;
        stores.values().forEach(store -> store.directories.values().forEach(at -> watcher.accept(store, at.path())));
    }

    /** A log does not give the number of subdirectories, and must not override a registration that did. */
    void logged(ExecutorId executor, List<String> paths) {
        Store known = stores.get(executor);
        registered(executor, paths, known == null ? Layout.DEFAULT_SUBDIRECTORIES : known.layout.subdirectories());
    }

    @Override
    public void registered(ExecutorId executor, List<String> paths, int subdirectories) {
        List<Store.Directory> listed = new ArrayList<>();
        for (String text : paths) {
            Path path;
            try {
                path = Path.of(text);
            } catch (InvalidPathException e) {
                return;
            }
            OptionalInt disk = disks.holding(path);
            if (disk.isEmpty()) {
                if (Files.exists(path)) {
                    LOG.warn("{} is on none of framework.disks, so its executor's fetches pass unmanaged", path);
                }
                return;
            }
            listed.add(new Store.Directory(path, disk.getAsInt()));
        }
        Layout layout = new Layout(listed.size(), subdirectories);
        Store store = stores.get(executor);
        if (store == null || !store.agreesWith(listed)) {
            store = replace(executor, layout);
        }
        store.layout = layout;
        for (int position = 0; position < listed.size(); position++) {
            claim(store, position, listed.get(position));
        }
    }

    @Override
    public @Nullable MapOutput find(ExecutorId executor, OutputId id) {
        Store store = stores.get(executor);
        if (store == null) {
            discovery.readLogs(executor.application(), log -> new ExecutorLog(log, this::logged, line -> {}));
            store = stores.get(executor);
        }
        if (store == null) {
            store = replace(executor, new Layout(disks.roots().size(), Layout.DEFAULT_SUBDIRECTORIES));
        }
        MapOutput known = store.outputs.get(id);
        if (known != null) {
            return known;
        }
        Store.Directory directory = directoryOf(store, id.indexName());
        long[] offsets =
                directory == null ? null : IndexFile.read(store.layout.resolve(directory.path(), id.indexName()));
        if (offsets != null) {
            add(store, id, offsets);
        }
        return store.outputs.get(id);
    }

    /** The index is renamed into place before the data, whose disk is therefore worked out and not looked up. */
    void add(Store store, OutputId id, long[] offsets) {
        if (stores.get(store.executor) != store || store.outputs.containsKey(id)) {
            return;
        }
        Store.Directory index = directoryOf(store, id.indexName());
        Store.Directory data = directoryOf(store, id.dataName());
        if (index != null && data != null) {
            Shuffle shuffle = shuffles.of(store.executor.application(), id.shuffle());
            SparkOutput output = new SparkOutput(shuffle, id, store.layout, index, data, offsets, cache);
            store.outputs.put(id, output);
            observer.outputWritten(output, System.nanoTime());
        }
    }

    void remove(Store store, OutputId id) {
        MapOutput output = store.outputs.remove(id);
        if (output != null) {
            observer.outputRemoved(output, System.nanoTime());
        }
    }

    void drop(Store store) {
        if (stores.remove(store.executor, store)) {
            store.directories.values().forEach(claimed::remove);
            List.copyOf(store.outputs.keySet()).forEach(id -> remove(store, id));
        }
    }

    int countOutputs() {
        return stores.values().stream().mapToInt(store -> store.outputs.size()).sum();
    }

    private Store replace(ExecutorId executor, Layout layout) {
        Store old = stores.get(executor);
        if (old != null) {
            drop(old);
        } else if (stores.size() == STORES_MAX) {
            drop(stores.values().iterator().next());
        }
        Store store = new Store(executor, layout, System.nanoTime());
        stores.put(executor, store);
        return store;
    }

    private void claim(Store store, int position, Store.Directory directory) {
        if (store.directories.putIfAbsent(position, directory) == null) {
            claimed.add(directory);
            watcher.accept(store, directory.path());
        }
    }

    private Store.@Nullable Directory directoryOf(Store store, String fileName) {
        int position = store.layout.directoryOf(fileName);
        if (!store.directories.containsKey(position) && System.nanoTime() - store.nextSearchNanos >= 0) {
            List<Store.Directory> holders = discovery.holders(fileName, store.layout).stream()
                    .filter(holder -> !claimed.contains(holder))
                    .toList();
            if (holders.size() == 1) {
                claim(store, position, holders.get(0));
            } else {
                store.nextSearchNanos = System.nanoTime() + SEARCH_PAUSE_NANOS;
            }
        }
        return store.directories.get(position);
    }
}
