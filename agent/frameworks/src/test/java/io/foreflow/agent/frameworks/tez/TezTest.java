package io.foreflow.agent.frameworks.tez;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.hadoop.SpillIndexTest;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TezTest implements Observer {
    private static final String APPLICATION = "application_17_0001";
    private static final String FIRST = "attempt_17_0001_3_00_000002_0_10003";
    private static final String SPILL = "attempt_17_0001_3_00_000005_1_10009_2";

    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final Queue<String> events = new ArrayDeque<>();

    @TempDir
    private Path host;

    private Adapter adapter;

    @BeforeEach
    @Timeout(60)
    void open() throws Exception {
        List<Path> disks = List.of(Files.createDirectory(host.resolve("disk")));
        List<Path> logs = List.of(Files.createDirectory(host.resolve("logs")));
        adapter = Adapters.open(new FrameworkSettings(Framework.YARN, disks, logs), loop::add, this);
        write(FIRST, 10, 20, 30, 30, 50, 60);
        logLocal(APPLICATION, 4, FIRST, 50);
        adapter.watch();
        assertThat(next()).isEqualTo("output of 3_00:6");
        // Lines count only from when the watch has begun, and the one above is older.
        while (events.isEmpty()) {
            logLocal(APPLICATION, 0, FIRST, 10);
            Runnable task = loop.poll(20, TimeUnit.MILLISECONDS);
            if (task != null) {
                task.run();
            }
        }
        assertThat(next()).isEqualTo("reads 0 of 3_00:6");
    }

    @AfterEach
    void close() {
        adapter.close();
    }

    @Test
    void aRequestNamesWholeOutputsAndPipelinedSpills() throws Exception {
        write(SPILL, 1, 2, 3, 4, 5, 6);
        assertThat(next()).isEqualTo("output of 3_00:6");

        List<Block> blocks = fetch(4, FIRST + "," + SPILL + "&keepAlive=true");

        assertThat(blocks).extracting(Block::sizeBytes).containsExactly(50L, 5L);
        assertThat(blocks)
                .extracting(Block::output)
                .noneMatch(MapOutput::isFetchedByOwnHost)
                .noneMatch(MapOutput::mayBeBroadcast);
    }

    @Test
    void aVertexsBroadcastIsAShuffleOfItsOwn() throws Exception {
        String broadcast = FIRST.replace("10003", "10004");
        write(broadcast, 70);

        assertThat(next()).isEqualTo("output of 3_00:1");
        assertThat(fetch(0, broadcast).get(0).output().mayBeBroadcast()).isTrue();
    }

    @Test
    void eachTaskOfAReusedContainerReadsItsOwnPartitionUntilItEnds() throws Exception {
        for (int task : List.of(3, 2)) {
            logLocal(APPLICATION, task, FIRST, 30);
            assertThat(next()).isEqualTo("reads " + task + " of 3_00:6");
            log(APPLICATION, task, "|task.TezTaskRunner2|: TaskRunnerResult for attempt_17_0001_3_01_000003_0 : ");
            assertThat(next()).isEqualTo("has read " + task);
        }
    }

    @Test
    void aTaskWithARangeIsPlacedBySizesThatOnlyOnePartitionHas() throws Exception {
        write(SPILL, 1, 2, 3, 4, 5, 6);
        assertThat(next()).isEqualTo("output of 3_00:6");

        logLocal(APPLICATION, 1, FIRST, 30);
        logLocal(APPLICATION, 1, FIRST, 60);
        logLocal(APPLICATION, 1, SPILL + ", 1, 2", 4);

        assertThat(List.of(next(), next())).containsExactly("reads 5 of 3_00:6", "reads 3 of 3_00:6");
    }

    @Test
    void aLogSaysNothingOfAnotherApplicationsOutputs() throws Exception {
        logLocal("application_17_0002", 1, FIRST, 20);

        loop.poll(20, TimeUnit.SECONDS).run();
        logLocal(APPLICATION, 5, FIRST, 60);

        assertThat(next()).isEqualTo("reads 5 of 3_00:6");
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        events.add("output of " + labelOf(output.shuffle()));
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {}

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        events.add("reads " + firstPartition + " of " + labelOf(shuffle));
    }

    @Override
    public void reducerEnded(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        events.add("has read " + firstPartition);
    }

    private static String labelOf(Shuffle shuffle) {
        return shuffle.name().replace(APPLICATION + "/", "");
    }

    private String next() throws InterruptedException {
        while (events.isEmpty()) {
            loop.poll(20, TimeUnit.SECONDS).run();
        }
        return events.remove();
    }

    /** Only for outputs that the watcher has reported, since a search for others has a time limit. */
    private List<Block> fetch(int partition, String maps) throws InterruptedException {
        String request = "/mapOutput?job=job_17_0001&dag=3&reduce=" + partition + "&map=" + maps;
        List<List<Block>> answers = new ArrayList<>();
        adapter.callsOf("hadoop")
                .flatMap(calls -> calls.opening(request.getBytes(ISO_8859_1), OptionalInt.empty()))
                .orElseThrow()
                .resolve(answers::add);
        return answers.get(0);
    }

    private void write(String name, long... sizes) throws IOException {
        Path directory =
                Files.createDirectories(host.resolve("disk/usercache/ann/appcache/" + APPLICATION + "/output/" + name));
        Files.createFile(directory.resolve("file.out"));
        Files.write(directory.resolve("file.out.index"), SpillIndexTest.index(sizes));
    }

    private void logLocal(String application, int task, String output, long sizeBytes) throws IOException {
        log(
                application,
                task,
                "Completed fetch for attempt: {7, 0, " + output + "} to DISK_DIRECT, csize=" + sizeBytes + ", dsize=9");
    }

    private void log(String application, int task, String line) throws IOException {
        Path container = Files.createDirectories(host.resolve("logs/" + application + "/container_2"));
        Files.writeString(
                container.resolve("syslog_attempt_17_0001_3_01_00000" + task + "_0"),
                line + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
    }
}
