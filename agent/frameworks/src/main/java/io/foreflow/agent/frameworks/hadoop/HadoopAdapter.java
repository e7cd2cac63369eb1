package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.Departure;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.Handoff;
import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.Lookups;
import io.foreflow.agent.frameworks.files.OffsetCache;
import io.foreflow.agent.frameworks.files.TreeWatcher;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.net.HttpHeadReader;
import io.foreflow.common.plan.Observer;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Watches Hadoop MapReduce on YARN through its index files, its containers' launch scripts and its fetch requests. */
public final class HadoopAdapter implements Adapter, HadoopConversation.Host {
    /** An adapter that does not watch never hears that an output has gone, so it remembers only so many. */
    private static final int UNWATCHED_OUTPUTS_MAX = 64 * 1024;

    private final List<Path> roots;
    private final LocalDirs dirs;
    private final Lookups lookups;
    private final Observer observer;
    private final Handoff fromWatcher;
    private final OffsetCache offsets = new OffsetCache();
    private Map<String, HadoopOutput> outputsByAttempt = new Recent<>(UNWATCHED_OUTPUTS_MAX);
    private @Nullable TreeWatcher watcher;
    private long unresolvedBlocks;
    private long opaqueConnections;

    public HadoopAdapter(FrameworkSettings settings, Executor loop, Lookups lookups, Observer observer) {
        this.lookups = lookups;
        this.observer = observer;
        roots = settings.disks();
        dirs = new LocalDirs(roots);
        fromWatcher = new Handoff(loop);
    }

    @Override
    public void watch() {
        outputsByAttempt = new HashMap<>(outputsByAttempt);
        watcher = new TreeWatcher("hadoop-files", true);
        roots.forEach(new Watch(watcher)::follow);
    }

    @Override
    public Conversation serve(Conversation.Listener listener) {
        return new HadoopConversation(this, listener);
    }

    @Override
    public Departure depart() {
        HttpHeadReader heads = new HttpHeadReader();
        return bytes -> {
            ByteBuf unread = bytes.duplicate();
            for (String head = heads.read(unread); head != null; head = heads.read(unread)) {
                Query query = Query.parse(head);
                if (query != null) {
                    reducerSeen(query.maps().get(0), query.partition());
                }
            }
        };
    }

    @Override
    public void resolve(Query query, Consumer<List<Block>> then) {
        // The request may have outrun the watcher.
        List<Attempt> unknown = query.maps().stream()
                .filter(map -> !outputsByAttempt.containsKey(map.name()))
                .toList();
        if (unknown.isEmpty()) {
            label(query, then);
            return;
        }
        lookups.run(
                () -> unknown.stream()
                        .map(dirs::search)
                        .takeWhile(Objects::nonNull)
                        .toList(),
                List.<LocalDirs.Finished>of(),
                found -> {
                    found.forEach(map -> add(map, false));
                    label(query, then);
                });
    }

    @Override
    public void countOpaque() {
        opaqueConnections++;
    }

    @Override
    public Path fileOf(MapOutput output) {
        return ((IndexedOutput) output).dataFile();
    }

    @Override
    public Sight sight() {
        return new Sight(
                outputsByAttempt.size(), unresolvedBlocks, opaqueConnections, watcher == null ? 0 : watcher.rescans());
    }

    @Override
    public void close() {
        fromWatcher.close();
        lookups.close();
        if (watcher != null) {
            watcher.close();
        }
    }

    private void label(Query query, Consumer<List<Block>> then) {
        List<Block> blocks = new ArrayList<>(query.maps().size());
        for (Attempt map : query.maps()) {
            MapOutput output = outputsByAttempt.get(map.name());
            if (output == null || query.partition() >= output.partitions()) {
                blocks.clear();
                break;
            }
            blocks.add(new Block(output, query.partition(), query.partition() + 1));
        }
        offsets.whenAtHand(blocks, lookups, known -> {
            unresolvedBlocks += query.maps().size() - known.size();
            then.accept(known);
        });
    }

    private void add(LocalDirs.Finished map, boolean old) {
        if (!outputsByAttempt.containsKey(map.attempt().name())) {
            HadoopOutput output = new HadoopOutput(map, old, offsets);
            outputsByAttempt.put(map.attempt().name(), output);
            observer.outputWritten(output, System.nanoTime());
        }
    }

    private void remove(Attempt map) {
        HadoopOutput output = outputsByAttempt.remove(map.name());
        if (output != null) {
            observer.outputRemoved(output, System.nanoTime());
            output.forget();
        }
    }

    private void reducerSeen(Attempt ofJob, int partition) {
        observer.reducerSeen(ofJob.shuffle(), partition, partition + 1, System.nanoTime());
    }

    /** Runs on the watcher's thread. Both kinds of file are written in place, so each write is a reason to look again. */
    private final class Watch implements TreeWatcher.Listener {
        private final TreeWatcher tree;

        Watch(TreeWatcher tree) {
            this.tree = tree;
        }

        void follow(Path root) {
            tree.watch(root, this);
        }

        @Override
        public boolean wants(Path relative) {
            return LocalDirs.matters(relative);
        }

        @Override
        public void appeared(Path file, boolean old) {
            read(file, old);
        }

        @Override
        public void written(Path file) {
            read(file, false);
        }

        private void read(Path file, boolean old) {
            Attempt map = LocalDirs.attemptOf(file);
            LocalDirs.Finished finished = map == null ? null : dirs.read(map, file);
            Attempt launched = file.endsWith(LocalDirs.LAUNCH_SCRIPT) ? LaunchScript.read(file) : null;
            if (finished != null) {
                fromWatcher.execute(() -> add(finished, old));
            } else if (launched != null && !launched.isMap()) {
                fromWatcher.execute(() -> reducerSeen(launched, launched.task()));
            }
        }

        @Override
        public void removed(Path file) {
            Attempt map = LocalDirs.attemptOf(file);
            if (map != null) {
                fromWatcher.execute(() -> remove(map));
            }
        }

        @Override
        public void rootRemoved(Path root) {
            follow(root);
        }
    }
}
