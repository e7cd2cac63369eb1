package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.Limit;
import io.foreflow.agent.frameworks.files.Part;
import io.foreflow.agent.frameworks.files.Volume;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Names;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The map outputs on this host, by executor. A path does not say whose it is, so an executor's directories come from
 * its log, from its registration with the shuffle service or, failing both, from a search for the files that reducers
 * ask for. The event loop owns it, and it reads no file there.
 */
final class Catalog {
    private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

    private static final int AWAITING_SEARCH_MAX = 1024;
    private static final int STORES_MAX = 16_384;
    private static final int DIRECTORIES_MAX = 16_384;
    private static final int OLDEST_STORES_MAX = 256;
    private static final int BARE_STORES_MAX = 1024;

    private record Holder(Path directory, Volume disk) {}

    /** A call whose files are being looked for. It is answered as soon as they are known, whatever other disks do. */
    private final class Pending {
        final Call.Open open;
        final Consumer<List<Block>> then;
        boolean answered;

        Pending(Call.Open open, Consumer<List<Block>> then) {
            this.open = open;
            this.then = then;
        }

        void answerIfKnown() {
            List<Block> blocks = answered ? List.of() : blocksOf(open);
            if (!blocks.isEmpty()) {
                answered = true;
                then.accept(blocks);
            }
        }

        void answer() {
            answerIfKnown();
            if (!answered) {
                answered = true;
                then.accept(List.of());
            }
        }

        List<ShuffleFile> missingFrom(Store store) {
            return open.chunks().stream()
                    .map(Call.Chunk::output)
                    .distinct()
                    .flatMap(id -> Stream.of(Part.Kind.values()).map(kind -> new ShuffleFile(id, kind)))
                    .filter(file -> !store.outputs.has(file.output(), file.kind()))
                    .toList();
        }
    }

    private final Deployment deployment;
    final Layout layout;
    private final Function<ExecutorId, Store> newStore;
    private final Map<ExecutorId, Store> stores = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Path, ExecutorId> executorsByDirectory = new Recent<>(DIRECTORIES_MAX);

    // So that no call walks all stores. Those that have no directory, by their last use, and those that have no list.
    private final ReferenceLinkedOpenHashSet<Store> bare = new ReferenceLinkedOpenHashSet<>();
    private final Set<Store> unlisted = new ReferenceLinkedOpenHashSet<>();

    private boolean watching;

    Catalog(Deployment deployment, Layout layout, Function<ExecutorId, Store> newStore) {
        this.deployment = deployment;
        this.layout = layout;
        this.newStore = newStore;
    }

    /** Watches every directory, now and as it is learned. */
    void watch() {
        watching = true;
        stores.values().forEach(store -> store.watch(this::drop));
    }

    /** A pod's log has paths that only the pod knows. Each ends in a random name, by which it is looked for on the disks. */
    void logged(Listing listing, Runnable then) {
        List<Volume> disks = layout.isOfPods() ? deployment.disks() : List.of();
        Map<Volume, List<Path>> found = new HashMap<>();
        Deployment.lookUp(
                disks,
                disk -> Discovery.blockManagers(
                        layout, disk.root(), listing.executor().application()),
                found::put,
                () -> {
                    // If a disk was too slow, the first request for a file has the log read again.
                    if (found.size() == disks.size()) {
                        List<Path> named =
                                found.values().stream().flatMap(List::stream).toList();
                        Listing placed = layout.isOfPods() ? listing.movedTo(named) : listing;
                        if (!namesAnothers(placed)) {
                            listed(placed);
                        }
                    }
                    then.run();
                });
    }

    /** A directory's name is random, so whoever was heard to list it as it was made has made it. */
    private boolean namesAnothers(Listing listing) {
        return listing.directories().stream()
                .flatMap(directory -> executorAt(directory).stream())
                .filter(holder ->
                        !holder.application().equals(listing.executor().application()))
                .flatMap(holder -> Stream.ofNullable(stores.get(holder)))
                .anyMatch(other ->
                        other.listing != null && other.listing.oldContainer().isEmpty());
    }

