package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.files.Part;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host with 100,000 outputs of 10,000 partitions, whose indexes would take 8 GB if they were all in memory. */
@Tag("long")
class LargeHostTest implements Observer {
    private static final ExecutorId EXECUTOR = new ExecutorId("app-1", "0");
    private static final int OUTPUTS = 100_000;
    private static final int PARTITIONS = 10_000;
    private static final int LINKS_PER_FILE = 20_000;
    private static final int WAVE = 20;
    private static final int CALLS_AT_ONCE = 250;

    private final AtomicInteger written = new AtomicInteger();

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        written.incrementAndGet();
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {}

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {}

    @Test
    void staysSmallAndLabelsEveryFetch(@TempDir Path root) throws Exception {
        Path directory = writeIndexes(root);
        long baseBytes = heapBytes();
        ExecutorService loop = Executors.newSingleThreadExecutor();
        Adapter adapter = Adapters.open(
                new FrameworkSettings(Framework.SPARK, List.of(root), List.of(root.resolve("work"))), loop, this);
        Files.write(
                Files.createDirectories(root.resolve("work/app-1/0")).resolve("stderr"),
                List.of("Created local directory at " + directory, "Starting executor ID 0 on host h0"));
        long startedNanos = System.nanoTime();
        loop.submit(adapter::watch).get();
        await().atMost(Duration.ofMinutes(5)).until(() -> written.get() == OUTPUTS);
        System.out.printf("found every output in %.1f s%n", (System.nanoTime() - startedNanos) / 1e9);

        for (int partition = 0; partition < WAVE; partition++) {
            long nanos = fetchEveryOutput(adapter, loop, partition);
            System.out.printf("reducer %d: %.0f fetches/s%n", partition, OUTPUTS * 1e9 / (double) nanos);
        }
        long usedBytes = heapBytes() - baseBytes;
        System.out.printf("heap: %d MB%n", usedBytes / 1_000_000);
        assertThat(usedBytes).isLessThan(150_000_000);
        loop.submit(adapter::close).get();
        loop.shutdown();
    }

    /** One call for each block, which is the worst case. Returns the time, with that of the encoding. */
    private static long fetchEveryOutput(Adapter adapter, ExecutorService loop, int partition) throws Exception {
        long startedNanos = System.nanoTime();
        Calls calls = adapter.callsOf("spark").orElseThrow();
        BlockingQueue<List<Long>> sizes = new LinkedBlockingQueue<>();
        for (int first = 0; first < OUTPUTS; first += CALLS_AT_ONCE) {
            IntStream maps = IntStream.range(first, first + CALLS_AT_ONCE);
            loop.execute(() -> maps.forEach(
                    map -> calls.opening(Wire.fetch(EXECUTOR, 0, map, false, partition), OptionalInt.empty())
                            .orElseThrow()
                            .resolve(blocks -> sizes.add(
                                    blocks.stream().map(Block::sizeBytes).toList()))));
            for (int call = 0; call < CALLS_AT_ONCE; call++) {
                assertThat(sizes.poll(10, TimeUnit.SECONDS)).containsExactly(10L);
            }
        }
        return System.nanoTime() - startedNanos;
    }

    /** Hard links stand for distinct files, to spare the disk. */
    private static Path writeIndexes(Path root) throws IOException {
        ByteBuffer offsets = ByteBuffer.allocate((PARTITIONS + 1) * Long.BYTES);
        LongStream.rangeClosed(0, PARTITIONS).forEach(partition -> offsets.putLong(10 * partition));
        Path directory = root.resolve("blockmgr-0");
        BlockPaths paths = new BlockPaths(1, BlockPaths.DEFAULT_SUBDIRECTORIES);
        Path original = null;
        for (int map = 0; map < OUTPUTS; map++) {
            if (map % LINKS_PER_FILE == 0) {
                original = Files.write(root.resolve("original" + map), offsets.array());
            }
            for (Part.Kind kind : Part.Kind.values()) {
                Path file = paths.resolve(directory, new ShuffleFile(new OutputId(0, map), kind).name());
                Files.createDirectories(file.getParent());
                Files.createLink(file, original);
            }
        }
        return directory;
    }

    private static long heapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
