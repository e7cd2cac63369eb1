package io.foreflow.cli.tasks;

import static io.foreflow.cli.tasks.SparkTwinsIT.DATA;
import static io.foreflow.cli.tasks.SparkTwinsIT.RENAMED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** A real agent, its commands and a standalone Spark, with no stand-in between them. */
class AgentSteersTasksIT {
    private static final String JOB = "bypass 1 120 10";
    private static final int BAD = 2;
    private static final String ADVISED = "Disks for tasks' files are advised on 1 host(s).";
    private static final Duration SOON = Duration.ofMinutes(1);

    /** The agent finds no device under memory, and so takes each directory there for a disk of its own. */
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "foreflow-test");
        }
    }

    private final Deque<AutoCloseable> opened = new ArrayDeque<>();

    @TempDir(factory = InMemory.class)
    private Path memory;

    private Standalone cluster;
    private NewFiles files;
    private Child agent;

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable resource : opened) {
            resource.close();
        }
    }

    @Test
    void outputsLeaveADiskThatIsAvoidedByHandUntilThatIsUndone() throws Exception {
        start(disksInMemory(), false);
        assertThat(cluster.command("status")).contains("not advised on host 0: no worker or NodeManager gives tasks");
        cluster.attachSteering();
        await().atMost(SOON).until(() -> cluster.command("status").contains(ADVISED));
        Application job = cluster.submit();
        String digest = job.digest(JOB);
        files.assertSpread(DATA);

        assertThat(cluster.command("avoid", cluster.disks.get(BAD))).contains("avoids " + cluster.disks.get(BAD));
        awaitShare(0);
        assertThat(job.digest(JOB)).isEqualTo(digest);
        files.assertAvoided(BAD, DATA);

        cluster.command("mode", "observe");
        await().atMost(SOON)
                .until(() -> cluster.agentStatus().at("/steering/tasks").isEmpty());
        job.digest("forget");
        files.awaitNone(DATA);
        assertThat(job.digest(JOB)).isEqualTo(digest);
        files.assertSpread(DATA);
        assertThat(files.present(RENAMED)).isEmpty();

        cluster.command("mode", "active");
        agent.kill();
        agent.restart();
        awaitShare(0);
        await().atMost(SOON).until(() -> cluster.command("status").contains(ADVISED));
        assertThat(job.digest(JOB)).isEqualTo(digest);
        files.assertAvoided(BAD, DATA);

        cluster.command("avoid", "--undo", cluster.disks.get(BAD));
        awaitShare(1);
        assertThat(job.digest(JOB)).isEqualTo(digest);
        files.assertSpread(DATA);
        assertThat(cluster.complaints()).isEmpty();
    }

    @Test
    void jobsOwnAgentStillSeesEveryClassAndItsOwnSystemClassLoaderStillStarts() throws Exception {
        start(disksInMemory(), true);
        cluster.command("avoid", cluster.disks.get(BAD));
        Path own = JobsOwnCode.writeJar(cluster.sandbox.directory("own").resolve("own.jar"));
        String options = "executor.extraJavaOptions=" + Spark.EXECUTOR_OPTIONS;

        Application profiled = cluster.submit(options + " -javaagent:" + own);
        String digest = profiled.digest(JOB);
        files.assertAvoided(BAD, DATA);
        assertThat(cluster.errorLines()).contains(JobsOwnCode.SAW);
        profiled.end();

        Application loaded = cluster.submit(
                options + " -Djava.system.class.loader=" + JobsOwnCode.class.getName(),
                "executor.extraClassPath=" + own + ":" + Application.JAR);
        assertThat(loaded.digest(JOB)).isEqualTo(digest);
        files.assertSpread(DATA);
        awaitReason("the job's Java options rule out a Java agent");
    }

    @Tag("long")
    @Test
    void statusSaysWhenTasksCannotGetTheHookOrUseOtherDirectoriesThanTheAgents() throws Exception {
        List<Path> disks = disksInMemory();
        open(new Standalone(Spark.FOUR, (sandbox, disk) -> disks.get(disk)), true);
        cluster.startAgent(List.of(cluster.sandbox.directory("other/1"), cluster.sandbox.directory("other/2")));

        Application elsewhere = cluster.submit();
        elsewhere.digest(JOB);
        awaitReason("none of the task's directories is under one of the agent's");
        elsewhere.end();

        cluster.removeJar();
        cluster.submit().digest(JOB);
        awaitReason("cannot read " + cluster.jar);
    }

    @Tag("long")
    @Test
    void outputsLeaveADiskWithin15SecondsOfItsTurningSlowAndReturnWithinAMinute(@TempDir Path home) throws Exception {
        assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "needs root and loop devices");
        Path spindle = Jvm.home().resolve("lab/spindle");
        run("make", "-s", "-C", spindle.toString());
        List<Path> disks = new ArrayList<>();
        for (int disk = 0; disk < 4; disk++) {
            String device = home.resolve("disk" + disk).toString();
            run(spindle + "/device.sh", "up", device, "512M");
            opened.push(() -> run(spindle + "/device.sh", "down", device));
            disks.add(Path.of(device, "mnt"));
            keepReading(disks.get(disk).resolve("table"), 256);
        }
        start(disks, true);
        Application job = cluster.submit();
        String digest = job.digest(JOB);
        files.assertSpread(DATA);

        Path speed = disks.get(BAD).resolveSibling("speed");
        Files.writeString(speed, "0.25\n");
        Thread.sleep(15_000);
        assertThat(job.digest(JOB)).isEqualTo(digest);
        files.assertAvoided(BAD, DATA);
        assertThat(cluster.command("status")).contains("A disk is at fault: " + disks.get(BAD));

        Files.writeString(speed, "1\n");
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            job.digest(JOB);
            files.assertSpread(DATA);
        });
    }

    /** Their paths have a space, and the one that is avoided is named through a link. */
    private List<Path> disksInMemory() throws IOException {
        Path link = Files.createSymbolicLink(memory.resolve("link"), Files.createDirectory(memory.resolve("real")));
        List<Path> disks = new ArrayList<>();
        for (int disk = 0; disk < 4; disk++) {
            disks.add(Files.createDirectory((disk == BAD ? link : memory).resolve("disk " + disk)));
        }
        return disks;
    }

    private void start(List<Path> disks, boolean steersTasks) throws IOException {
        open(new Standalone(Spark.FOUR, (sandbox, disk) -> disks.get(disk)), steersTasks);
        files = new NewFiles(disks);
        opened.push(files);
        agent = cluster.startAgent();
    }

    private void open(Standalone made, boolean steersTasks) {
        cluster = made;
        opened.push(made);
        made.start(List.of(), steersTasks);
    }

    /** Other work, by which the disk's speed shows. */
    private void keepReading(Path file, int megabytes) throws IOException, InterruptedException {
        run("dd", "if=/dev/zero", "of=" + file, "bs=1M", "count=" + megabytes, "conv=fsync", "status=none");
        Process reader = new ProcessBuilder(
                        "sh",
                        "-c",
                        "while [ -e $0 ] && dd if=$0 of=/dev/null bs=1M iflag=direct status=none; do :; done",
                        file.toString())
                .start();
        opened.push(() -> {
            Files.delete(file);
            reader.waitFor();
        });
    }

    private void awaitShare(long rounded) {
        await().atMost(SOON).until(() -> {
            double share = cluster.agentStatus()
                    .at("/steering/tasks")
                    .path(cluster.disks.get(BAD).toString())
                    .asDouble(-1);
            return Math.round(share) == rounded;
        });
    }

    private void awaitReason(String why) {
        await().atMost(SOON)
                .untilAsserted(() -> assertThat(cluster.command("status")).contains("disks are not chosen: " + why));
    }

    private static void run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        assertThat(process.waitFor()).as(String.join(" ", command)).isZero();
    }
}
