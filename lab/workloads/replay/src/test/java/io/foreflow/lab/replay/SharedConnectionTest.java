package io.foreflow.lab.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.server.Agent;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.server.Problems;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.Ports;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.common.status.StatusClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.spark.network.TransportContext;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.ChunkReceivedCallback;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.sasl.SaslClientBootstrap;
import org.apache.spark.network.sasl.SaslServerBootstrap;
import org.apache.spark.network.sasl.ShuffleSecretManager;
import org.apache.spark.network.server.NoOpRpcHandler;
import org.apache.spark.network.server.TransportServer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.DownloadFile;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.ExternalBlockHandler;
import org.apache.spark.network.shuffle.OneForOneBlockFetcher;
import org.apache.spark.network.shuffle.SimpleDownloadFile;
import org.apache.spark.network.shuffle.protocol.BlockTransferMessage;
import org.apache.spark.network.shuffle.protocol.OpenBlocks;
import org.apache.spark.network.shuffle.protocol.RegisterExecutor;
import org.apache.spark.network.shuffle.protocol.StreamHandle;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Spark's own client and service, with an agent between them, and tasks that fetch over one connection. */
class SharedConnectionTest {
    private static final Ports PORTS = new Ports();
    private static final long BLOCK_BYTES = 8 << 20;

    private final int statusPort = PORTS.next();
    private final TransportConf conf = new TransportConf("shuffle", new MapConfigProvider(Map.of()));

    @TempDir
    Path directory;

    @Test
    void aDownloadThatTheAgentCannotLabelDoesNotTakeTheBlockOfOneThatItHolds() throws Exception {
        int servicePort = PORTS.next();
        ShuffleService service = new ShuffleService(conf);
        service.register(writeOutput(0, directory.resolve("managed")));
        service.register(writeOutput(1, directory.resolve("unmanaged")));
        service.listen(Address.loopback(servicePort));
        int agentPort = startAgent(servicePort, "active");

        try (TransportContext context = new TransportContext(conf, new NoOpRpcHandler(), true, true);
                TransportClientFactory factory = context.createClientFactory()) {
            TransportClient client = factory.createClient("127.0.0.1", agentPort);
            for (int round = 0; round < 3; round++) {
                List<Download> downloads = List.of(
                        new Download(client, 0, 0),
                        new Download(client, 0, 1),
                        new Download(client, 0, 2),
                        new Download(client, 1, 0));
                for (Download download : downloads) {
                    assertThat(download.isRight.get(60, TimeUnit.SECONDS)).isTrue();
                }
            }
        }
    }

    @Test
    void aRequestWhoseShuffleHasBeenDeletedFailsNoOtherTasksFetch() throws Exception {
        int servicePort = PORTS.next();
        ShuffleService service = new ShuffleService(conf);
        Path disk = directory.resolve("managed");
        ExecutorFiles files = writeOutput(0, disk);
        service.register(files);
        service.register(writeOutput(1, directory.resolve("unmanaged")));
        service.listen(Address.loopback(servicePort));
        int agentPort = startAgent(servicePort, "active");

        try (TransportContext context = new TransportContext(conf, new NoOpRpcHandler(), true, true);
                TransportClientFactory factory = context.createClientFactory()) {
            TransportClient client = factory.createClient("127.0.0.1", agentPort);
            // The service remembers the index, and so will fail only when it comes to send the data.
            assertThat(new Download(client, 0, 0).isRight.get(60, TimeUnit.SECONDS))
                    .isTrue();
            long stream = open(client, 0);
            // Only the watcher can find this one.
            MapOutputFiles another = new MapOutputFiles(files, 9, new long[] {BLOCK_BYTES});
            another.writeData(partition -> BlockContents.of(0, 9, partition));
            another.commit();
            awaitOutputs(2);
            deleteManagedFiles();
            awaitOutputs(0);

            assertFailsAlone(client, stream);
            // As when Spark retries.
            TransportClient second = factory.createUnmanagedClient("127.0.0.1", agentPort);
            assertFailsAlone(second, open(second, 0));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"active", "observe"})
    void aDeletionThatTheAgentSawFailsNoOtherTasksFetch(String mode) throws Exception {
        withRegisteredExecutors(mode, false, client -> {
            awaitOutputs(1);
            deleteManagedFiles();
            awaitOutputs(0);
            assertOpenStreamOutlivesFailure(client);
        });
    }

