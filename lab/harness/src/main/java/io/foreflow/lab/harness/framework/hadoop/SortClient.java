package io.foreflow.lab.harness.framework.hadoop;

import io.foreflow.common.Processes;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Collectors;

/** One running job: the process that submits the sort of {@code lab/workloads/hadoop}, waits for it and validates its output. */
final class SortClient {
    /** A sort of {@code bytes}, with one host name for each map and one share for each reducer. */
    record Order(String name, long seed, long bytes, List<String> mapHosts, List<Double> shares) {}

    private final String name;
    private final long startedMillis = System.currentTimeMillis();
    private final Path resultFile;
    private final Child child;

    SortClient(Sandbox sandbox, HadoopHome home, Order order) {
        name = order.name();
        String run = UUID.randomUUID().toString().substring(0, 8);
        resultFile = sandbox.directory("hadoop/results").resolve(run);
        child = sandbox.start(
                "hadoop-client-" + run,
                home.outside("io.foreflow.lab.hadoop.Sort")
                        .arguments(name, order.seed(), order.bytes(), String.join(",", order.mapHosts()))
                        .arguments(order.shares().stream().map(String::valueOf).collect(Collectors.joining(",")))
                        .arguments(sandbox.bulkDirectory("hadoop/output").resolve(run), resultFile));
    }

    boolean isRunning() {
        return child.isAlive();
    }

    /** Waits for it. Times count from {@code zeroMillis} on the wall clock, and leave out the validation. */
    JobOutcome outcome(long zeroMillis) {
        Processes.awaitEnd(child.process());
        Properties result = new Properties();
        try (InputStream in = Files.newInputStream(resultFile)) {
            result.load(in);
        } catch (IOException e) {
            throw child.failure("ended without a result for " + name);
        }
        return new JobOutcome(
                name,
                (startedMillis - zeroMillis) / 1e3,
                (number(result, "ended_millis") - zeroMillis) / 1e3,
                result.getProperty("problem"),
                new JobOutcome.Traffic(
                        number(result, "written_bytes"),
                        number(result, "fetched_bytes"),
                        // Hadoop fetches from its own host as from any other.
                        0,
                        (int) number(result, "maps_rerun"),
                        (int) number(result, "fetches_failed"),
                        (int) number(result, "tasks_lost"),
                        // Hadoop does not time its fetches, but none can have waited longer than its reducer ran.
                        number(result, "reducer_millis_max")));
    }

    /** A job that failed has no counters. */
    private static long number(Properties result, String key) {
        return Long.parseLong(result.getProperty(key, "0"));
    }
}
