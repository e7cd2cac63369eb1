package io.foreflow.agent.frameworks.spark;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.frameworks.OddFiles;
import io.foreflow.agent.frameworks.kubernetes.KubernetesSettings;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Spark's adapter, on files that are laid out as a kubelet does. */
@Timeout(60)
class ExecutorsInPodsTest implements Observer {
    private static final String EMPTY_DIR = "/volumes/kubernetes.io~empty-dir/";

    @TempDir
    Path node;

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final List<MapOutput> outputs = new CopyOnWriteArrayList<>();
    private final List<Integer> reducers = new CopyOnWriteArrayList<>();
    private Adapter adapter;

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        outputs.add(output);
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        outputs.remove(output);
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        reducers.add(firstPartition);
    }

    @BeforeEach
    void open() throws IOException {
        adapter = Adapters.open(
                new FrameworkSettings(
                        Framework.SPARK,
                        List.of(node.resolve("pods"), node.resolve("disk")),
                        List.of(Files.createDirectory(node.resolve("logs"))),
                        Optional.of(new KubernetesSettings(node.resolve("pods"), Optional.empty()))),
                loop,
                this);
    }

    @AfterEach
    void close() throws Exception {
        loop.submit(adapter::close).get();
        loop.shutdown();
    }

    @ParameterizedTest
    @CsvSource({"pods/a" + EMPTY_DIR + "spark-local-dir-1, 0", "disk, 1", "disk/pvc-17_jobs_claim, 1"})
    void followsAnExecutorsVolumeUntilItIsDeleted(String volume, int disk) throws Exception {
        loop.submit(adapter::watch).get();
        hook("a", "spark-1");
        Path data = write(volume + "/blockmgr-a");
        logStart("a");

        await().until(() -> outputs.size() == 1);
        assertThat(outputs.get(0).shuffle()).isEqualTo(Shuffle.of("spark-1@jobs", 0));
        assertThat(outputs.get(0).disk()).isEqualTo(disk);
        assertThat(fetch("spark-1@jobs")).containsExactly(data);

        OddFiles.deleteTree(node.resolve(volume));
        await().until(outputs::isEmpty);
    }

    @Test
    void aPodOfAnotherNamespaceCannotTakeAnApplicationsPlace() throws Exception {
        Path own = executorIn("jobs", "a");
        Path theirs = executorIn("others", "b");

        assertThat(fetchThroughHookOf("a")).containsExactly(own);
        assertThat(fetchThroughHookOf("b")).containsExactly(theirs);
        assertThat(outputs)
                .extracting(output -> output.shuffle().name())
                .containsExactly("spark-1@jobs/0", "spark-1@others/0");
    }

    @Test
    void anApplicationKeepsItsIdFromAPodThatCameToTheNodeFirst() throws Exception {
        Path theirs = executorIn("others", "b");
        assertThat(fetchThroughHookOf("b")).containsExactly(theirs);
        Path own = executorIn("jobs", "a");

        assertThat(fetch("spark-1@jobs")).containsExactly(own);
        assertThat(outputs)
                .extracting(output -> output.shuffle().name())
                .containsExactly("spark-1@others/0", "spark-1@jobs/0");
    }

    @Test
    void aPodsLogCannotNameAnotherPodsFiles() throws Exception {
        Path others = executorIn("jobs", "a");
        hook("b", "spark-2");
        log(logOf("jobs", "b"), "Created local directory at " + others, "Starting executor ID 1 on host 192.0.2.8");

        assertThat(fetch("spark-2@jobs")).isEmpty();
    }

    @Test
    void logsTellApartApplicationsThatShareAHostPath() throws Exception {
        for (String pod : List.of("a", "b")) {
            hook(pod, "spark-" + pod);
            logStart(pod);
        }
        Path first = write("disk/blockmgr-a");
        Path second = write("disk/blockmgr-b");

        assertThat(fetch("spark-b@jobs")).containsExactly(second);
        assertThat(fetch("spark-a@jobs")).containsExactly(first);
    }

    @Test
    void withoutLogsAnApplicationIsLookedForOnlyInItsOwnPods() throws Exception {
        hook("a", "spark-a");
        hook("b", "spark-b");
        Path own = write("pods/a" + EMPTY_DIR + "spark-local-dir-1/blockmgr-a");
        write("pods/b" + EMPTY_DIR + "spark-local-dir-1/blockmgr-b");
        write("pods/unhooked" + EMPTY_DIR + "spark-local-dir-1/blockmgr-c");

        assertThat(fetch("spark-a")).containsExactly(own);
        assertThat(fetch("spark-c")).isEmpty();
    }

    @Test
    void losesNoLineWhenTheLogIsRotated() throws Exception {
        hook("a", "spark-1");
        write("disk/blockmgr-a");
        Path log = logStart("a");
        loop.submit(adapter::watch).get();
        await().until(() -> outputs.size() == 1);
        log(log, task(0), "Don't have map outputs for shuffle 0, fetching them");
        await().until(() -> reducers.size() == 1);

        log(Files.move(log, log.resolveSibling("0.log.20270108-101500")), task(1));
        log(log, task(2));

        await().until(() -> reducers.contains(2));
        assertThat(reducers).containsExactly(0, 1, 2);
    }

    @Test
    void tasksThatFetchFromAnotherPodOfTheirNodeGoOnBeingPredicted() throws Exception {
        hook("a", "spark-1");
        hook("b", "spark-1");
        logOf("jobs", "b");
        write("disk/blockmgr-a");
        write("pods/b" + EMPTY_DIR + "spark-local-dir-1/blockmgr-b");
        Path log = logStart("a");
        loop.submit(adapter::watch).get();
        await().until(() -> outputs.size() == 1);
        log(log, task(0), "Don't have map outputs for shuffle 0, fetching them", task(1));
        await().until(() -> reducers.size() == 2);

        assertThat(fetch(new ExecutorId("spark-1@jobs", "2"), 0)).hasSize(1);
        assertThat(fetch(new ExecutorId("spark-1@jobs", "1"), 1)).hasSize(1);
        log(log, task(0).replace("Running", "Finished"), task(2));

        await().until(() -> reducers.contains(2));
    }

    private static String task(int index) {
        return "Running task %d.0 in stage 1.0 (TID %d)".formatted(index, 10 + index);
    }

    private List<Path> fetch(String application) throws Exception {
        return fetch(new ExecutorId(application, "1"), 0);
    }

    private List<Path> fetch(ExecutorId writer, int partition) throws Exception {
        return fetch(adapter.callsOf("spark"), writer, partition);
    }

    private List<Path> fetchThroughHookOf(String pod) throws Exception {
        return fetch(
                adapter.callsOfPod(node.resolve("pods/" + pod + EMPTY_DIR + "foreflow"))
                        .apply("spark"),
                new ExecutorId("spark-1", "1"),
                0);
    }

    private List<Path> fetch(Optional<Calls> calls, ExecutorId writer, int partition) throws Exception {
        CompletableFuture<List<Block>> blocks = new CompletableFuture<>();
        loop.execute(() -> calls.orElseThrow()
                .opening(Wire.fetch(writer, 0, 5, false, partition), OptionalInt.empty())
                .orElseThrow()
                .resolve(blocks::complete));
        return blocks.get().stream()
                .map(block -> adapter.fileOf(block.output()))
                .toList();
    }

    private void hook(String pod, String application) throws IOException {
        Path directory = Files.createDirectories(node.resolve("pods/" + pod + EMPTY_DIR + "foreflow"));
        Files.createSymbolicLink(directory.resolve("application"), Path.of(application));
    }

    /** Returns its one data file, once the file system's clock has moved on. */
    private Path executorIn(String namespace, String pod) throws IOException {
        hook(pod, "spark-1");
        logStart(namespace, pod);
        Path data = write("pods/" + pod + EMPTY_DIR + "spark-local-dir-1/blockmgr-" + pod);
        await().until(() -> Files.getLastModifiedTime(Files.write(node.resolve("now"), new byte[1]))
                        .compareTo(Files.getLastModifiedTime(data))
                > 0);
        return data;
    }

    private Path logOf(String namespace, String pod) throws IOException {
        return Files.createDirectories(
                        node.resolve("logs/%s_sort-exec-1_%s/spark-kubernetes-executor".formatted(namespace, pod)))
                .resolve("0.log");
    }

    private Path logStart(String pod) throws IOException {
        return logStart("jobs", pod);
    }

    private Path logStart(String namespace, String pod) throws IOException {
        return log(
                logOf(namespace, pod),
                "Created local directory at /var/data/spark-7/blockmgr-" + pod,
                "Starting executor ID 1 on host 192.0.2.7");
    }

    private static Path log(Path file, String... messages) throws IOException {
        String prefix = "2027-01-08T10:11:36.123456789Z stderr F 27/01/08 10:11:36 INFO Executor: ";
        return Files.write(file, Stream.of(messages).map(prefix::concat).toList(), CREATE, APPEND);
    }

    /** Writes map 5's output, and returns its data file. */
    private Path write(String directory) throws IOException {
        place(
                directory,
                "shuffle_0_5_0.index",
                ByteBuffer.allocate(24).putLong(8, 5).putLong(16, 10).array());
        return place(directory, "shuffle_0_5_0.data", new byte[10]);
    }

    private Path place(String directory, String name, byte[] content) throws IOException {
        Path file = new BlockPaths(1, 64).resolve(node.resolve(directory), name);
        Files.createDirectories(file.getParent());
        return Files.write(file, content);
    }
}
