package io.foreflow.lab.spark.night;

import static java.util.Map.entry;

import io.foreflow.lab.spark.realkernel.JobMeter;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.PluginContext;
import org.apache.spark.api.plugin.SparkPlugin;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockPushingListener;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.MergedBlocksMetaListener;
import org.apache.spark.network.shuffle.checksum.Cause;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.util.Clock;
import org.apache.spark.util.SystemClock;
import org.jspecify.annotations.Nullable;

/**
 * Times each fetch in the reducer: from its request to another host until the last block has come or failed, with any
 * retries. Spark's own metrics give only a task's sum, which hides the slowest.
 */
public final class FetchTimes implements SparkPlugin {
    /** In the driver. */
    private static final Queue<Report> REPORTS = new ConcurrentLinkedQueue<>();

    /** @param failure why its first block to fail did so, or "" */
    record Fetch(long fromMillis, long toMillis, String failure) implements Serializable {}

    private record Report(@Nullable String job, long task, String host, String block, Fetch fetch)
            implements Serializable {}

    static List<Map<String, Object>> of(String job) {
        return REPORTS.stream()
                .filter(report -> job.equals(report.job()))
                .map(report -> Map.<String, Object>ofEntries(
                        entry("task", report.task()),
                        entry("host", report.host()),
                        entry("block", report.block()),
                        entry("from_ms", report.fetch().fromMillis()),
                        entry("to_ms", report.fetch().toMillis()),
                        entry("failed", !report.fetch().failure().isEmpty()),
                        entry("failure", report.fetch().failure())))
                .toList();
    }

    @Override
    public DriverPlugin driverPlugin() {
        return new DriverPlugin() {
            @Override
            public @Nullable Object receive(Object message) {
                REPORTS.add((Report) message);
                return null;
            }
        };
    }

    @Override
    public ExecutorPlugin executorPlugin() {
        return new ExecutorPlugin() {
            @Override
            public void init(PluginContext context, Map<String, String> settings) {
                BlockManager blocks = SparkEnv.get().blockManager();
                try {
                    // Spark has no setting for its client.
                    Field client = BlockManager.class.getDeclaredField("blockStoreClient");
                    client.setAccessible(true);
                    client.set(blocks, new TimedClient(blocks.blockStoreClient(), context));
                } catch (ReflectiveOperationException e) {
                    throw new IllegalStateException("This version of Spark keeps its shuffle client elsewhere", e);
                }
            }
        };
    }

    private static final class TimedClient extends BlockStoreClient {
        private final BlockStoreClient client;
        private final PluginContext context;

        TimedClient(BlockStoreClient client, PluginContext context) {
            this.client = client;
            this.context = context;
        }

        @Override
        public void fetchBlocks(
                String host,
                int port,
                String executor,
                String[] blocks,
                BlockFetchingListener listener,
                DownloadFileManager files) {
            String job = TaskContext.get().getLocalProperty(JobMeter.GROUP);
            long task = TaskContext.get().taskAttemptId();
            Consumer<Fetch> report = fetch -> send(new Report(job, task, host, blocks[0], fetch));
            client.fetchBlocks(
                    host, port, executor, blocks, new Timer(listener, blocks.length, new SystemClock(), report), files);
        }

        private void send(Report report) {
            try {
                context.send(report);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void getHostLocalDirs(
                String host, int port, String[] executors, CompletableFuture<Map<String, String[]>> directories) {
            client.getHostLocalDirs(host, port, executors, directories);
        }

        @Override
        public void pushBlocks(
                String host, int port, String[] blocks, ManagedBuffer[] buffers, BlockPushingListener listener) {
            client.pushBlocks(host, port, blocks, buffers, listener);
        }

        @Override
        public void getMergedBlockMeta(
                String host, int port, int shuffle, int merge, int reducer, MergedBlocksMetaListener listener) {
            client.getMergedBlockMeta(host, port, shuffle, merge, reducer, listener);
        }

        @Override
        public Cause diagnoseCorruption(
                String host,
                int port,
                String executor,
                int shuffle,
                long map,
                int reducer,
                long sum,
                String algorithm) {
            return client.diagnoseCorruption(host, port, executor, shuffle, map, reducer, sum, algorithm);
        }

        @Override
        public void close() throws IOException {
            client.close();
        }
    }

    /** Passes each block on. Spark tells a listener of each block once, after any retries. */
    static final class Timer implements BlockFetchingListener {
        private final BlockFetchingListener listener;
        private final Clock clock;
        private final Consumer<Fetch> onEnd;
        private final long fromMillis;
        private int blocksLeft;
        private String failure = "";

        Timer(BlockFetchingListener listener, int blocks, Clock clock, Consumer<Fetch> onEnd) {
            this.listener = listener;
            this.clock = clock;
            this.onEnd = onEnd;
            fromMillis = clock.getTimeMillis();
            blocksLeft = blocks;
        }

        @Override
        public void onBlockFetchSuccess(String block, ManagedBuffer data) {
            listener.onBlockFetchSuccess(block, data);
            count("");
        }

        @Override
        public void onBlockFetchFailure(String block, Throwable cause) {
            listener.onBlockFetchFailure(block, cause);
            count(ExceptionUtils.getRootCauseMessage(cause));
        }

        private synchronized void count(String blocksFailure) {
            failure = failure.isEmpty() ? blocksFailure : failure;
            if (--blocksLeft == 0) {
                onEnd.accept(new Fetch(fromMillis, clock.getTimeMillis(), failure));
            }
        }
    }
}
