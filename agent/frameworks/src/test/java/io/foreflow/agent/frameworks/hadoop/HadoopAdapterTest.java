package io.foreflow.agent.frameworks.hadoop;

import static io.foreflow.agent.frameworks.hadoop.SpillIndexTest.index;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.OddFiles;
import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.InlineLookups;
import io.foreflow.agent.frameworks.yarn.YarnAdapter;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HadoopAdapterTest implements Observer {
    private static final String MAP = "attempt_17_0001_m_000002_1";
    private static final String OUTPUT = "usercache/ann/appcache/application_17_0001/output/" + MAP;
    private static final String REQUEST = "/mapOutput?job=job_17_0001&reduce=1&map=" + MAP;

    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final Queue<String> events = new ArrayDeque<>();
    private final Set<Integer> reducers = new HashSet<>();

    @TempDir
    private Path host;

    private Adapter adapter;

    @BeforeEach
    void open() throws IOException {
        List<Path> disks = List.of(Files.createDirectory(host.resolve("0")), Files.createDirectory(host.resolve("1")));
        adapter = Adapters.open(new FrameworkSettings(Framework.HADOOP, disks, List.of()), loop::add, this);
    }

    @AfterEach
    void close() {
        adapter.close();
    }

    @Test
    void reportsAnOutputOnceItsIndexIsWholeAndOnTheDiskOfItsData() throws Exception {
        adapter.watch();
        byte[] index = index(10, 200, 30);
        append("1/" + OUTPUT + "/file.out", new byte[240]);
        // This much has the length of a whole index of two partitions.
        Path file = append("0/" + OUTPUT + "/file.out.index", Arrays.copyOf(index, 56));
        launch("container_1", "attempt_17_0001_r_000007_0 3 1>stdout");
        assertThat(next()).isEqualTo("reducer 7 of job_17_0001/0");

        append("0/" + OUTPUT + "/file.out.index", Arrays.copyOfRange(index, 56, index.length));
        assertThat(next()).isEqualTo("3 partitions, 240 bytes, disk 1");
        Files.delete(file);
        assertThat(next()).isEqualTo("removed");
    }

    @Test
    void waitsForAScriptsWholeLineAndIgnoresMaps() throws Exception {
        adapter.watch();
        launch("container_1", "attempt_17_0001_m_000001_0 3");
        Path script = launch("container_2", "attempt_17_0001_r_000012_");
        Files.writeString(script, "0 4 1>stdout", StandardOpenOption.APPEND);
        assertThat(next()).isEqualTo("reducer 12 of job_17_0001/0");
    }

    /** It searches on the test's thread, since a busy machine can pass the time limit of a search in the background. */
    @Test
    void findsAnOutputThatARequestNamesFirst() throws Exception {
        adapter.close();
        adapter = new HadoopAdapter(
                InlineLookups.over(List.of(host.resolve("0"), host.resolve("1")), loop::add),
                this,
                YarnAdapter.ON_SHUFFLE_HANDLER);
        assertThat(blocksOf(Calls.Opening::recall)).isEmpty();
        assertThat(blocksOf(Calls.Opening::resolve)).isEmpty();
        assertThat(adapter.sight().unresolvedBlocks()).isEqualTo(1);

        Path data = append("0/" + OUTPUT + "/file.out", new byte[210]);
        Path index = append("1/" + OUTPUT + "/file.out.index", index(10, 200));
        List<Block> known = blocksOf(Calls.Opening::resolve);

        assertThat(known)
                .extracting(Block::firstPartition, Block::endPartition, Block::sizeBytes)
                .containsExactly(tuple(1, 2, 200L));
        assertThat(adapter.fileOf(known.get(0).output())).isEqualTo(data);
        assertThat(((IndexedOutput) known.get(0).output()).indexPath())
                .contains(new IndexedOutput.IndexPath(1, index, Files.size(index)));
        assertThat(events).containsExactly("2 partitions, 210 bytes, disk 0");
    }

    @Test
    void readsAheadOnlyWhileAShuffleHandlerIsHooked() throws Exception {
        append("0/" + OUTPUT + "/file.out", new byte[210]);
        append("1/" + OUTPUT + "/file.out.index", index(10, 200));
        adapter.watch();
        assertThat(next()).isEqualTo("2 partitions, 210 bytes, disk 0");
        MapOutput output = blocksOf(Calls.Opening::resolve).get(0).output();

        calls().hooked(true);
        assertThat(output.isFetchedThroughAgent()).isTrue();
        calls().hooked(false);
        assertThat(output.isFetchedThroughAgent()).isFalse();
    }

    @Test
    void believesNoJobsHookAndLeavesOtherFrameworksRequestsAlone() {
        assertThat(calls().opening(REQUEST.getBytes(ISO_8859_1), OptionalInt.of(1000)))
                .isEmpty();
        String other = "/mapOutput?job=job_17_0001&reduce=1&map=attempt_17_0001_x_000002_0";
        assertThat(calls().opening(other.getBytes(ISO_8859_1), OptionalInt.empty()))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void anOddFileInOneJobLeavesTheOthersWatched(OddFiles odd) throws Exception {
        adapter.watch();
        String other = OUTPUT.replace("17_0001", "17_0002");
        append("0/" + other + "/file.out", new byte[1]);
        odd.putAt(host.resolve("0/" + other + "/file.out.index"));
        odd.putAt(host.resolve("0/nmPrivate/application_17_0002/container_1/launch_container.sh"));
        append("0/" + OUTPUT + "/file.out", new byte[10]);
        append("0/" + OUTPUT + "/file.out.index", index(10));
        assertThat(next()).isEqualTo("1 partitions, 10 bytes, disk 0");
    }

    @Test
    void takesNoOutputFromAnotherJobsDirectory() throws Exception {
        adapter.watch();
        String forged = OUTPUT.replace("application_17_0001", "application_17_0002");
        append("0/" + forged + "/file.out", new byte[1]);
        append("0/" + forged + "/file.out.index", index(1));
        append("0/" + OUTPUT + "/file.out", new byte[10]);
        append("0/" + OUTPUT + "/file.out.index", index(10));
        assertThat(next()).isEqualTo("1 partitions, 10 bytes, disk 0");
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        events.add("%d partitions, %d bytes, disk %d"
                .formatted(output.partitions(), output.offsetOf(output.partitions()), output.disk()));
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        events.add("removed");
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        // Hints may be repeated.
        if (reducers.add(firstPartition)) {
            events.add("reducer " + firstPartition + " of " + shuffle.name());
        }
    }

    private String next() throws InterruptedException {
        while (events.isEmpty()) {
            loop.poll(20, TimeUnit.SECONDS).run();
        }
        return events.remove();
    }

    private Calls calls() {
        return adapter.callsOf("hadoop").orElseThrow();
    }

    private List<Block> blocksOf(BiConsumer<Calls.Opening, Consumer<List<Block>>> lookup) throws InterruptedException {
        CompletableFuture<List<Block>> blocks = new CompletableFuture<>();
        lookup.accept(
                calls().opening(REQUEST.getBytes(ISO_8859_1), OptionalInt.empty())
                        .orElseThrow(),
                blocks::complete);
        while (!blocks.isDone()) {
            loop.poll(20, TimeUnit.SECONDS).run();
        }
        return blocks.join();
    }

    private Path launch(String container, String rest) throws IOException {
        String line = "exec /bin/bash -c \"java org.apache.hadoop.mapred.YarnChild 127.0.1.1 4000 " + rest;
        return append(
                "0/nmPrivate/application_17_0001/" + container + "/launch_container.sh", line.getBytes(ISO_8859_1));
    }

    private Path append(String name, byte[] bytes) throws IOException {
        Path file = host.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
