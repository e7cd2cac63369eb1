package io.foreflow.lab.spark;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lab's Spark application. It reads one {@link Batch} a line from standard input and runs its jobs side by side,
 * so that executors stay warm from one policy to the next. Its one argument is a scratch directory.
 */
public final class Driver {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private record Attempt(String name, CheckedJob job, double startS, double endS, Object answer) {}

    private final SparkSession spark;
    private final Tpch tpch;
    private final TrafficMeter meter = new TrafficMeter();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    private Driver(SparkSession spark, Path scratch) {
        this.tpch = new Tpch(scratch);
        this.spark = spark;
        spark.sparkContext().addSparkListener(meter);
        spark.sparkContext().setLogLevel("WARN");
    }

    public static void main(String[] args) throws IOException {
        Driver driver =
                new Driver(SparkSession.builder().appName("foreflow-lab").getOrCreate(), Path.of(args[0]));
        System.out.println("driver ready");
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            Batch batch = JSON.readValue(line, Batch.class);
            List<JobResult> results = driver.run(batch);
            Path draft = Files.write(Path.of(batch.resultFile() + ".draft"), JSON.writeValueAsBytes(results));
            Files.move(draft, Path.of(batch.resultFile()), StandardCopyOption.ATOMIC_MOVE);
            // Spark deletes a shuffle's files only once the driver has collected it.
            System.gc();
        }
        System.exit(0);
    }

    private List<JobResult> run(Batch batch) {
        long zeroNanos = System.nanoTime();
        List<CompletableFuture<Attempt>> attempts = batch.jobs().stream()
                .map(order -> new CompletableFuture<Attempt>())
                .toList();
        for (int i = 0; i < attempts.size(); i++) {
            Batch.Order order = batch.jobs().get(i);
            CompletableFuture<Attempt> attempt = attempts.get(i);
            attempt.completeAsync(
                    () -> {
                        order.after().forEach(earlier -> attempts.get(earlier).join());
                        return attempt(
                                order.name(), tpch.job(order).orElseGet(() -> synthetic(order, batch)), zeroNanos);
                    },
                    CompletableFuture.delayedExecutor(
                            batch.rehearsal() ? 0 : order.submitMillis(), TimeUnit.MILLISECONDS, threads));
        }
        List<Attempt> ended = attempts.stream().map(CompletableFuture::join).toList();
        try {
            // A task whose end has not been counted would pass for bytes that nobody read.
            spark.sparkContext().listenerBus().waitUntilEmpty(TimeUnit.HOURS.toMillis(1));
        } catch (TimeoutException e) {
            throw new IllegalStateException("Spark's listeners hang", e);
        }
        return ended.parallelStream().map(this::judge).toList();
    }

    private static CheckedJob synthetic(Batch.Order asked, Batch batch) {
        Batch.Order order = batch.rehearsal() ? asked.rehearsed() : asked;
        Records records = Records.of(order, batch.seed());
        if (order.says("sort")) {
            return new SortJob(order, records);
        } else if (order.says("pipeline")) {
            return new PipelineJob(order, records);
        } else if (order.says("join")) {
            return new JoinJob(order, records);
        }
        return new GroupJob(order, records, batch.rehearsal() ? Mishap.NONE : Mishap.of(order));
    }

    private Attempt attempt(String name, CheckedJob job, long zeroNanos) {
        SparkContext context = spark.sparkContext();
        context.setJobGroup(name, name, true);
        context.setLocalProperty("spark.scheduler.pool", name);
        double startS = secondsSince(zeroNanos);
        Object answer;
        try {
            answer = job.run(spark);
        } catch (Exception e) {
            // Scala throws checked exceptions without declaring them.
            LOG.error("{} failed", name, e);
            answer = e;
        }
        System.out.println("ended " + name);
        return new Attempt(name, job, startS, secondsSince(zeroNanos), answer);
    }

    private JobResult judge(Attempt attempt) {
        Object expected = attempt.job().expected();
        String problem = attempt.answer().equals(expected) ? "" : "got " + attempt.answer() + " instead of " + expected;
        Traffic traffic = meter.take(attempt.name());
        return new JobResult(
                attempt.name(),
                attempt.startS(),
                attempt.endS(),
                problem,
                attempt.job().readsEverything() ? traffic : traffic.withoutUnread());
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }
}
