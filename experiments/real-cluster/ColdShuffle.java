import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.spark.HashPartitioner;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import scala.Tuple2;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;

/**
 * Times the reduce stage of a plain Spark shuffle whose files are not in the page cache, as they would not be on a host
 * that writes more than its memory holds. It knows nothing of Foreflow.
 */
public final class ColdShuffle {
    private static final int VALUE_BYTES = 4000;

    /** Counts what a fetch that failed for good would cause. */
    private static final class Trouble extends SparkListener {
        final AtomicInteger tasksFailed = new AtomicInteger();
        final AtomicInteger stagesRerun = new AtomicInteger();

        @Override
        public void onTaskEnd(SparkListenerTaskEnd end) {
            tasksFailed.addAndGet(end.taskInfo().successful() ? 0 : 1);
        }

        @Override
        public void onStageSubmitted(SparkListenerStageSubmitted stage) {
            stagesRerun.addAndGet(stage.stageInfo().attemptNumber() == 0 ? 0 : 1);
        }
    }

    /** Keeps applications in step through a directory, so that their reduce stages start together. */
    private record Meeting(Path directory, int parties, AtomicInteger round) {
        void awaitAll() throws IOException, InterruptedException {
            Path place = Files.createDirectories(directory.resolve("round" + round.incrementAndGet()));
            Files.createTempFile(place, "", "");
            while (true) {
                try (Stream<Path> present = Files.list(place)) {
                    if (present.count() == parties) {
                        return;
                    }
                }
                Thread.sleep(10);
            }
        }
    }

    /**
     * Takes the number of workers, a label, an empty directory and the number of applications that meet there, and
     * shuffles as {@code MAPS:REDUCERS:MEGABYTES} with commas between them.
     */
    public static void main(String[] args) throws Exception {
        int workers = Integer.parseInt(args[0]);
        Meeting meeting = new Meeting(Path.of(args[2]), Integer.parseInt(args[3]), new AtomicInteger());
        Trouble trouble = new Trouble();
        try (JavaSparkContext spark = new JavaSparkContext(new SparkConf().setAppName("cold-shuffle"))) {
            spark.sc().addSparkListener(trouble);
            shuffle(spark, workers, meeting, 24, 24, 100);
            for (String shuffle : args[4].split(",")) {
                int[] shape = Stream.of(shuffle.split(":")).mapToInt(Integer::parseInt).toArray();
                double seconds = shuffle(spark, workers, meeting, shape[0], shape[1], shape[2]);
                System.out.printf("%s %s %.1f s%n", args[1], shuffle, seconds);
            }
        }
        System.out.printf("%s: %s tasks failed, %s stages rerun%n", args[1], trouble.tasksFailed, trouble.stagesRerun);
    }

    private static double shuffle(
            JavaSparkContext spark, int workers, Meeting meeting, int maps, int reducers, int megabytes)
            throws Exception {
        int recordsPerMap = (int) (megabytes * 1_000_000L / VALUE_BYTES / maps);
        JavaPairRDD<Integer, byte[]> records = spark.parallelize(IntStream.range(0, maps).boxed().toList(), maps)
                .flatMapToPair(map -> {
                    SplittableRandom random = new SplittableRandom(map);
                    return IntStream.range(0, recordsPerMap)
                            .mapToObj(i -> {
                                byte[] value = new byte[VALUE_BYTES];
                                random.nextBytes(value);
                                // Skewed: the first partition is two or three times the mean.
                                return new Tuple2<>((int) (reducers * Math.pow(random.nextDouble(), 1.3)), value);
                            })
                            .iterator();
                });
        long expected = checksum(records);
        JavaPairRDD<Integer, byte[]> shuffled = records.partitionBy(new HashPartitioner(reducers));
        var mapStage = (ShuffleDependency<?, ?, ?>) shuffled.rdd().dependencies().head();
        Await.result(spark.sc().submitMapStage(mapStage), Duration.Inf());
        meeting.awaitAll();
        evictEverywhere(spark, workers);
        meeting.awaitAll();

        long startedNanos = System.nanoTime();
        if (checksum(shuffled) != expected) {
            throw new IllegalStateException("the reducers got other bytes than the maps wrote");
        }
        return (System.nanoTime() - startedNanos) / 1e9;
    }

    private static long checksum(JavaPairRDD<Integer, byte[]> records) {
        return records.map(record -> {
                    CRC32C crc = new CRC32C();
                    crc.update(record._2());
                    return crc.getValue() * (record._1() + 1);
                })
                .fold(0L, Long::sum);
    }

    private static void evictEverywhere(JavaSparkContext spark, int workers) {
        var done = new HashSet<String>();
        while (done.size() < workers) {
            int tasks = spark.defaultParallelism();
            done.addAll(spark.parallelize(new ArrayList<>(Collections.nCopies(tasks, 0)), tasks)
                    .map(task -> evict())
                    .collect());
        }
    }

    private static String evict() throws IOException, InterruptedException {
        String command = "sync && find \"$SPARK_LOCAL_DIRS\" -name 'shuffle_*.data'"
                + " -exec dd if={} iflag=nocache count=0 status=none ';'";
        if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
            throw new IOException("could not evict the shuffle files");
        }
        return System.getenv("SPARK_LOCAL_HOSTNAME");
    }
}
