package io.foreflow.cli.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.cli.Programs;
import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.TaskHooks;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The same jobs on a standalone Spark, first in executors without the hook and then in executors with it. */
class SparkTwinsIT {
    static final String DATA = "shuffle_\\d+_\\d+_0\\.data";
    static final String RENAMED = "shuffle_\\d+_\\d{13,}_0\\.data";
    static final String ANY = "(shuffle|temp)_.*";

    private static final String TEMPORARY = "temp_.*";
    private static final String BOTH = "io.foreflow.cli.tasks.Spark#both";

    private final long seed = Long.getLong("seed", new Random().nextInt(1_000_000));
    private final String small = job("bypass", 120, 10);
    private final Map<String, String> stockDigests = new HashMap<>();
    private final List<AutoCloseable> opened = new ArrayList<>();

    private Standalone cluster;
    private Adviser adviser;
    private NewFiles files;

    @AfterEach
    void close() throws Exception {
        for (int i = opened.size() - 1; i >= 0; i--) {
            opened.get(i).close();
        }
    }

    @ParameterizedTest
    @MethodSource(BOTH)
    void everyWritersFilesAvoidTheAdvisedDiskAndAnswersAreEqual(Spark spark) throws Exception {
        start(spark);
        List<String> jobs = List.of(small, job("serialized", 120, 150), job("combining", 120, 150));
        adviser.avoid(1);
        runStockTwin(jobs);

        Application steered = cluster.submit();
        steered.digest("forget");
        // As an upgrade may, before the executors have used most of the hook's classes.
        cluster.removeJar();
        for (int slow = 0; slow < jobs.size(); slow++) {
            adviser.avoid(slow);
            assertEqualsStock(steered, jobs.get(slow));
            files.assertAvoided(slow, DATA);
            files.assertAvoided(slow, TEMPORARY);
        }
        assertThat(files.present(RENAMED)).isNotEmpty();

        adviser.avoid(0, 1, 2, 3);
        assertEqualsStock(steered, small);
        files.assertSpread(DATA);

        adviser.avoid(1);
        adviser.die();
        Thread.sleep(200);
        assertEqualsStock(steered, small);
        files.assertSpread(DATA);

        steered.digest("forget");
        files.awaitNone(ANY);
        assertThat(cluster.complaints()).isEmpty();
    }

    @Test
    void aRealAgentManagesRenamedOutputsAndSaysWhichTasksAreNotSteered() throws Exception {
        start(Spark.FOUR);
        Child agent = cluster.startAgent();
        String job = job("bypass", 120, 100);
        // The agent sees one device under the four disks, so the advice comes from elsewhere.
        Path elsewhere = cluster.sandbox.directory("elsewhere");
        open(new Adviser(elsewhere, cluster.disks)).avoid(2);
        Path own = Files.move(cluster.jar, cluster.jar.resolveSibling("own.jar"));

        Application steered = cluster.submit(
                "shuffle.readHostLocalDisk=false",
                "executor.extraJavaOptions=%s -javaagent:%s=task:%s".formatted(Spark.EXECUTOR_OPTIONS, own, elsewhere));
        String digest = steered.digest(job);
        files.assertAvoided(2, DATA);
        await().untilAsserted(() -> assertThat(
                        cluster.agentStatus().path("served_bytes").asLong())
                .as("nearly all of the half that executors fetch from each other")
                .isGreaterThan(5_000_000));
        steered.send(job);
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(10))
                .until(() -> files.present(DATA).size() > 130);
        agent.kill();
        assertThat(steered.await())
                .returns(digest, Application.Answer::digest)
                .returns(0, Application.Answer::failedTasks);
        steered.end();
        files.awaitNone(ANY);

