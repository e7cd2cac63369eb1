package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.files.Lookups;
import io.foreflow.agent.frameworks.files.OffsetCache;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The map outputs on this host, by executor. A path does not say whose it is, so an executor's directories come from
 * its log, from its registration with the shuffle service or, failing both, from a search for the files that reducers
 * ask for. The event loop owns it, and it reads files only through {@link Lookups}.
 */
final class Catalog implements SparkConversation.Blocks {
    /** A search visits every disk, so a failed one is not repeated at once. */
    private static final long SEARCH_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int AWAITING_SEARCH_MAX = 1024;
    private static final int STORES_MAX = 16_384;

    private final int disks;
    private final Discovery discovery;
    private final Lookups lookups;
    private final ShuffleNames shuffles;
    private final Function<String, Maps> mapsOf;
    private final Observer observer;
    private final OffsetCache cache = new OffsetCache();
    private final Map<ExecutorId, Store> stores = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<Store.Directory> claimed = new HashSet<>();
    private BiConsumer<Store, Path> watcher = (store, directory) -> {};

    /** {@code mapsOf} is given an application's name. */
    Catalog(
            int disks,
            Discovery discovery,
            Lookups lookups,
            ShuffleNames shuffles,
            Function<String, Maps> mapsOf,
            Observer observer) {
        this.disks = disks;
        this.discovery = discovery;
        this.lookups = lookups;
        this.shuffles = shuffles;
        this.mapsOf = mapsOf;
        this.observer = observer;
    }

    /** Gives the watcher every directory, now and as it is learned. */
    void watchWith(BiConsumer<Store, Path> newWatcher) {
        watcher = newWatcher;
        stores.values().forEach(store -> store.directories.values().forEach(at -> watcher.accept(store, at.path())));
    }

    /** An executor's own list of its directories, in order. An empty one means nothing. */
    void listed(ExecutorId executor, List<Store.Directory> directories) {
        if (directories.isEmpty()) {
            return;
        }
        Store store = stores.get(executor);
        if (store == null || !store.agreesWith(directories)) {
            store = replace(executor, directories.size());
        }
        for (int position = 0; position < directories.size(); position++) {
            claim(store, position, directories.get(position));
        }
    }

    @Override
    public void registered(ExecutorId executor, List<String> paths, int subdirectories) {
        lookups.run(() -> discovery.onDisks(paths), List.<Store.Directory>of(), directories -> {
            if (!directories.isEmpty()) {
                listed(executor, directories);
                storeOf(executor).layout = BlockDirectories.registered(directories.size(), subdirectories);
            }
        });
    }

    @Override
    public void resolve(Call.Open open, Consumer<List<Block>> then) {
        List<Block> known = blocksOf(open);
        if (!known.isEmpty()) {
            cache.whenAtHand(known, lookups, then);
            return;
        }
        // The request has overtaken the watcher, or nobody is watching.
        List<OutputId> ids =
                open.chunks().stream().map(Call.Chunk::output).distinct().toList();
        withDirectories(
                open.writer(),
                ids,
                () -> readIndexes(storeOf(open.writer()), ids, () -> cache.whenAtHand(blocksOf(open), lookups, then)));
    }

    /** The watcher has read an index. */
    void found(Store store, IndexFile index) {
        if (stores.get(store.executor) == store) {
            withDirectories(store.executor, List.of(index.id()), () -> add(store, index));
        }
    }

    @Override
    public boolean wasDeleted(MapOutput output) {
        return ((SparkOutput) output).deleted;
    }

    @Override
    public boolean namesDeleted(Call.Open open) {
        Store store = storeOf(open.writer());
        return open.chunks().stream()
                .map(Call.Chunk::output)
                .anyMatch(id -> store.deleted.contains(id) && !store.outputs.containsKey(id));
    }

    /** Unless it is certainly {@code deleted}, the output may only have been lost sight of. */
    void remove(Store store, OutputId id, boolean deleted) {
        SparkOutput output = store.outputs.remove(id);
        if (output != null) {
            output.deleted = deleted;
            if (deleted) {
                store.deleted.add(id);
            }
            observer.outputRemoved(output, System.nanoTime());
            output.forget();
        }
    }

    void drop(Store store) {
        if (stores.remove(store.executor, store)) {
            store.directories.values().forEach(claimed::remove);
            List.copyOf(store.outputs.keySet()).forEach(id -> remove(store, id, false));
        }
    }

    int countOutputs() {
        return stores.values().stream().mapToInt(store -> store.outputs.size()).sum();
    }

