package io.foreflow.lab.harness.framework.spark;

import com.fasterxml.jackson.core.type.TypeReference;
import io.foreflow.common.Json;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Job;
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
public final class SparkDriver {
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

    /** {@code check} is run while it waits for executors, and throws if they will never come. */
    SparkDriver(Sandbox sandbox, HostLayout layout, Jvm submit, Runnable check) {
        this.layout = layout;
        this.sandbox = sandbox;
        child = sandbox.start(
                "spark-driver",
                submit.heapMegabytes(2048)
                        .options("-XX:ActiveProcessorCount=4")
                        // Starts no job until every executor is there.
                        .arguments("--conf", "spark.scheduler.minRegisteredResourcesRatio=1")
                        .arguments("--conf", "spark.scheduler.maxRegisteredResourcesWaitingTime=150s")
                        .arguments(
                                "--class",
                                "io.foreflow.lab.spark.Driver",
                                "spark-internal",
                                sandbox.directory("spark/scratch")));
        child.await("start its executors", () -> {
            check.run();
            return child.readLog().contains("driver ready");
        });
    }

    public void warmUp(List<Job> jobs) {
        for (JobOutcome job : run(jobs, true, name -> {})) {
            if (job.failed()) {
                throw child.failure("failed to warm up: " + job.name() + " " + job.problem());
            }
        }
    }

    public List<JobOutcome> run(List<Job> jobs, boolean rehearsal, Consumer<String> ended) {
        List<Integer> indexes = jobs.stream().map(Job::index).toList();
        List<Order> orders = jobs.stream()
                .map(job -> new Order(
                        job.name(),
                        TimeUnit.NANOSECONDS.toMillis(job.submitNanos()),
                        job.after().stream().map(indexes::indexOf).toList(),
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
                    new Batch(results.toString(), layout.scenario().seed(), rehearsal, orders)));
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
