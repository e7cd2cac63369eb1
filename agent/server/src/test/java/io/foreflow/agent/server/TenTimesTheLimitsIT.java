package io.foreflow.agent.server;

import static io.foreflow.agent.server.AgentProcess.SOON;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.EventCodec;
import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Knock;
import io.foreflow.hook.protocol.Outbox;
import io.foreflow.hook.protocol.Pipes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * An agent with the shipped options gets ten times each bound of docs/internals/agent.md. It must stay up, and manage a new job once
 * the others have gone. The files are links in {@code /dev/shm}, which take up to 2 GB of the kernel's memory.
 */
@Tag("long")
@Timeout(1200)
class TenTimesTheLimitsIT {
    private static final int TIMES = 10;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private Path root;
    private AgentProcess agent;
    private Process process;
    private Events hook;
    private long streams;
    private long blockBytes = 1;

    @BeforeEach
    void start() throws Exception {
        root = Files.createTempDirectory(Path.of("/dev/shm"), "foreflow-limits");
        agent = new AgentProcess(root);
        process = agent.start("", "@" + Path.of("../jvm.options").toAbsolutePath());
        // Far more than a real hook's, which would give the agent up and so spare it the rest.
        Outbox outbox = new Outbox(1 << 27);
        Pipes pipes = Knock.connect(root.resolve("hook"), refusal -> {});
        threads.submit(() -> Channels.newInputStream(pipes.in()).transferTo(OutputStream.nullOutputStream()));
        threads.submit(() -> {
            try (pipes) {
                outbox.drainTo(pipes.out());
            }
            return null;
        });
        hook = new EventCodec(outbox);
        hook.hello(Events.VERSION, 77);
        hook.replayed();
        InetSocketAddress here = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        hook.connected(1, "spark", here, here);
    }

    @AfterEach
    void stop() throws Exception {
        agent.close();
        threads.shutdownNow();
        AgentProcess.shell("rm -rf " + root);
    }

    @Test
    void mapOutputsAndFiles() throws Exception {
        Path index = index(200);
        for (int application = 0; application < TIMES; application++) {
            Path directory = register("app" + application);
            for (int shuffle = 0; shuffle < 250_000; shuffle++) {
                write(directory, shuffle, 0, index);
            }
        }
        expectNamed("map_outputs");
        expectToSettle();
        expectToManage("bystander");
        expectToRecover();
    }

    @Test
    void blocksOffsetsAndProfiles() throws Exception {
        Path index = index(16_000);
        for (int application = 0; application < 8 * TIMES; application++) {
            Path directory = register("app" + application);
            for (int map = 0; map < 1000; map++) {
                write(directory, map % 10, map, index);
            }
            int outputs = 1000 * (application + 1);
            SOON.until(() -> agent.status().at("/sight/outputs").asInt() == outputs);
            for (int map = 0; map < 1000; map++) {
                fetch("app" + application, map % 10, map, 15_999);
            }
        }
        expectToRecover();
    }

    @Test
    void partitions() throws Exception {
        write(register("app"), 0, 0, index(TIMES << 18));
        expectNamed("partitions");
        expectToRecover();
    }

    @Test
    void directories() throws Exception {
        for (int application = 0; application < TIMES * 2048; application++) {
            Path directory = register("app" + application);
            for (int subdirectory = 0; subdirectory < 64; subdirectory++) {
                Files.createDirectory(directory.resolve("%02x".formatted(subdirectory)));
            }
        }
        expectToRecover();
    }

    @Test
    void executors() throws Exception {
        Path index = index(2);
        for (int application = 0; application < TIMES * 16_384; application++) {
            write(register("app" + application), 0, 0, index);
        }
        expectToRecover();
    }

    @Test
    void logsAndTheirText() throws Exception {
        Path text = agent.files.write("text", "x".repeat(4000));
        for (int log = 0; log < TIMES * 32_768; log++) {
            Path container = Files.createDirectories(root.resolve("work/app" + log / 4096 + "/" + log));
            Files.createLink(container.resolve("stderr"), text);
        }
        expectNamed("log_text");
        expectToRecover();
    }

    @Test
    void taskFiles() throws Exception {
        Path directory = Files.createDirectory(register("app").resolve("00"));
        Path content = index(1);
        for (int file = 0; file < TIMES * 32_768; file++) {
            Files.createLink(directory.resolve("temp_shuffle_" + new UUID(0, file)), content);
            Files.createLink(directory.resolve("shuffle_0_0_0.data." + new UUID(0, file)), content);
        }
        expectNamed("task_files");
        expectToRecover();
    }

    private void expectNamed(String limit) {
        SOON.untilAsserted(() -> assertThat(agent.log()).contains("limit of " + limit));
    }

    private void expectToSettle() throws Exception {
        AtomicReference<Object> outputs = new AtomicReference<>(-1);
        SOON.atMost(Duration.ofMinutes(5)).pollInterval(Duration.ofSeconds(5)).until(() -> {
            Object now = process.isAlive() ? agent.status().at("/sight/outputs") : -1;
            return now.equals(outputs.getAndSet(now));
        });
        assertThat(process.isAlive()).as("the agent runs").isTrue();
    }

    private void expectToRecover() throws Exception {
        expectToSettle();
        AgentProcess.shell("find %s/disk %1$s/work -mindepth 1 -delete".formatted(root));
        expectToManage("later");
    }

    private void expectToManage(String application) throws Exception {
        // More than all that has been fetched before.
        blockBytes *= 1_000_000;
        write(register(application), 0, 0, index(2));
        SOON.pollInterval(Duration.ofSeconds(1)).until(() -> {
            fetch(application, 0, 0, 0);
            return agent.status().at("/traffic/managed_bytes").asLong() >= blockBytes;
        });
    }

    private Path index(int partitions) throws IOException {
        ByteBuffer offsets = ByteBuffer.allocate((partitions + 1) * Long.BYTES);
        LongStream.rangeClosed(0, partitions).forEach(at -> offsets.putLong(at * blockBytes));
        return Files.write(Files.createTempFile(root, "index", ""), offsets.array());
    }

    /** Nothing is really sent, so the index can stand for the data too. */
    private static void write(Path directory, int shuffle, int map, Path index) throws IOException {
        for (String kind : new String[] {"data", "index"}) {
            String name = "shuffle_" + shuffle + "_" + map + "_0." + kind;
            Path subdirectory = directory.resolve("%02x".formatted(Math.abs((long) name.hashCode()) % 64));
            subdirectory.toFile().mkdir();
            Files.createLink(subdirectory.resolve(name), index);
        }
    }

    private Path register(String application) throws IOException {
        Path directory = Files.createDirectory(root.resolve("disk/blockmgr-" + application));
        hook.accepted(
                "spark",
                0,
                ByteBufUtil.getBytes(
                        text(call(2, application, directory.toString()).writeInt(64), "sort")));
        return directory;
    }

    private void fetch(String application, int shuffle, int map, int partition) {
        long stream = ++streams;
        String block = "shuffle_" + shuffle + "_" + map + "_" + partition;
        hook.opened(1, stream, 1, 0, 0, ByteBufUtil.getBytes(call(0, application, block)));
        hook.asked(stream, 0, false, false);
        hook.answered(stream, 0, blockBytes);
        hook.ended(stream);
    }

    /** Spark's calls to register an executor and to open blocks begin alike. */
    private static ByteBuf call(int type, String application, String item) {
        return text(
                text(text(Unpooled.buffer().writeByte(type), application), "0").writeInt(1), item);
    }

    private static ByteBuf text(ByteBuf out, String text) {
        return out.writeInt(text.length()).writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
