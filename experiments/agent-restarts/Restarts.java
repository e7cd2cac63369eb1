import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.FetchFailed;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import scala.Tuple2;

/**
 * Runs short shuffles while the agent is killed or drained ten times. Each application has new executors, whose first
 * reducer makes the call that Spark does not retry.
 */
public class Restarts {
    private static final int MAPS = 16;

    /** Takes the command, the agent's settings, the supervisor's process id and a seed. */
    public static void main(String[] args) throws Exception {
        CompletableFuture<Void> faults = CompletableFuture.runAsync(() -> strike(args));
        AtomicInteger maps = new AtomicInteger();
        AtomicInteger failedFetches = new AtomicInteger();
        int shuffles = 0;
        while (!faults.isDone()) {
            try (JavaSparkContext spark = new JavaSparkContext(new SparkConf().setAppName("restarts"))) {
                spark.sc().addSparkListener(new SparkListener() {
                    @Override
                    public void onTaskEnd(SparkListenerTaskEnd task) {
                        maps.addAndGet(task.taskType().equals("ShuffleMapTask") ? 1 : 0);
                        failedFetches.addAndGet(task.reason() instanceof FetchFailed ? 1 : 0);
                    }
                });
                while (spark.sc().getExecutorMemoryStatus().size() < 5) {
                    Thread.sleep(50);
                }
                for (int i = 0; i < 6; i++, shuffles++) {
                    shuffle(spark);
                }
                spark.sc().listenerBus().waitUntilEmpty();
            }
        }
        faults.join();
        System.out.printf(
                "seed %s: %d shuffles, %d maps rerun, %d failed fetches%n",
                args[3], shuffles, maps.get() - MAPS * shuffles, failedFetches.get());
    }

    private static void shuffle(JavaSparkContext spark) {
        long bytes = spark.parallelize(Collections.nCopies(MAPS * 500, 0), MAPS)
                .mapToPair(unused -> {
                    Random random = new Random();
                    byte[] value = new byte[20_000];
                    random.nextBytes(value);
                    return new Tuple2<>(random.nextInt(), value);
                })
                .groupByKey(8)
                .flatMap(group -> group._2().iterator())
                .map(value -> (long) value.length)
                .reduce(Long::sum);
        if (bytes != MAPS * 500L * 20_000) {
            throw new AssertionError("wrong sum " + bytes);
        }
    }

    private static void strike(String[] args) {
        Random random = new Random(Long.parseLong(args[3]));
        try {
            for (int i = 0; i < 10; i++) {
                Thread.sleep(6000 + random.nextInt(6000));
                if (i % 2 == 0) {
                    ProcessHandle.of(Long.parseLong(args[2])).orElseThrow().children().forEach(ProcessHandle::destroyForcibly);
                } else {
                    new ProcessBuilder(List.of(args[0], "drain", "--config", args[1])).inheritIO().start().waitFor();
                }
            }
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }
}
