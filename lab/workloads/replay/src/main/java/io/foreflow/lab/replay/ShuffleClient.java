package io.foreflow.lab.replay;

import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.server.NoOpRpcHandler;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.OneForOneBlockFetcher;
import org.apache.spark.network.util.TransportConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches blocks with Spark's own client and retries. As in Spark, an executor has one connection to each host. */
final class ShuffleClient implements BlockSource {
    private static final Logger LOG = LoggerFactory.getLogger(ShuffleClient.class);

    private record Peer(String application, int host) {}

    private record Connection(TransportClient client, PayloadWatch watch) {}

    private final TransportConf conf;
    private final List<Address> routes;
    private final FetchMeter meter;
    private final Threads threads;
    private final TransportClientFactory factory;
    /** Kept here because Spark's own pool takes a factory, and so threads, for each executor. */
    private final Map<Peer, CompletableFuture<Connection>> connections = new ConcurrentHashMap<>();

    /** Spark's factory blocks while it connects. There is at most a thread for each open fetch. */
    private final Executor connector = Executors.newCachedThreadPool();

    ShuffleClient(TransportConf conf, List<Address> routes, FetchMeter meter, Threads threads) {
        this.conf = conf;
        this.routes = routes;
        this.meter = meter;
        this.threads = threads;
        this.factory = new TransportContext(conf, new NoOpRpcHandler(), true, true).createClientFactory();
    }

    @Override
    public void fetch(int host, String application, String blockId, long sizeBytes, Receiver receiver) {
        new Fetch(new Peer(application, host), blockId, sizeBytes, receiver).attempt();
    }

    /** The application's executor has ended. */
    void close(String application) {
        for (int host = 0; host < routes.size(); host++) {
            CompletableFuture<Connection> last = connections.remove(new Peer(application, host));
            if (last != null) {
                last.thenAccept(connection -> connection.client().getChannel().close());
            }
        }
    }

    private CompletableFuture<Connection> connectionTo(Peer peer) {
        return connections.compute(
                peer,
                (key, last) -> last != null && isUsable(last)
                        ? last
                        : CompletableFuture.supplyAsync(() -> connect(routes.get(peer.host())), connector));
    }

    private static boolean isUsable(CompletableFuture<Connection> connection) {
        return !connection.isDone()
                || (!connection.isCompletedExceptionally()
                        && connection.join().client().isActive());
    }

    private Connection connect(Address route) {
        try {
            TransportClient client = factory.createUnmanagedClient(route.host(), route.port());
            PayloadWatch watch = new PayloadWatch();
            client.getChannel().pipeline().addFirst(watch);
            return new Connection(client, watch);
        } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    private final class Fetch {
        private final Peer peer;
        private final String blockId;
        private final long sizeBytes;
        private final Receiver receiver;
        private final long startedNanos = System.nanoTime();
        private int retries;

        Fetch(Peer peer, String blockId, long sizeBytes, Receiver receiver) {
            this.peer = peer;
            this.blockId = blockId;
            this.sizeBytes = sizeBytes;
            this.receiver = receiver;
        }

        void attempt() {
            connectionTo(peer).thenAccept(this::request).exceptionally(cause -> {
                retry(cause);
                return null;
            });
        }

        private void request(Connection connection) {
            // Spark reports a request twice if its connection resets while it is being sent. Only the first word
            // counts.
            AtomicBoolean settled = new AtomicBoolean();
            BlockFetchingListener listener = new BlockFetchingListener() {
                @Override
                public void onBlockFetchSuccess(String id, ManagedBuffer data) {
                    if (settled.getAndSet(true)) {
                        return;
                    }
                    meter.wentWithoutPayload(connection.watch().longestWaitNanos(sizeBytes, startedNanos));
                    meter.fetched(sizeBytes, System.nanoTime() - startedNanos);
                    try {
                        receiver.received(data.nioByteBuffer());
                    } catch (IOException e) {
                        retry(e);
                    }
                }

                @Override
                public void onBlockFetchFailure(String id, Throwable cause) {
                    if (!settled.getAndSet(true)) {
                        retry(cause);
                    }
                }
            };
            String[] blockIds = {blockId};
            String executor = Integer.toString(peer.host());
            new OneForOneBlockFetcher(connection.client(), peer.application(), executor, blockIds, listener, conf)
                    .start();
        }

        private void retry(Throwable cause) {
            LOG.warn("Attempt {} at {} of {} failed: {}", retries, blockId, peer, "" + cause);
            if (retries++ < conf.maxIORetries()) {
                meter.retried();
                threads.onMain(TimeUnit.MILLISECONDS.toNanos(conf.ioRetryWaitTimeMs()), this::attempt);
            } else {
                meter.wentWithoutPayload(System.nanoTime() - startedNanos);
                receiver.failed();
            }
        }
    }
}