        cluster.installJar();
        agent.restart();
        agent.await("meet the hook", () -> cluster.agentStatus().path("hooks").asInt() > 0);
        String manager = "io.foreflow.lab.spark3.PlugIns$Manager";
        assertThat(cluster.submit("shuffle.manager=" + manager).digest(job)).isEqualTo(digest);
        assertThat(files.present(RENAMED)).isEmpty();
        agent.await(
                "hear why",
                () -> !cluster.agentStatus().at("/hook/unsteered_tasks").isEmpty());
        assertThat(cluster.command("status"))
                .contains("On 1 host(s), some tasks' disks are not chosen: the job sets spark.shuffle.manager to "
                        + manager)
                .containsPattern("active +\\S+ +1 ");
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource(BOTH)
    void encryptedOutputsOutliveTheirExecutorsAndLostOnesAreMadeAgain(Spark spark) throws Exception {
        start(spark);
        String[] settings = {"io.encryption.enabled=true", "shuffle.io.maxRetries=0"};
        String job = job("serialized", 120, 150);
        runStockTwin(List.of(job), settings);
        adviser.avoid(3);

        Application steered = cluster.submit(settings);
        assertEqualsStock(steered, job);
        files.assertAvoided(3, DATA);
        cluster.executors().forEach(ProcessHandle::destroyForcibly);
        assertThat(steered.ask("again"))
                .returns(stockDigests.get(job), Application.Answer::digest)
                .returns(0, Application.Answer::mapTasks);

        Files.delete(files.present(RENAMED).get(0));
        adviser.avoid(0);
        Application.Answer retried = steered.ask("again");
        assertThat(retried.digest()).isEqualTo(stockDigests.get(job));
        assertThat(retried.mapTasks()).isPositive();
        steered.end();
        files.awaitNone(ANY);
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource(BOTH)
    void aSpeculativeAttemptWins(Spark spark) throws Exception {
        start(spark);
        String[] settings = {
            "speculation=true", "speculation.quantile=0.1", "speculation.multiplier=1", "locality.wait=0"
        };
        String job = job("straggling", 120, 10);
        runStockTwin(List.of(job), settings);
        adviser.avoid(1);

        Application steered = cluster.submit(settings);
        Application.Answer answer = steered.ask(job);

        assertThat(answer.digest()).isEqualTo(stockDigests.get(job));
        assertThat(answer.failedTasks()).isZero();
        assertThat(answer.speculativeTasks()).isPositive();
        files.assertAvoided(1, DATA);
        steered.end();
        files.awaitNone(ANY);
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource(BOTH)
    void underDecommissioningOutputsKeepTheirIdsAndMigrateWhileSpillsAreSteered(Spark spark) throws Exception {
        start(spark);
        String[] settings = {
            "shuffle.service.enabled=false",
            "decommission.enabled=true",
            "storage.decommission.enabled=true",
            "storage.decommission.shuffleBlocks.enabled=true"
        };
        runStockTwin(List.of(small), settings);
        adviser.avoid(1);

        Application steered = cluster.submit(settings);
        assertEqualsStock(steered, small);
        files.assertAvoided(1, TEMPORARY);
        assertThat(files.present(RENAMED)).isEmpty();
        List<ProcessHandle> executors = cluster.executors();
        steered.digest("decommission 0");
        steered.driver.await("lose an executor", () -> !executors.stream().allMatch(ProcessHandle::isAlive));

        assertThat(steered.ask("again")).isEqualTo(new Application.Answer(stockDigests.get(small), 0, 0, 0, 0));
        assertThat(cluster.complaints())
                .allMatch(line -> line.contains("spark.decommission.enabled"))
                .isNotEmpty();
        steered.end();
        files.awaitNone(ANY);
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource(BOTH)
    void whatTheHookDoesNotKnowOrMayNotDoGivesStockPlacement(Spark spark) throws Exception {
        start(spark);
        runStockTwin(List.of(small));
        adviser.avoid(1);
        Path future = cluster.sandbox.directory("future");
        Files.writeString(
                cluster.sandbox
                        .directory("future/META-INF/maven/org.apache.spark/spark-core_" + spark.scala())
                        .resolve("pom.properties"),
                "version=5.0.0");
        Map<String, String> reasons = new HashMap<>(Map.of(
                "shuffle.sort.io.plugin.class=io.foreflow.lab.spark3.PlugIns$Storage",
                "PlugIns$Storage",
                "shuffle.useOldFetchProtocol=true",
                "useOldFetchProtocol",
                "executor.extraClassPath=" + future + ":" + Application.JAR,
                "this is Spark 5.0.0"));
        if (spark.hasSecurityManager()) {
            Path policy = Files.write(
                    future.resolve("policy"),
                    Stream.of((Jvm.classPathOf(spark.module()) + ":" + Application.JAR).split(":"))
                            .map("grant codeBase \"file:%s\" { permission java.security.AllPermission; };"::formatted)
                            .toList());
            reasons.put(
                    "executor.extraJavaOptions=-Djava.security.manager -Djava.security.policy=" + policy,
                    "access denied");
        }

        for (Map.Entry<String, String> reason : reasons.entrySet()) {
            Application application = cluster.submit(reason.getKey());
            assertEqualsStock(application, small);
            assertThat(files.present(RENAMED)).isEmpty();
            files.assertSpread(DATA);
            assertThat(cluster.complaints()).anyMatch(line -> line.contains(reason.getValue()));
            application.end();
            files.awaitNone(ANY);
        }
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource(BOTH)
    void executorsWithNoServiceAreSteeredByTheirOwnOptions(Spark spark) throws Exception {
        start(spark);
        runStockTwin(List.of(small), "shuffle.service.enabled=false");
        Path own = Files.move(cluster.jar, cluster.jar.resolveSibling("own.jar"));
        adviser.avoid(1);

        Application steered = cluster.submit(
                "shuffle.service.enabled=false",
                "executor.extraJavaOptions=%s -javaagent:%s=%s -D%s=true"
                        .formatted(Spark.EXECUTOR_OPTIONS, own, cluster.hookDirectory, TaskHooks.PROPERTY));

        assertEqualsStock(steered, small);
        files.assertAvoided(1, DATA);
        steered.end();
        files.awaitNone(ANY);
    }

    @ParameterizedTest
    @MethodSource(BOTH)
    void onlyALoneSpillFollowsItsOutputAndOnlyUnderLiveAdvice(Spark spark) throws Exception {
        start(spark);
        adviser.avoid();
        Application steered = cluster.submit("diskStore.subDirectories=1");
        steered.digest(small);
        files.take(ANY);

        assertThat(countSpillsThatFollow(steered, 50))
                .as("by chance it would be 7")
                .isGreaterThanOrEqualTo(23);
        assertThat(countSpillsThatFollow(steered, 150))
                .as("by chance 13 would have one of two there")
                .isLessThan(28);
        adviser.die();
        Thread.sleep(AdviceFile.LEASE_MILLIS);
        assertThat(countSpillsThatFollow(steered, 50)).isLessThan(23);
    }

    /** Of 30 maps, those that put a spill on their output's disk. */
    private int countSpillsThatFollow(Application application, int records) throws Exception {
        int together = 0;
        for (int round = 0; round < 30; round++) {
            application.digest(job("serialized", 1, records));
            List<Integer> spills = files.take(TEMPORARY);
            List<Integer> outputs = files.take(DATA);
            together +=
                    IntStream.range(0, spills.size()).anyMatch(disk -> spills.get(disk) > 0 && outputs.get(disk) > 0)
                            ? 1
                            : 0;
        }
        return together;
    }

    @Test
    void laterAttemptsAreNotSteered() throws Exception {
        start(Spark.FOUR);
        adviser.avoid(1);

        assertThat(cluster.submit().ask(job("stumbling", 60, 10)).failedTasks()).isEqualTo(60);

        assertThat(files.present(DATA)).hasSize(60);
        assertThat(files.present(RENAMED)).isEmpty();
    }

    /** The job fills 70% of all four disks, so it would overflow the two that are not avoided. */
    @Tag("long")
    @ParameterizedTest
    @ValueSource(doubles = {Adviser.SLOW, Adviser.LAST_RESORT})
    void steeringFillsNoDiskEvenIfTheAgentDiesHalfWay(double share) throws Exception {
        startOnSmallDisks();
        String half = job("bypass", 450, 200);
        runStockTwin(List.of(half, half));

        for (boolean dies : List.of(false, true)) {
            adviser.give(share, 0, 1);
            Application steered = cluster.submit();
            assertEqualsStock(steered, half);
            List<Integer> counts = files.take(DATA);
            System.out.println("The first half: " + counts);
            // Each disk's even part is 112 files, and the margin holds 3.
            assertThat(counts.get(2) + counts.get(3)).as("%s", counts).isBetween(2 * (112 + 3), 2 * (112 + 15));
            if (dies) {
                adviser.die();
            }
            assertEqualsStock(steered, half);
            System.out.println("The second half: " + files.take(DATA));
            steered.end();
            files.awaitNone(ANY);
        }
    }

    /** The shuffle takes a third of all four disks, and the persisted data 40%, which Spark spreads evenly by its blocks' names. */
    @Tag("long")
    @Test
    void dataThatAJobPersistsAfterASteeredShuffleStillFitsOnTheDisks() throws Exception {
        startOnSmallDisks();
        String shuffle = job("bypass", 450, 200);
        String persist = job("persist", 540, 200);
        runStockTwin(List.of(shuffle, persist));

        adviser.avoid(0, 1);
        Application steered = cluster.submit();
        assertEqualsStock(steered, shuffle);

        assertThat(steered.ask(persist).digest()).isEqualTo(stockDigests.get(persist));
    }

    /** Each has 64 MB. */
    private void startOnSmallDisks() throws IOException {
        cluster = open(new Standalone(Spark.FOUR));
        SmallDisks disks = open(new SmallDisks(cluster.disks, 64));
        cluster.start(disks.entrance());
        adviser = open(new Adviser(cluster.hookDirectory, cluster.disks));
        files = open(new NewFiles(disks.fromOutside()));
    }

    /** Ext4 writes a file as it is closed if it has been truncated, even from nothing. */
    @ParameterizedTest
    @MethodSource(BOTH)
    void steeredMapsDoNotTruncateTheirNewIndexes(Spark spark) throws Exception {
        assumeTrue(Programs.find("strace").isPresent() || System.getenv("CI") != null, "needs strace");
        cluster = open(new Standalone(spark));
        Path trace = cluster.sandbox.directory("trace").resolve("openings");
        cluster.start(
                List.of("strace", "-DD", "-f", "--seccomp-bpf", "-e", "trace=openat", "-A", "-o", trace.toString()));
        adviser = open(new Adviser(cluster.hookDirectory, cluster.disks));
        adviser.avoid(1);

        cluster.submit().digest(small);

        assertThat(Files.readAllLines(trace))
                .filteredOn(
                        line -> line.matches(".*/shuffle_[^/]*\\.(index|checksum)[^/]*O_WRONLY.*O_(APPEND|TRUNC).*"))
                .hasSizeGreaterThanOrEqualTo(120)
                .noneMatch(line -> line.contains("O_TRUNC"));
    }

    private void start(Spark spark) throws IOException {
        cluster = open(new Standalone(spark));
        cluster.start(List.of());
        adviser = open(new Adviser(cluster.hookDirectory, cluster.disks));
        files = open(new NewFiles(cluster.disks));
    }

    private <T extends AutoCloseable> T open(T resource) {
        opened.add(resource);
        return resource;
    }

    private String job(String kind, int maps, int kilobytes) {
        return Stream.of(kind, seed, maps, kilobytes).map(String::valueOf).collect(Collectors.joining(" "));
    }

    /** The workers still want to add the hook, and find that its jar has gone. */
    private void runStockTwin(List<String> jobs, String... settings) throws Exception {
        System.out.println("-Dseed=" + seed + " repeats these jobs");
        cluster.removeJar();
        Application stock = cluster.submit(settings);
        for (String job : jobs) {
            stockDigests.put(job, stock.digest(job));
        }
        assertThat(files.present(RENAMED)).isEmpty();
        files.assertSpread(DATA);
        stock.end();
        files.awaitNone(ANY);
        files.take(ANY);
        cluster.installJar();
    }

    private void assertEqualsStock(Application steered, String job) throws IOException {
        assertThat(steered.digest(job)).isEqualTo(stockDigests.get(job));
    }
}