    @ParameterizedTest
    @CsvSource({"pass-through, false", "active, true"})
    void aConnectionThatTheAgentDoesNotReadServesLiveFetches(String mode, boolean encrypted) throws Exception {
        withRegisteredExecutors(mode, encrypted, client -> assertThat(
                        fetch(client, open(client, 1)).get(60, TimeUnit.SECONDS))
                .isTrue());
    }

    @Test
    @ExpectedToFail(value = "The agent does not read the request", withExceptions = AssertionError.class)
    void aDeletionFailsNoOtherTasksFetchInPassThrough() throws Exception {
        withRegisteredExecutors("pass-through", false, this::assertUnreadDeletionFailsAlone);
    }

    @Test
    @ExpectedToFail(value = "The agent cannot read the request", withExceptions = AssertionError.class)
    void aDeletionFailsNoOtherTasksEncryptedFetch() throws Exception {
        withRegisteredExecutors("active", true, this::assertUnreadDeletionFailsAlone);
    }

    private void assertUnreadDeletionFailsAlone(TransportClient client) throws Exception {
        deleteManagedFiles();
        assertOpenStreamOutlivesFailure(client);
    }

    private static void assertOpenStreamOutlivesFailure(TransportClient client) throws Exception {
        long liveStream = open(client, 1);
        assertThat(fetch(client, open(client, 0)).get(60, TimeUnit.SECONDS)).isFalse();
        assertThat(fetch(client, liveStream).get(60, TimeUnit.SECONDS))
                .as("the live fetch is served")
                .isTrue();
    }

    /** Executors 0 and 1 have registered through the agent, and the service has cached the index of 0's output. */
    private void withRegisteredExecutors(String mode, boolean encrypted, ThrowingConsumer<TransportClient> test)
            throws Exception {
        TransportConf sasl = new TransportConf(
                "shuffle", new MapConfigProvider(Map.of("spark.authenticate.enableSaslEncryption", "true")));
        ShuffleSecretManager secrets = new ShuffleSecretManager();
        secrets.registerApp("app", "made-up");
        List<ExecutorFiles> executors =
                List.of(writeOutput(0, directory.resolve("managed")), writeOutput(1, directory.resolve("unmanaged")));
        int servicePort = PORTS.next();
        try (TransportContext service = new TransportContext(conf, new ExternalBlockHandler(conf, null));
                TransportServer server = service.createServer(
                        "127.0.0.1",
                        servicePort,
                        encrypted ? List.of(new SaslServerBootstrap(sasl, secrets)) : List.of());
                TransportContext context = new TransportContext(conf, new NoOpRpcHandler(), true, true);
                TransportClientFactory factory = context.createClientFactory(
                        encrypted ? List.of(new SaslClientBootstrap(sasl, "app", secrets)) : List.of())) {
            TransportClient client = factory.createClient("127.0.0.1", startAgent(server.getPort(), mode));
            for (ExecutorFiles files : executors) {
                client.sendRpcSync(
                        new RegisterExecutor("app", files.executor(), ShuffleService.layoutOf(files)).toByteBuffer(),
                        60_000);
            }
            assertThat(fetch(client, open(client, 0)).get(60, TimeUnit.SECONDS)).isTrue();
            test.accept(client);
        }
    }

    private void deleteManagedFiles() throws IOException {
        try (Stream<Path> tree = Files.walk(directory.resolve("managed"))) {
            tree.filter(Files::isRegularFile).forEach(file -> file.toFile().delete());
        }
    }

