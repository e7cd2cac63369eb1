package io.foreflow.lab.replay;

import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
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

/**
 * Fetches blocks with Spark's own client, with Spark's retries. Each open fetch has a connection to itself, which goes
 * back to a pool afterwards: a new one each time would use up the machine's ports on a night of small blocks.
 */
final class ShuffleClient implements BlockSource {
    private static final Logger LOG = LoggerFactory.getLogger(ShuffleClient.class);

    private record Connection(TransportClient client, PayloadWatch watch) {}

    private final TransportConf conf;
    private final List<Address> routes;
    private final FetchMeter meter;
    private final Threads threads;
    private final TransportClientFactory factory;
    private final List<Deque<Connection>> idleByHost;

    /** Spark's factory blocks while it connects. There is at most a thread for each open fetch. */
    private final Executor connector = Executors.newCachedThreadPool();

    ShuffleClient(TransportConf conf, List<Address> routes, FetchMeter meter, Threads threads) {
        this.conf = conf;
        this.routes = routes;
        this.meter = meter;
        this.threads = threads;
        this.factory = new TransportContext(conf, new NoOpRpcHandler(), true, true).createClientFactory();
        this.idleByHost = Stream.<Deque<Connection>>generate(ConcurrentLinkedDeque::new)
                .limit(routes.size())
                .toList();
    }

    @Override
    public void fetch(int host, String application, String blockId, long sizeBytes, Receiver receiver) {
        new Fetch(host, application, blockId, sizeBytes, receiver).attempt();
    }

    private final class Fetch {
        private final int host;
        private final String application;
        private final String blockId;
        private final long sizeBytes;
        private final Receiver receiver;
        private final long startedNanos = System.nanoTime();
        private volatile long payloadNanos = startedNanos;
        private int retries;

        Fetch(int host, String application, String blockId, long sizeBytes, Receiver receiver) {
            this.host = host;
            this.application = application;
            this.blockId = blockId;
            this.sizeBytes = sizeBytes;
            this.receiver = receiver;
        }

        void attempt() {
            Connection idle = idleByHost.get(host).pollFirst();
            while (idle != null && !idle.client().isActive()) {
                idle = idleByHost.get(host).pollFirst();
            }
            if (idle == null) {
                connector.execute(this::connect);
            } else {
                request(idle);
            }
        }

        private void connect() {
            try {
                Address route = routes.get(host);
                TransportClient client = factory.createUnmanagedClient(route.host(), route.port());
                PayloadWatch watch = new PayloadWatch();
                client.getChannel().pipeline().addFirst(watch);
                request(new Connection(client, watch));
            } catch (IOException | InterruptedException e) {
                retry(e);
            }
        }

        private void request(Connection connection) {
            connection.watch().watch(this::endWait);
            // Spark reports a request twice if its connection resets while it is being sent. Only the first word
            // counts.
            AtomicBoolean settled = new AtomicBoolean();
            BlockFetchingListener listener = new BlockFetchingListener() {
                @Override
                public void onBlockFetchSuccess(String id, ManagedBuffer data) {
                    if (settled.getAndSet(true)) {
                        return;
                    }
                    meter.fetched(sizeBytes, System.nanoTime() - startedNanos);
                    idleByHost.get(host).addFirst(connection);
                    try {
                        receiver.received(data.nioByteBuffer());
                    } catch (IOException e) {
                        retry(e);
                    }
                }

                @Override
                public void onBlockFetchFailure(String id, Throwable cause) {
                    if (settled.getAndSet(true)) {
                        return;
                    }
                    connection.client().getChannel().close();
                    retry(cause);
                }
            };
            String[] blockIds = {blockId};
            new OneForOneBlockFetcher(
                            connection.client(), application, Integer.toString(host), blockIds, listener, conf)
                    .start();
        }

        private void endWait() {
            long nowNanos = System.nanoTime();
            meter.wentWithoutPayload(nowNanos - payloadNanos);
            payloadNanos = nowNanos;
        }

        private void retry(Throwable cause) {
            LOG.warn("Attempt {} at {} of {} on host {} failed: {}", retries, blockId, application, host, "" + cause);
            if (retries++ < conf.maxIORetries()) {
                meter.retried();
                threads.onMain(TimeUnit.MILLISECONDS.toNanos(conf.ioRetryWaitTimeMs()), this::attempt);
            } else {
                endWait();
                receiver.failed();
            }
        }
    }
}
