package io.foreflow.lab.harness.framework.spark;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Gives batches of jobs to the lab's Spark application, which is in {@code lab/workloads/spark}. */
final class SparkDriver {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final String ENDED = "ended ";

    private record Order(
            String name, long submitMillis, List<Integer> after, List<String> mapHosts, double[] shares, long bytes) {}

    private record Batch(String resultFile, long seed, boolean rehearsal, List<Order> jobs) {}

    private final Sandbox sandbox;
    private final HostLayout layout;
    private final Child child;
    private int batches;
    private int jobsEnded;

    SparkDriver(Sandbox sandbox, HostLayout layout, SparkHome home, Child master, int cores) {
        this.layout = layout;
        this.sandbox = sandbox;
        child = sandbox.start(
                "spark-driver",
                home.outside(SparkInstallation.SUBMIT)
                        .heapMegabytes(2048)
                        .options("-XX:ActiveProcessorCount=4")
                        // Starts no job until every executor is there.
                        .arguments("--conf", "spark.cores.max=" + cores)
                        .arguments("--conf", "spark.scheduler.minRegisteredResourcesRatio=1")
                        .arguments("--conf", "spark.scheduler.maxRegisteredResourcesWaitingTime=150s")
                        .arguments(
                                "--class",
                                "io.foreflow.lab.spark.Driver",
                                "spark-internal",
                                sandbox.directory("spark/scratch")));
        child.await("start its executors", () -> {
            if (master.readLog().contains("requires more resource than any of Workers")) {
                throw new BadInputException("--conf: an executor asks for more memory or cores than a host has");
            }
            return child.readLog().contains("driver ready");
        });
    }

    void warmUp(Workload workload) {
        for (JobOutcome job : run(workload, true, name -> {})) {
            if (job.failed()) {
                throw child.failure("failed to warm up: " + job.name() + " " + job.problem());
            }
        }
    }

    List<JobOutcome> run(Workload workload, boolean rehearsal, Consumer<String> ended) {
        List<Order> orders = workload.jobs().stream()
                .map(job -> new Order(
                        job.name(),
                        TimeUnit.NANOSECONDS.toMillis(job.submitNanos()),
                        job.after(),
                        IntStream.range(0, job.maps())
                                .mapToObj(map -> layout.name(job.mapHost(map)))
                                .toList(),
                        IntStream.range(0, job.reducers())
                                .mapToDouble(job::reducerShare)
                                .toArray(),
                        job.shuffleBytes()))
                .toList();

        Path results = sandbox.directory("spark/results").resolve(++batches + ".json");
        try {
            OutputStream input = child.process().getOutputStream();
            input.write(Json.MAPPER.writeValueAsBytes(
                    new Batch(results.toString(), workload.scenario().seed(), rehearsal, orders)));
            input.write('\n');
            input.flush();
            boolean done;
            do {
                LockSupport.parkNanos(POLL_NANOS);
                done = Files.exists(results);
                if (!child.isAlive()) {
                    throw child.failure("ended before its jobs did");
                }
                reportEndings(ended);
            } while (!done);
            return Json.MAPPER.readValue(results.toFile(), new TypeReference<List<JobOutcome>>() {});
        } catch (IOException e) {
            throw child.failure("cannot be talked to (" + e + ")");
        }
    }

    private void reportEndings(Consumer<String> ended) {
        List<String> lines =
                child.readLog().lines().filter(line -> line.startsWith(ENDED)).toList();
        lines.subList(jobsEnded, lines.size()).forEach(line -> ended.accept(line.substring(ENDED.length())));
        jobsEnded = lines.size();
    }
}
