package io.foreflow.hook.rig;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockPushingListener;
import org.apache.spark.network.shuffle.DownloadFile;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.ExternalBlockStoreClient;
import org.apache.spark.network.shuffle.MergeFinalizerListener;
import org.apache.spark.network.shuffle.SimpleDownloadFile;
import org.apache.spark.network.shuffle.protocol.ExecutorShuffleInfo;
import org.apache.spark.network.shuffle.protocol.MergeStatuses;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;

/** Loaded by {@link Line}, against that line's classes. */
public final class SparkReducer implements Reducer {
    private static final String HOST = "127.0.0.1";
    private static final String EXECUTOR = "1";

    private final int port;
    private final ExternalBlockStoreClient client;

    public SparkReducer(int port, Map<String, String> given) {
        Map<String, String> settings = new HashMap<>(given);
        settings.put("spark.shuffle.io.maxRetries", "0");
        settings.put("spark.shuffle.io.clientThreads", "1");
        settings.put("spark.shuffle.io.mode", "NIO");
        this.port = port;
        // Spark's AES library finds its classes through this, and the test's thread ends with the test.
        Thread.currentThread().setContextClassLoader(getClass().getClassLoader());
        client = new ExternalBlockStoreClient(
                new TransportConf("shuffle", new MapConfigProvider(settings)),
                new ServiceMain.Secret(settings.get("secret")),
                settings.containsKey("secret"),
                60_000);
        client.init(settings.getOrDefault("application", "app"));
    }

    @Override
    public void register(Path directory) throws Exception {
        String manager = "org.apache.spark.shuffle.sort.SortShuffleManager:{\"mergeDir\": \"merge_manager\"}";
        client.registerWithShuffleServer(
                HOST, port, EXECUTOR, new ExecutorShuffleInfo(new String[] {directory.toString()}, 1, manager));
    }

    @Override
    public List<CompletableFuture<byte[]>> fetch(List<String> blocks, Path downloads) {
        Map<String, CompletableFuture<byte[]>> results = new LinkedHashMap<>();
        blocks.forEach(block -> results.put(block, new CompletableFuture<>()));
        BlockFetchingListener listener = new BlockFetchingListener() {
            @Override
            public void onBlockFetchSuccess(String block, ManagedBuffer data) {
                try (InputStream in = data.createInputStream()) {
                    results.get(block).complete(in.readAllBytes());
                } catch (IOException e) {
                    onBlockFetchFailure(block, e);
                }
            }

            @Override
            public void onBlockFetchFailure(String block, Throwable cause) {
                results.get(block).completeExceptionally(cause);
            }
        };
        client.fetchBlocks(
                HOST,
                port,
                EXECUTOR,
                blocks.toArray(String[]::new),
                listener,
                downloads == null ? null : in(downloads));
        return List.copyOf(results.values());
    }

    private static DownloadFileManager in(Path downloads) {
        return new DownloadFileManager() {
            @Override
            public DownloadFile createTempFile(TransportConf conf) {
                return new SimpleDownloadFile(
                        downloads.resolve("download-" + UUID.randomUUID()).toFile(), conf);
            }

            @Override
            public boolean registerTempFileToClean(DownloadFile file) {
                return true;
            }
        };
    }

    @Override
    public void pushAndMerge(int shuffle, List<byte[]> blocks) throws Exception {
        for (int map = 0; map < blocks.size(); map++) {
            CompletableFuture<Void> pushed = new CompletableFuture<>();
            client.pushBlocks(
                    HOST,
                    port,
                    new String[] {"shufflePush_" + shuffle + "_0_" + map + "_0"},
                    new ManagedBuffer[] {new NioManagedBuffer(ByteBuffer.wrap(blocks.get(map)))},
                    new BlockPushingListener() {
                        @Override
                        public void onBlockPushSuccess(String block, ManagedBuffer data) {
                            pushed.complete(null);
                        }

                        @Override
                        public void onBlockPushFailure(String block, Throwable cause) {
                            pushed.completeExceptionally(cause);
                        }
                    });
            pushed.get();
        }
        CompletableFuture<Void> merged = new CompletableFuture<>();
        client.finalizeShuffleMerge(HOST, port, shuffle, 0, new MergeFinalizerListener() {
            @Override
            public void onShuffleMergeSuccess(MergeStatuses statuses) {
                merged.complete(null);
            }

            @Override
            public void onShuffleMergeFailure(Throwable cause) {
                merged.completeExceptionally(cause);
            }
        });
        merged.get();
    }

    @Override
    public void close() {
        client.close();
    }
}