    /** All of the call's blocks, or none. */
    private List<Block> blocksOf(Call.Open open) {
        Store store = storeOf(open.writer());
        List<Block> blocks = new ArrayList<>(open.chunks().size());
        for (Call.Chunk chunk : open.chunks()) {
            MapOutput output = store.outputs.get(chunk.output());
            if (output == null || chunk.endPartition() > output.partitions()) {
                return List.of();
            }
            blocks.add(new Block(output, chunk.firstPartition(), chunk.endPartition()));
        }
        return blocks;
    }

    /** Goes on once these outputs' directories are known or have been searched for. An executor has one search at a time. */
    private void withDirectories(ExecutorId executor, List<OutputId> ids, Runnable then) {
        Store store = storeOf(executor);
        List<String> unplaced = ids.stream()
                .flatMap(id -> Stream.of(id.indexName(), id.dataName()))
                .filter(name -> store.directoryOf(name) == null)
                .toList();
        if (unplaced.isEmpty()
                || System.nanoTime() - store.nextSearchNanos < 0
                || store.awaitingSearch.size() == AWAITING_SEARCH_MAX) {
            then.run();
        } else if (!store.awaitingSearch.isEmpty()) {
            store.awaitingSearch.add(() -> withDirectories(executor, ids, then));
        } else {
            store.awaitingSearch.add(then);
            BlockDirectories layout = store.layout;
            lookups.run(
                    () -> discovery.search(executor, layout, unplaced),
                    Discovery.Leads.NONE,
                    leads -> searched(store, leads));
        }
    }

    private void searched(Store store, Discovery.Leads leads) {
        listed(store.executor, leads.logged());
        boolean settled = !leads.equals(Discovery.Leads.NONE);
        for (Map.Entry<Integer, List<Store.Directory>> lead : leads.holders().entrySet()) {
            List<Store.Directory> holders = lead.getValue().stream()
                    .filter(holder -> !claimed.contains(holder))
                    .toList();
            if (holders.size() == 1 && stores.get(store.executor) == store) {
                claim(store, lead.getKey(), holders.get(0));
            } else {
                settled = false;
            }
        }
        if (!settled) {
            store.nextSearchNanos = System.nanoTime() + SEARCH_PAUSE_NANOS;
        }
        List<Runnable> waiting = List.copyOf(store.awaitingSearch);
        store.awaitingSearch.clear();
        waiting.forEach(Runnable::run);
    }

    private void readIndexes(Store store, List<OutputId> ids, Runnable then) {
        BlockDirectories layout = store.layout;
        Map<String, Path> directoryByName = new LinkedHashMap<>();
        for (OutputId id : ids) {
            Store.Directory directory = store.directoryOf(id.indexName());
            if (directory != null && !store.outputs.containsKey(id)) {
                directoryByName.put(id.indexName(), directory.path());
            }
        }
        lookups.run(
                () -> directoryByName.entrySet().stream()
                        .flatMap(wanted ->
                                Discovery.find(wanted.getValue(), layout, wanted.getKey())
                                        .flatMap(IndexFile::read)
                                        .stream())
                        .toList(),
                List.<IndexFile>of(),
                indexes -> {
                    indexes.forEach(index -> add(store, index));
                    then.run();
                });
    }

    /** The index is renamed into place before the data, whose disk is therefore worked out and not looked up. */
    private void add(Store store, IndexFile index) {
        OutputId id = index.id();
        Store.Directory indexDirectory = store.directoryOf(id.indexName());
        Store.Directory dataDirectory = store.directoryOf(id.dataName());
        if (stores.get(store.executor) != store
                || store.outputs.containsKey(id)
                || indexDirectory == null
                || dataDirectory == null) {
            return;
        }
        store.layout = store.layout.fitting(index.path());
        Shuffle shuffle = shuffles.of(store.executor.application(), id.shuffle());
        SparkOutput output = new SparkOutput(shuffle, index, store, indexDirectory, dataDirectory, cache);
        store.outputs.put(id, output);
        observer.outputWritten(output, System.nanoTime());
    }

    private Store storeOf(ExecutorId executor) {
        Store store = stores.get(executor);
        return store == null ? replace(executor, disks) : store;
    }

    private Store replace(ExecutorId executor, int directories) {
        Store old = stores.get(executor);
        if (old != null) {
            drop(old);
        } else if (stores.size() == STORES_MAX) {
            drop(stores.values().iterator().next());
        }
        Store store = new Store(
                executor,
                BlockDirectories.assumed(directories),
                mapsOf.apply(executor.application()),
                System.nanoTime());
        stores.put(executor, store);
        return store;
    }

    private void claim(Store store, int position, Store.Directory directory) {
        if (store.directories.putIfAbsent(position, directory) == null) {
            claimed.add(directory);
            watcher.accept(store, directory.path());
        }
    }
}
