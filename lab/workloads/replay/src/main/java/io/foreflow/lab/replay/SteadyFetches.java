package io.foreflow.lab.replay;

import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.server.NoOpRpcHandler;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.OneForOneBlockFetcher;
import org.apache.spark.network.util.TransportConf;

/** Spark's shuffle service with one endless application, which writes, fetches and deletes outputs whatever goes wrong. */
public final class SteadyFetches {
    private static final Address SERVICE = Address.loopback(7337);
    private static final long[] SIZES_BYTES = {2_000_000};
    private static final long REST_MILLIS = 300;

    private final TransportConf conf = DatapathServer.sparkDefaults();
    private final TransportClientFactory clients =
            new TransportContext(conf, new NoOpRpcHandler(), true, true).createClientFactory();
    private final ExecutorFiles files;

    private SteadyFetches(Path disk, Path logs) throws IOException {
        files = new ExecutorFiles("app-" + ProcessHandle.current().pid(), 0, List.of(disk));
        new ExecutorLogWriter(logs, files, "h0").close();
        ShuffleService service = new ShuffleService(conf);
        service.register(files);
        service.listen(SERVICE);
    }

    /** Takes its disk, and a directory for its log. */
    public static void main(String[] args) throws IOException, InterruptedException {
        SteadyFetches application = new SteadyFetches(Path.of(args[0]), Path.of(args[1]));
        for (int map = 0; ; map++) {
            try {
                application.shuffle(map);
            } catch (IOException | CompletionException e) {
                System.out.println("Map " + map + " failed: " + e);
            }
            Thread.sleep(REST_MILLIS);
        }
    }

    private void shuffle(int map) throws IOException, InterruptedException {
        MapOutputFiles output = new MapOutputFiles(files, map, SIZES_BYTES);
        output.writeData(partition -> BlockContents.of(0, map, partition));
        output.commit();
        Thread.sleep(REST_MILLIS);
        Arrival arrival = new Arrival();
        String[] blocks = {ExecutorFiles.blockId(map, 0)};
        new OneForOneBlockFetcher(
                        clients.createClient(SERVICE.host(), SERVICE.port()),
                        files.application(),
                        files.executor(),
                        blocks,
                        arrival,
                        conf)
                .start();
        arrival.join();
        Files.delete(files.data(map));
        Files.delete(files.index(map));
    }

    private static final class Arrival extends CompletableFuture<String> implements BlockFetchingListener {
        @Override
        public void onBlockFetchSuccess(String block, ManagedBuffer data) {
            complete(block);
        }

        @Override
        public void onBlockFetchFailure(String block, Throwable cause) {
            completeExceptionally(cause);
        }
    }
}