    void listed(Listing listing) {
        Store known = storeOf(listing.executor());
        if (known.listing != null && !listing.supersedes(known.listing)) {
            return;
        }
        boolean agrees = known.listing == null
                ? listing.directories().containsAll(known.directories.keySet())
                : listing.directories().equals(known.listing.directories());
        if (!agrees) {
            drop(known);
        }
        unlisted.stream()
                .filter(other ->
                        other != known && listing.directories().stream().anyMatch(other.directories::containsKey))
                .toList()
                .forEach(this::drop);
        Store store = storeOf(listing.executor());
        boolean isNews = !listing.equals(store.listing);
        if (!store.keep(listing)) {
            // Nothing else ends a list whose directories are on none of the disks.
            unlisted.add(store);
            List.copyOf(bare).forEach(this::drop);
            return;
        }
        unlisted.remove(store);
        for (Path directory : listing.directories()) {
            deployment.locate(directory, disk -> claim(store, new Holder(directory, disk)), () -> {
                if (isNews) {
                    LOG.warn(
                            "{} is on none of framework.disks, so fetches from it pass unmanaged",
                            Names.printable(directory.toString()));
                }
            });
        }
    }

    void registered(ExecutorId executor, List<String> paths, int subdirectories) {
        Listing.of(executor, paths, subdirectories, Optional.empty()).ifPresent(this::listed);
    }

    void resolve(Call.Open open, Consumer<List<Block>> then) {
        Pending call = new Pending(open, then);
        call.answerIfKnown();
        if (call.answered
                || !open.chunks().stream().map(Call.Chunk::output).allMatch(storeOf(open.writer()).outputs::admits)) {
            call.answer();
            return;
        }
        // The request has overtaken the watcher, or nobody is watching these directories.
        readFiles(call, () -> search(call, () -> readFiles(call, call::answer)));
    }