    private static long open(TransportClient client, int executor) {
        OpenBlocks open =
                new OpenBlocks("app", Integer.toString(executor), new String[] {ExecutorFiles.blockId(executor, 1)});
        return ((StreamHandle)
                        BlockTransferMessage.Decoder.fromByteBuffer(client.sendRpcSync(open.toByteBuffer(), 60_000)))
                .streamId;
    }

    /** Straight to the service, the first request would close the connection before the second had its answer. */
    private static void assertFailsAlone(TransportClient client, long doomedStream) throws Exception {
        long liveStream = open(client, 1);
        List<CompletableFuture<Boolean>> served = client.getChannel()
                .eventLoop()
                .submit(() -> List.of(fetch(client, doomedStream), fetch(client, liveStream)))
                .get();
        assertThat(served.get(1).get(60, TimeUnit.SECONDS)).isTrue();
        assertThat(served.get(0).get(60, TimeUnit.SECONDS)).isFalse();
    }

    private static CompletableFuture<Boolean> fetch(TransportClient client, long stream) {
        CompletableFuture<Boolean> served = new CompletableFuture<>();
        client.fetchChunk(stream, 0, new ChunkReceivedCallback() {
            @Override
            public void onSuccess(int chunk, ManagedBuffer data) {
                served.complete(true);
            }

            @Override
            public void onFailure(int chunk, Throwable cause) {
                served.complete(false);
            }
        });
        return served;
    }

    private void awaitOutputs(int count) {
        try (StatusClient status = new StatusClient(Network.PLAIN)) {
            await().until(() -> status.get(Address.loopback(statusPort), "/api/status")
                    .join()
                    .body()
                    .contains("\"outputs\":" + count + ","));
        }
    }

    private static ExecutorFiles writeOutput(int executor, Path disk) throws IOException {
        ExecutorFiles files = new ExecutorFiles("app", executor, List.of(disk));
        MapOutputFiles output = new MapOutputFiles(files, executor, new long[] {BLOCK_BYTES, BLOCK_BYTES, BLOCK_BYTES});
        output.writeData(partition -> BlockContents.of(0, executor, partition));
        output.commit();
        return files;
    }

    private int startAgent(int servicePort, String mode) throws IOException {
        int port = PORTS.next();
        SettingsWriter.write(
                directory.resolve("topology.yaml"), Topology.uniform(1, 2, 1, new Rate(1), new Rate(1), 1));
        Path config = Files.writeString(
                directory.resolve("agent.yaml"), """
                host: 0
                topology: topology.yaml
                framework: {name: spark, disks: [managed]}
                gateway: {services: [{port: %d, listen: %d, server: %d}]}
                status: %d
                mode: %s
                """.formatted(port, port, servicePort, statusPort, mode));
        new Agent(HostSettings.read(config)).start(ListeningSockets.OWN, new Problems());
        return port;
    }

    private final class Download implements BlockFetchingListener, DownloadFileManager {
        final CompletableFuture<Boolean> isRight = new CompletableFuture<>();
        private final BlockContents expected;

        Download(TransportClient client, int executor, int partition) {
            expected = BlockContents.of(0, executor, partition);
            String[] blockIds = {ExecutorFiles.blockId(executor, partition)};
            new OneForOneBlockFetcher(client, "app", Integer.toString(executor), blockIds, this, conf, this).start();
        }

        @Override
        public void onBlockFetchSuccess(String blockId, ManagedBuffer data) {
            try {
                isRight.complete(data.size() == BLOCK_BYTES && expected.matches(data.nioByteBuffer()));
            } catch (IOException e) {
                isRight.completeExceptionally(e);
            }
        }

        @Override
        public void onBlockFetchFailure(String blockId, Throwable cause) {
            isRight.completeExceptionally(cause);
        }

        @Override
        public DownloadFile createTempFile(TransportConf transportConf) {
            return new SimpleDownloadFile(
                    directory.resolve(UUID.randomUUID().toString()).toFile(), transportConf);
        }

        @Override
        public boolean registerTempFileToClean(DownloadFile file) {
            return false;
        }
    }
}
