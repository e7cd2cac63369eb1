package io.foreflow.lab.replay;

import io.foreflow.common.Json;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.contract.FetchLoad;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.server.NoOpRpcHandler;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.OneForOneBlockFetcher;
import org.apache.spark.network.util.TransportConf;

/** Applies one load of {@code foreflow bench datapath} with Spark's own client. */
public final class DatapathClient {
    private final TransportConf conf = DatapathServer.sparkDefaults();
    private final TransportClientFactory factory =
            new TransportContext(conf, new NoOpRpcHandler(), true, true).createClientFactory();
    private final FetchLoad load;
    private final long durationNanos;
    private final ProcessHandle agent;

    private DatapathClient(FetchLoad load, long durationNanos, ProcessHandle agent) {
        this.agent = agent;
        this.load = load;
        this.durationNanos = durationNanos;
    }

    /** Takes the load, the milliseconds for each address, the agent's process id, a file for the results, and the addresses. */
    public static void main(String[] args) throws IOException, InterruptedException {
        DatapathClient client = new DatapathClient(
                FetchLoad.valueOf(args[0]),
                Long.parseLong(args[1]) * 1_000_000,
                ProcessHandle.of(Long.parseLong(args[2])).orElseThrow());
        List<FetchLoad.Result> results = new ArrayList<>();
        for (int i = 4; i < args.length; i++) {
            // The warm-up checks every byte, which would otherwise make the client the limit.
            client.new Stretch(true).run(Address.parse(args[i]));
            results.add(client.new Stretch(false).run(Address.parse(args[i])));
        }
        Json.MAPPER.writeValue(Path.of(args[3]).toFile(), results);
    }

    private double agentCpuSeconds() {
        return agent.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }

    private final class Stretch {
        private final boolean checksBytes;
        private final long startedNanos = System.nanoTime();
        private final double startedCpuSeconds = agentCpuSeconds();
        private final LongAdder bytes = new LongAdder();
        private final Histogram requestNanos = new ConcurrentHistogram(3);

        Stretch(boolean checksBytes) {
            this.checksBytes = checksBytes;
        }

        FetchLoad.Result run(Address address) throws IOException, InterruptedException {
            List<Fetcher> fetchers = new ArrayList<>();
            for (int i = 0; i < load.connections; i++) {
                fetchers.add(new Fetcher(factory.createUnmanagedClient(address.host(), address.port())));
            }
            fetchers.forEach(Fetcher::request);
            fetchers.forEach(fetcher -> fetcher.done.join());
            double seconds = (System.nanoTime() - startedNanos) / 1e9;
            fetchers.forEach(fetcher -> fetcher.client.close());
            return new FetchLoad.Result(
                    bytes.doubleValue() / seconds,
                    requestNanos.getTotalCount() / seconds * load.blocksPerRequest,
                    requestNanos.getValueAtPercentile(50) / 1e6,
                    requestNanos.getValueAtPercentile(99) / 1e6,
                    (agentCpuSeconds() - startedCpuSeconds) / seconds);
        }

        /** Keeps one request open on one connection: for one partition of several maps, as a reducer would. */
        private final class Fetcher implements BlockFetchingListener {
            final TransportClient client;
            final CompletableFuture<Void> done = new CompletableFuture<>();
            private final Map<String, Integer> mapsByBlock = new LinkedHashMap<>();
            private int partition;
            private long askedNanos;

            Fetcher(TransportClient client) {
                this.client = client;
            }

            synchronized void request() {
                int firstMap = ThreadLocalRandom.current().nextInt(load.maps);
                partition = ThreadLocalRandom.current().nextInt(load.partitions);
                for (int i = 0; i < load.blocksPerRequest; i++) {
                    int map = (firstMap + i) % load.maps;
                    mapsByBlock.put(ExecutorFiles.blockId(map, partition), map);
                }
                String[] blocks = mapsByBlock.keySet().toArray(String[]::new);
                askedNanos = System.nanoTime();
                new OneForOneBlockFetcher(
                                client, load.name(), Integer.toString(DatapathServer.HOST), blocks, this, conf)
                        .start();
            }

            @Override
            public synchronized void onBlockFetchSuccess(String block, ManagedBuffer data) {
                Integer map = mapsByBlock.remove(block);
                if (map == null || !isRight(map, data)) {
                    onBlockFetchFailure(block, new IOException("wrong bytes"));
                    return;
                }
                bytes.add(data.size());
                if (mapsByBlock.isEmpty()) {
                    long nowNanos = System.nanoTime();
                    requestNanos.recordValue(nowNanos - askedNanos);
                    if (nowNanos - startedNanos < durationNanos) {
                        request();
                    } else {
                        done.complete(null);
                    }
                }
            }

            @Override
            public void onBlockFetchFailure(String block, Throwable cause) {
                done.completeExceptionally(new IOException("fetching " + block, cause));
            }

            private boolean isRight(int map, ManagedBuffer data) {
                try {
                    return data.size() == load.blockBytes(map, partition)
                            && (!checksBytes
                                    || BlockContents.of(load.ordinal(), map, partition)
                                            .matches(data.nioByteBuffer()));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }
}
