package io.foreflow.hook;

import static io.foreflow.hook.rig.SmallHdfs.FILE_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.MockAgent.Event;
import io.foreflow.hook.rig.SmallHdfsClient;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hook in a real DataNode. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DataNodeIT extends OnHost {
    private static final Duration LONG = Duration.ofSeconds(100);

    @Test
    void aReadGoesChunkByChunk() throws Exception {
        host.startHdfs("write", "range:1001:5000000", "stream:20000000:20000100");
        MockAgent agent = host.agent(LONG, LONG);
        BlockCall block = write(agent);
        assertThat(block.fileBytes).isEqualTo(FILE_BYTES);
        assertThat(Path.of(block.checksumFile)).isRegularFile();
        assertThat(Path.of(block.file)).hasSize(FILE_BYTES);
        assertThat(block.device).isEqualTo(BlockCall.UNRESOLVED);

        Future<String> read = step();
        Event opened = agent.awaitHeard("opened", 1).get(0);
        BlockCall call = BlockCall.decode(opened.call());
        assertThat(List.of(call.file, call.start, call.end)).isEqualTo(List.of(block.file, 1001L, 5_000_000L));
        for (int chunk = 0; chunk < 3; chunk++) {
            assertThat(agent.awaitHeard("asked", chunk + 1).get(chunk).number(1))
                    .isEqualTo(chunk);
            agent.orders().release(opened.number(1), chunk);
        }
        assertThat(read.get()).isEqualTo("right");
        agent.awaitHeard("disconnected", 1);
        assertThat(agent.heard("asked"))
                .hasSize(3)
                .anyMatch(asked -> asked.fields().get(2).equals(true));

        Future<String> abandoned = step();
        Event stream = agent.awaitHeard("opened", 2).get(1);
        assertThat(BlockCall.decode(stream.call()).end).isEqualTo(FILE_BYTES);
        agent.orders().release(stream.number(1), Orders.ALL);
        assertThat(abandoned.get()).isEqualTo("right");
        agent.awaitHeard("disconnected", 2);
        assertThat(agent.heard("stoodAside")).isEmpty();
    }

    /** The DataNode would fetch the rest from the disk by itself, out of turn. */
    @Test
    void noPacketReachesIntoAChunkThatIsHeld() throws Exception {
        host.startHdfs("write", "range:1001:5000000");
        MockAgent agent = host.agent(LONG, LONG);
        Path block = Path.of(write(agent).file);
        byte[] bytes = Files.readAllBytes(block);
        Future<String> read = step();
        long stream = agent.awaitHeard("asked", 1).get(0).number(0);

        try (RandomAccessFile file = new RandomAccessFile(block.toFile(), "rw")) {
            int heldFrom = 1001 + BlockCall.CHUNK_BYTES;
            // Linux would clear the rest of the last page, which the socket may still hold.
            int cut = (heldFrom + 4095) / 4096 * 4096;
            file.setLength(cut);
            agent.orders().release(stream, 0);
            agent.awaitHeard("asked", 2);
            file.seek(cut);
            file.write(bytes, cut, bytes.length - cut);
        }
        agent.orders().release(stream, Orders.ALL);

        assertThat(read.get()).isEqualTo("right");
        assertThat(agent.heard("opened")).hasSize(1);
    }

    /** Otherwise a cold block's reader would wait for the disk twice. */
    @Test
    void theAgentHearsOfAReadBeforeTheDataNodeReadsTheHeadOfItsChecksums() throws Exception {
        host.startHdfs("write");
        MockAgent agent = host.agent(LONG, LONG);
        BlockCall block = write(agent);
        byte[] noHeader = new byte[100];
        Arrays.fill(noHeader, (byte) -1);
        Files.write(Path.of(block.checksumFile), noHeader);

        assertThat(SmallHdfsClient.take(host.port(), "/table", "range:0:5000000"))
                .contains("Exception");

        assertThat(BlockCall.decode(agent.awaitHeard("opened", 1).get(0).call()).file)
                .isEqualTo(block.file);
        agent.awaitHeard("disconnected", 1);
    }

    @Test
    void aReadEndsThoughItsAgentNeverReleasesOrFallsSilentOrDies() throws Exception {
        String all = "stream:0:" + FILE_BYTES;
        host.startHdfs("write", "range:0:5000000", all, all);
        MockAgent stubborn = host.agent(Duration.ofMillis(500), LONG);
        write(stubborn);
        assertThat(step().get()).isEqualTo("right");
        stubborn.awaitHeard("ended", 1);
        assertThat(stubborn.heard("passed")).anyMatch(passed -> passed.fields().get(2) == Reason.LIMIT);
        stubborn.close();

        MockAgent agent = host.agent(LONG, LONG);
        Future<String> read = step();
        agent.awaitHeard("asked", 1);
        agent.renewing(false);
        assertThat(read.get()).isEqualTo("right");

        agent.renewing(true);
        read = step();
        agent.awaitHeard("opened", 2);
        agent.close();
        assertThat(read.get()).isEqualTo("right");
    }

    @Test
    void theHoldsOfOneReadComeToUnderFourSeconds() throws Exception {
        host.startHdfs("write", "stream:0:" + FILE_BYTES);
        MockAgent agent = host.agent(LONG, LONG);
        write(agent);

        Future<String> read = step();
        long stream = agent.awaitHeard("opened", 1).get(0).number(1);
        for (int chunk = 0; chunk < 4; chunk++) {
            agent.awaitHeard("asked", chunk + 1);
            Thread.sleep(1000);
            agent.orders().release(stream, chunk);
        }

        assertThat(read.get(20, SECONDS)).isEqualTo("right");
    }

    @Test
    void aShortReadIsLeftAloneUnlessItIsOfAFooter() throws Exception {
        host.startHdfs("write", "range:100000:165536", "range:" + (FILE_BYTES - 8) + ":" + FILE_BYTES);
        MockAgent agent = host.agent(Duration.ofMillis(500), LONG);
        write(agent);

        assertThat(List.of(step().get(), step().get())).containsOnly("right");

        assertThat(BlockCall.decode(agent.awaitHeard("opened", 1).get(0).call()).start)
                .isEqualTo(FILE_BYTES - 8);
    }

    @ParameterizedTest
    @ValueSource(strings = {"no-read-ahead:1000:2000", "rebuild"})
    void aStreamWithNoReadAheadAndTheReadOfARebuildAreLeftAlone(String read) throws Exception {
        host.startHdfs("write", read, "stream:5000:6000");
        MockAgent agent = host.agent(Duration.ofMillis(500), LONG);
        write(agent);

        assertThat(List.of(step().get(), step().get())).containsOnly("right");

        assertThat(BlockCall.decode(agent.awaitHeard("opened", 1).get(0).call()).start)
                .isEqualTo(5000);
        assertThat(agent.heard("stoodAside")).isEmpty();
    }

    @Test
    void aHeldReadEndsThoughItsBlockHasGoneMeanwhile() throws Exception {
        host.startHdfs("write", "range:0:5000000");
        MockAgent agent = host.agent();
        BlockCall block = write(agent);
        Future<String> read = step();
        long stream = agent.awaitHeard("asked", 1).get(0).number(0);

        Files.move(Path.of(block.file).getParent(), home.resolve("away"));
        agent.orders().release(stream, Orders.ALL);

        assertThat(read.get()).isEqualTo("right");
    }

    @Test
    void writesAndReadsAreToldOfWithNoLookAtTheirDisk() throws Exception {
        host.startHdfs("write", "range:0:5000000", "lookers");
        MockAgent agent = host.agent(Duration.ofMillis(500), LONG);
        BlockCall block = write(agent);

        assertThat(step().get()).isEqualTo("right");

        assertThat(BlockCall.decode(agent.awaitHeard("opened", 1).get(0).call()).file)
                .isEqualTo(block.file);
        agent.awaitHeard("disconnected", 1);
        assertThat(step().get()).isEqualTo("DataNode");
    }

    /** A hung disk would stop whatever did, and a mapping would stop the whole JVM. */
    @Test
    void theHookHasNoCodeThatCouldLookAtABlocksFile() throws Exception {
        StringWriter code = new StringWriter();
        try (Stream<Path> classes = Files.list(Path.of("target/classes/io/foreflow/hook/hdfs"))) {
            String[] arguments = Stream.concat(Stream.of("-c", "-p"), classes.map(Path::toString))
                    .toArray(String[]::new);
            ToolProvider.findFirst("javap").orElseThrow().run(new PrintWriter(code), new PrintWriter(code), arguments);
        }

        assertThat(Pattern.compile("Method (java/(nio/|io/File|io/RandomAccessFile)[^:]*)")
                        .matcher(code.toString())
                        .results()
                        .map(call -> call.group(1)))
                .containsOnly("java/io/File.getAbsolutePath");
    }

    @Test
    void noReadIsHeldWhileTheDataNodeIsShortOfThreads() throws Exception {
        host.startHdfs("write", "crowd", "range:0:5000000");
        MockAgent agent = host.agent();
        write(agent);

        assertThat(List.of(step().get(), step().get())).containsOnly("right");

        assertThat(agent.heard("opened")).isEmpty();
        assertThat(agent.awaitHeard("stoodAside", 1).toString()).contains("over half of its 64 clients");
    }

    private BlockCall write(MockAgent agent) throws Exception {
        assertThat(step().get()).isEqualTo("right");
        return BlockCall.decode(agent.awaitHeard("accepted", 1).get(0).call());
    }

    private Future<String> step() {
        FutureTask<String> answer = new FutureTask<>(host.server()::ask);
        new Thread(answer).start();
        return answer;
    }
}
