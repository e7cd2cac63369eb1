package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.DeployedAdapter;
import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.OutputTable;
import io.foreflow.agent.frameworks.files.Part;
import io.foreflow.agent.frameworks.files.TreeWatcher;
import io.foreflow.agent.frameworks.files.Volume;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.plan.Observer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Watches the index files and the requests of a NodeManager's ShuffleHandler, and the launch scripts of MapReduce's tasks. */
public final class HadoopAdapter extends DeployedAdapter {
    /** Each is sought on every disk, under every user. Hadoop's own requests name at most 20 maps. */
    private static final int MAPS_SOUGHT_MAX = 64;

    private record Found(LocalDirs.MapFile file, Part part) {}

    final List<Traits> frameworks;
    private final Observer observer;
    private final OutputTable<OutputName> outputs;
    private final HadoopCalls calls = new HadoopCalls(this);
    private long unresolvedBlocks;

    public HadoopAdapter(Deployment deployment, Observer observer, List<Traits> frameworks) {
        super(deployment);
        this.frameworks = frameworks;
        this.observer = observer;
        this.outputs = new OutputTable<>(
                OutputName::application,
                (map, index, data) -> new HadoopOutput(map, index, data, calls::isHooked),
                deployment.quota(),
                observer);
    }

    @Override
    public void watch() {
        for (Volume disk : deployment.disks()) {
            disk.watcher().watch(disk.root(), TreeWatcher.Writes.FINISHED, new Watch(disk));
        }
        frameworks.forEach(traits -> traits.tasks().begin(deployment, this, observer));
    }

    @Override
    public Optional<Calls> callsOf(String framework) {
        return framework.equals("hadoop") ? Optional.of(calls) : Optional.empty();
    }

    /** Empty unless it is known, and is that application's. */
    public Optional<MapOutput> outputOf(String application, String name) {
        return Optional.ofNullable(OutputName.parse(name, frameworks))
                .filter(map -> map.application().equals(application))
                .map(outputs::get);
    }

    /** Answers now or later, with no blocks unless every one is found. */
    void resolve(Query query, Consumer<List<Block>> then) {
        find(query, blocks -> {
            unresolvedBlocks += query.maps().size() - blocks.size();
            then.accept(blocks);
        });
    }

    /** The same for a request of some time ago, whose files may rightly be gone. */
    void find(Query query, Consumer<List<Block>> then) {
        // The request may have outrun the watcher.
        List<OutputName> unknown = query.maps().stream()
                .filter(map -> outputs.get(map) == null && outputs.admits(map))
                .limit(MAPS_SOUGHT_MAX)
                .toList();
        AtomicBoolean answered = new AtomicBoolean();
        Runnable answer = () -> {
            if (!answered.getAndSet(true)) {
                then.accept(blocksOf(query));
            }
        };
        Deployment.lookUp(
                unknown.isEmpty() ? List.of() : deployment.disks(),
                disk -> LocalDirs.search(disk.root(), unknown).stream()
                        .flatMap(file -> read(disk, file, true).stream())
                        .toList(),
                (disk, files) -> {
                    for (Found found : files) {
                        add(found);
                        disk.confirm(found.file().path(), () -> remove(found.file()));
                    }
                    // It need not wait for the disks that have none of its files.
                    if (!blocksOf(query).isEmpty()) {
                        answer.run();
                    }
                },
                answer);
    }

    @Override
    public int outputs() {
        return outputs.size();
    }

    @Override
    public long unresolvedBlocks() {
        return unresolvedBlocks;
    }

    /** All of the request's blocks, or none. */
    private List<Block> blocksOf(Query query) {
        List<Block> blocks = new ArrayList<>(query.maps().size());
        for (OutputName map : query.maps()) {
            MapOutput output = outputs.get(map);
            if (output == null || query.partition() >= output.partitions()) {
                return List.of();
            }
            blocks.add(new Block(output, query.partition(), query.partition() + 1));
        }
        return blocks;
    }

    /** Not for the loop. Empty until an index is whole. */
    private Optional<Found> read(Volume disk, LocalDirs.MapFile file, boolean mayBeOld) {
        Part.Data place =
                new Part.Data(disk.number(), Objects.requireNonNull(file.path().getParent()));
        Optional<? extends Part> part = file.kind() == Part.Kind.DATA
                ? Optional.of(place)
                : SpillIndex.read(
                                file.path(),
                                deployment.quota().roomFor(file.map().application()))
                        .map(offsets -> new Part.Index(offsets, mayBeOld && disk.isOld(file.path()), place));
        return part.map(found -> new Found(file, found));
    }

    private void add(Found found) {
        outputs.add(found.file().map(), found.part());
    }

    private void remove(LocalDirs.MapFile file) {
        outputs.remove(file.map(), file.kind());
    }

    private void reducerSeen(String job, int partition) {
        observer.reducerSeen(Traits.shuffleOfJob(job), partition, partition + 1, System.nanoTime());
    }

    /** Runs on the disk's watcher thread. Indexes and scripts are written in place, and are taken once they are whole. */
    private final class Watch implements TreeWatcher.Listener {
        private final Volume disk;

        Watch(Volume disk) {
            this.disk = disk;
        }

        @Override
        public boolean wants(List<String> directory, String name) {
            return LocalDirs.matters(directory, name);
        }

        @Override
        public String applicationAt(List<String> directory) {
            return LocalDirs.applicationAt(directory);
        }

        @Override
        public boolean expectsOldFiles() {
            return true;
        }

        @Override
        public boolean appeared(Path path, boolean old) {
            if (path.endsWith(LocalDirs.LAUNCH_SCRIPT)) {
                LaunchScript.Task launched = LaunchScript.read(path);
                if (launched != null && !launched.isMap()) {
                    disk.onLoop(() -> reducerSeen(launched.job(), launched.number()));
                }
                return launched != null;
            }
            Optional<Found> found = Optional.ofNullable(LocalDirs.parse(path, frameworks))
                    .filter(file -> outputs.admits(file.map()))
                    .flatMap(file -> read(disk, file, old));
            found.ifPresent(part -> disk.onLoop(() -> add(part)));
            return found.isPresent();
        }

        @Override
        public void removed(Path path) {
            LocalDirs.MapFile file = LocalDirs.parse(path, frameworks);
            if (file != null) {
                disk.onLoop(() -> remove(file));
            }
        }
    }
}
