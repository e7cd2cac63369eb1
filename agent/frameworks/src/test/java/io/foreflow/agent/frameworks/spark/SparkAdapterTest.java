package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.Transcript;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkAdapterTest implements Observer {
    private static final ExecutorId EXECUTOR = new ExecutorId("app-1", "0");

    @TempDir
    Path root;

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final Map<Long, MapOutput> outputs = new ConcurrentHashMap<>();
    private final List<String> reducers = new CopyOnWriteArrayList<>();
    private List<Path> directories;
    private int subdirectories = 64;
    private Adapter adapter;

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        outputs.put(output.attempt(), output);
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        outputs.remove(output.attempt());
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        reducers.add(shuffle.name() + ":" + firstPartition);
    }

    @BeforeEach
    void open() throws IOException {
        // The executor's order is not the operator's.
        directories = blockManagers("a");
        adapter = Adapters.open(
                new FrameworkSettings(
                        Framework.SPARK,
                        List.of(root.resolve("d0"), root.resolve("d1")),
                        List.of(root.resolve("work"))),
                loop,
                this);
    }

    @AfterEach
    void close() throws Exception {
        loop.submit(adapter::close).get();
        loop.shutdown();
    }

    @Test
    void followsOutputsFromBeforeTheWatchUntilTheyAreDeleted() throws Exception {
        logStart();
        log(
                "INFO Executor: Running task 1.0 in stage 1.0 (TID 1)",
                "Don't have map outputs for shuffle 0, fetching them");
        Path index = write(directories, 1, 10);
        Files.write(index.resolveSibling("shuffle_0_98_0.index.5e1f"), new byte[16]);
        Files.write(index.resolveSibling("shuffle_0_99_0.index"), new byte[13]);
        loop.submit(adapter::watch).get();
        for (int map = 2; map <= 200; map++) {
            write(directories, map, 10);
        }
        await().until(() -> outputs.size() == 200);
        for (MapOutput output : outputs.values()) {
            assertThat(adapter.fileOf(output)).exists().startsWith(root.resolve("d" + output.disk()));
            assertThat(loop.submit(() -> output.sizeBytes(1, 3)).get()).isEqualTo(20);
        }
        assertThat(reducers).isEmpty();

        Files.delete(index);
        await().until(() -> !outputs.containsKey(1L));
        try (Stream<Path> tree = Files.walk(root.resolve("d0"))) {
            tree.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
        }
        await().until(outputs::isEmpty);
    }

    @Test
    void hearsReducersInLogsThatAppearLaterAndRollOver() throws Exception {
        loop.submit(adapter::watch).get();
        logStart();
        write(directories, 1, 10);
        await().until(() -> outputs.size() == 1);
        log(
                "x".repeat(100_000),
                "INFO Executor: Running task 2.0 in stage 1.0 (TID 9)",
                "Don't have map outputs for shuffle 0, fetching them");
        await().until(() -> reducers.equals(List.of("app-1/0:2")));
        Files.move(root.resolve("work/app-1/0/stderr"), root.resolve("work/app-1/0/stderr--1"));
        log("INFO Executor: Running task 3.0 in stage 1.0 (TID 10)");
        await().until(() -> reducers.equals(List.of("app-1/0:2", "app-1/0:3")));
    }

    @Test
    void missesNothingWhenEventsOverflow() throws Exception {
        logStart();
        Path first = write(directories, 0, 10);
        loop.submit(adapter::watch).get();
        await().until(() -> outputs.size() == 1);
        // A stalled loop holds the watcher up, and the JDK keeps 512 events for a directory.
        Semaphore stall = new Semaphore(0);
        loop.execute(stall::acquireUninterruptibly);
        for (int map = 1; map <= 400; map++) {
            write(directories, map, 10);
        }
        for (int i = 0; i < 2000; i++) {
            Files.createFile(first.resolveSibling("temp_shuffle_" + i));
        }
        Files.delete(first);
        for (int map = 401; map <= 1000; map++) {
            write(directories, map, 10);
        }
        stall.release();
        await().until(() -> outputs.size() == 1000 && !outputs.containsKey(0L));
        assertThat(loop.submit(adapter::sight).get().rescans()).isPositive();
    }

    @Test
    void resolvesBlocksFromARegistration() throws Exception {
        write(directories, 5, 10);
        write(blockManagers("b"), 5, 99);
        loop.submit(adapter::watch).get();
        converse(Wire.call(1, Wire.register(EXECUTOR, directories)), Wire.reply(1, new byte[0]));
        await().until(() -> outputs.size() == 1);
        assertThat(fetch(5)).containsExactly("asked 1-2 of 10");
    }

    @Test
    void resolvesBlocksFromTheLogAfterARestart() throws Exception {
        logStart();
        write(directories, 5, 10);
        write(blockManagers("b"), 5, 99);
        assertThat(fetch(5)).containsExactly("asked 1-2 of 10");
    }

    @ParameterizedTest
    @CsvSource({"1, true", "10, true", "32, false", "128, true", "256, false"})
    void worksOutTheNumberOfSubdirectoriesAfterARestart(int number, boolean logged) throws Exception {
        subdirectories = number;
        if (logged) {
            logStart();
        }
        for (int map = 0; map < 12; map++) {
            write(directories, 37L * map, 10);
            assertThat(fetch(37L * map)).containsExactly("asked 1-2 of 10");
        }
        assertThat(outputs.values()).hasSize(12).allSatisfy(output -> assertThat(adapter.fileOf(output))
                .exists());
    }

    @Test
    void knowsWhichMapOfASqlJobWroteAnOutput() throws Exception {
        loop.submit(adapter::watch).get();
        logStart();
        write(directories, 1, 10);
        await().until(() -> outputs.size() == 1);
        log(
                "Running task 4.0 in stage 1.0 (TID 9)",
                "Running task 0.0 in stage 0.1 (TID 10)",
                "Code generated in 1 ms");
        await().until(() -> loop.submit(() -> outputs.values().stream().allMatch(MapOutput::isAdaptive))
                .get());
        write(directories, 9, 10);
        write(directories, 10, 10);
        await().until(() -> outputs.size() == 3);
        assertThat(outputs.values())
                .extracting(output -> output.attempt() + " at " + output.place())
                .containsExactlyInAnyOrder("1 at -1", "9 at 4", "10 at -1");
    }

    @Test
    void searchesWhenThereIsNoLogAndThenWatchesWhatItFound() throws Exception {
        loop.submit(adapter::watch).get();
        for (int map = 0; map < 20; map++) {
            write(directories, map, 10);
        }
        assertThat(fetch(5)).containsExactly("asked 1-2 of 10");
        // This one is in the other directory.
        assertThat(fetch(6)).containsExactly("asked 1-2 of 10");
        await().until(() -> outputs.size() == 20);
    }

    @Test
    void doesNotGuessBetweenTwoApplicationsFiles() throws Exception {
        write(directories, 5, 10);
        write(blockManagers("b"), 5, 99);
        assertThat(fetch(5)).isEmpty();
        assertThat(loop.submit(adapter::sight).get().unresolvedBlocks()).isEqualTo(1);
    }

    private List<String> fetch(long map) throws Exception {
        return converse(Wire.call(1, Wire.fetch(EXECUTOR, 0, map, false, 1)), Wire.handle(1, 50, 1), Wire.ask(50, 0));
    }

    /** Returns once the client's bytes have all been passed on, which may take a lookup. */
    private List<String> converse(byte[] call, byte[] reply, byte[]... more) throws Exception {
        Transcript transcript = new Transcript();
        Conversation conversation = adapter.serve(transcript);
        loop.execute(() -> {
            conversation.fromClient(Unpooled.wrappedBuffer(call));
            conversation.fromServer(Unpooled.wrappedBuffer(reply));
            conversation.fromClient(Unpooled.wrappedBuffer(more));
        });
        await().pollInterval(Duration.ofMillis(2))
                .until(() -> transcript.toServer.size() == call.length + Wire.join(more).length);
        loop.submit(conversation::close).get();
        return transcript.events;
    }

    private List<Path> blockManagers(String name) throws IOException {
        return List.of(
                Files.createDirectories(root.resolve("d1/spark-1/executor-1/blockmgr-" + name + "1")),
                Files.createDirectories(root.resolve("d0/spark-0/executor-0/blockmgr-" + name + "0")));
    }

    private void logStart() throws IOException {
        for (Path directory : directories) {
            log("INFO DiskBlockManager: Created local directory at " + directory);
        }
        log("INFO Executor: Starting executor ID 0 on host h0");
    }

    private void log(String... lines) throws IOException {
        Path file = Files.createDirectories(root.resolve("work/app-1/0")).resolve("stderr");
        Files.write(file, List.of(lines), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** Writes an output of three equal partitions as Spark does, and returns its index. */
    private Path write(List<Path> directories, long map, long blockBytes) throws IOException {
        ByteBuffer offsets = ByteBuffer.allocate(32);
        LongStream.rangeClosed(0, 3).forEach(partition -> offsets.putLong(partition * blockBytes));
        Path index = place(directories, "shuffle_0_" + map + "_0.index", offsets.array());
        place(directories, "shuffle_0_" + map + "_0.data", new byte[(int) (3 * blockBytes)]);
        return index;
    }

    private Path place(List<Path> directories, String name, byte[] content) throws IOException {
        int hash = (int) Math.abs((long) name.hashCode());
        Path parent =
                Files.createDirectories(directories.get(hash % 2).resolve("%02x".formatted(hash / 2 % subdirectories)));
        return Files.move(Files.write(parent.resolve(name + ".tmp"), content), parent.resolve(name));
    }
}