    /** The executor that is known to have this {@code blockmgr-*} directory. */
    Optional<ExecutorId> executorAt(Path directory) {
        return Optional.ofNullable(executorsByDirectory.get(directory));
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

    /** Looks in the directories that are known, and goes on unless that answers the call. */
    private void readFiles(Pending call, Runnable otherwise) {
        Store store = storeOf(call.open.writer());
        Listing listing = store.listing;
        BlockPaths paths = listing == null
                ? new BlockPaths(deployment.disks().size(), BlockPaths.DEFAULT_SUBDIRECTORIES)
                : listing.paths();
        Map<Volume, List<Supplier<Optional<Store.Found>>>> reads = new HashMap<>();
        for (ShuffleFile file : call.missingFrom(store)) {
            store.directories.forEach((directory, disk) -> {
                if (listing == null || listing.directoryOf(file).equals(directory)) {
                    reads.computeIfAbsent(disk, key -> new ArrayList<>())
                            .add(() -> Discovery.find(directory, paths, file)
                                    .flatMap(path -> store.read(disk, path, file, true)));
                }
            });
        }
        Deployment.lookUp(
                reads.keySet(),
                disk -> Objects.requireNonNull(reads.get(disk)).stream()
                        .flatMap(read -> read.get().stream())
                        .toList(),
                (disk, files) -> {
                    for (Store.Found found : files) {
                        store.add(found);
                        disk.confirm(found.path(), () -> store.remove(found.name()));
                    }
                    if (watching && !files.isEmpty()) {
                        store.watch(this::drop);
                    }
                    call.answerIfKnown();
                },
                () -> {
                    if (!call.answered) {
                        otherwise.run();
                    }
                });
    }

    /** Looks for the executor's log, and for its files if it has listed no directories. It has one search at a time. */
    private void search(Pending call, Runnable then) {
        ExecutorId executor = call.open.writer();
        Store store = storeOf(executor);
        if (!store.searchPause.isOver() || store.awaitingSearch.size() == AWAITING_SEARCH_MAX) {
            call.answer();
            return;
        }
        store.awaitingSearch.add(then);
        if (store.awaitingSearch.size() > 1) {
            return;
        }
        List<ShuffleFile> files = call.missingFrom(store);
        List<Volume> disks = store.listing == null ? deployment.disks() : List.of();
        // No old log can supersede a list that was heard as it was made.
        List<Volume> logs =
                store.listing == null || store.listing.oldContainer().isPresent() ? deployment.logs() : List.of();
        long begunNanos = System.nanoTime();
        List<Listing> listings = new ArrayList<>();
        Map<ShuffleFile, List<Holder>> holders = new HashMap<>();
        Deployment.<Runnable>lookUp(
                Stream.concat(logs.stream(), disks.stream()).toList(),
                volume -> {
                    if (!disks.contains(volume)) {
                        Optional<Listing> logged = Discovery.logged(layout, volume.root(), executor);
                        return () -> logged.ifPresent(listings::add);
                    }
                    var held = Discovery.holders(layout, volume.root(), disks.size(), executor.application(), files);
                    return () -> held.forEach((file, directories) ->
                            directories.forEach(directory -> holders.computeIfAbsent(file, key -> new ArrayList<>())
                                    .add(new Holder(directory, volume))));
                },
                (volume, collect) -> collect.run(),
                () -> {
                    int directories = store.directories.size();
                    Runnable next = () -> searched(store, directories, holders, begunNanos);
                    // Its own list is tried again too, as a disk may have been mounted since.
                    Stream.concat(Stream.ofNullable(store.isClosed() ? null : store.listing), listings.stream())
                            .reduce(Listing::later)
                            .ifPresentOrElse(latest -> logged(latest, next), next);
                });
    }

    private void searched(Store store, int directories, Map<ShuffleFile, List<Holder>> holders, long begunNanos) {
        for (List<Holder> candidates : holders.values()) {
            candidates.removeIf(holder -> stores.values().stream()
                    .anyMatch(other -> other != store && other.directories.containsKey(holder.directory())));
            if (store.listing == null && candidates.size() == 1) {
                claim(store, candidates.get(0));
            }
        }
        if (store.directories.size() == directories) {
            store.searchPause.beginAfter(begunNanos);
        }
        List<Runnable> waiting = List.copyOf(store.awaitingSearch);
        store.awaitingSearch.clear();
        waiting.forEach(Runnable::run);
    }

    private void claim(Store store, Holder holder) {
        if (!store.isClosed()) {
            executorsByDirectory.put(holder.directory(), store.executor);
            bare.remove(store);
            store.directories.putIfAbsent(holder.directory(), holder.disk());
            if (watching) {
                store.watch(this::drop);
            }
        }
    }

    private Store storeOf(ExecutorId executor) {
        Store store = stores.get(executor);
        if (store == null) {
            makeRoom();
            store = newStore.apply(executor);
            stores.put(executor, store);
            unlisted.add(store);
        }
        if (store.directories.isEmpty()) {
            bare.addAndMoveToLast(store);
        }
        return store;
    }

    /** A store leaves when its directories are deleted. One that has none, which any request can make, displaces only its like. */
    private void makeRoom() {
        if (bare.size() >= BARE_STORES_MAX) {
            drop(bare.first());
        } else if (stores.size() >= STORES_MAX) {
            Store oldest = stores.values().stream()
                    .limit(OLDEST_STORES_MAX)
                    .filter(store -> store.outputs.size() == 0)
                    .findFirst()
                    .orElse(stores.values().iterator().next());
            if (oldest.outputs.size() > 0) {
                deployment.limits().add(oldest.executor.application(), Limit.EXECUTORS);
            }
            drop(oldest);
        }
    }

    private void drop(Store store) {
        stores.remove(store.executor, store);
        bare.remove(store);
        unlisted.remove(store);
        store.close();
    }
}
