import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.spark.HashPartitioner;
import org.apache.spark.Success$;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** A Spark application that records what each map sent and each reducer got, and judges nothing itself. */
public class Jobs {
    private static final String QUERY = """
            select g, count(*), sum(crc32(concat(text, g)))
            from (select if(id %% 3 = 0, 7, id * 7919 %% 50000) k, sha2(concat('%d', id), 512) text from range(0, 800000, 1, 24))
            join (select id k, id %% 11 g from range(0, 50000, 1, 4)) using (k)
            group by g order by g""";

    /** Takes the records' directory, and then the jobs to run: small, middle, large, slow or sql. */
    public static void main(String[] args) throws Exception {
        String records = args[0];
        try (SparkSession session = SparkSession.builder().getOrCreate()) {
            JavaSparkContext spark = new JavaSparkContext(session.sparkContext());
            String application = spark.sc().applicationId();
            record(records, "application_began", "'id':'%s','name':'%s'", application, spark.appName());
            spark.sc().addSparkListener(new SparkListener() {
                @Override
                public void onTaskEnd(SparkListenerTaskEnd task) {
                    boolean good = task.reason() == Success$.MODULE$;
                    record(records, "task", "'id':'%s','stage_attempt':%d,'waited_ms':%d,'failure':'%s'", application,
                            task.stageAttemptId(), good ? task.taskMetrics().shuffleReadMetrics().fetchWaitTime() : 0,
                            good ? "" : task.reason().toString().lines().findFirst().orElse("?").replaceAll("['\"\\\\\\t]", " "));
                }
            });
            for (int i = 1; i < args.length; i++) {
                String job = application + "/" + i + "/" + args[i];
                record(records, "job_started", "'job':'%s','shuffle':'%1$s'", job);
                switch (args[i]) {
                    case "small" -> shuffle(spark, records, job, 32, 160, 30_000);
                    case "middle" -> shuffle(spark, records, job, 16, 32, 600_000);
                    case "large", "slow" -> shuffle(spark, records, job, 8, 8, 8_000_000);
                    default -> record(records, "answer", "'job':'%s','salt':%d,'rows':%s", job, i % 2,
                            session.sql(QUERY.formatted(i % 2)).collectAsList());
                }
                record(records, "job_finished", "'job':'%s','shuffle':'%1$s'", job);
            }
            spark.sc().listenerBus().waitUntilEmpty();
        }
        record(records, "application_stopped", "'jobs':%d", args.length - 1);
    }

    private static void shuffle(JavaSparkContext spark, String records, String job, int maps, int partitions, int blockBytes) {
        spark.parallelize(IntStream.range(0, maps).boxed().toList(), maps)
                .flatMapToPair(map -> send(records, job, map, partitions, blockBytes))
                .partitionBy(new HashPartitioner(partitions))
                .mapPartitionsWithIndex((partition, got) -> receive(records, job, partition, got), false)
                .count();
    }

    /** Each block is up to twice the mean size, in records of 50 kB or less that begin with the map's number. */
    private static Iterator<Tuple2<Integer, byte[]>> send(String records, String job, int map, int partitions, int blockBytes) {
        SplittableRandom random = new SplittableRandom(job.hashCode() * 1000L + map);
        List<Tuple2<Integer, byte[]>> output = new ArrayList<>();
        long[] sizes = new long[partitions];
        long[] checksums = new long[partitions];
        for (int partition = 0; partition < partitions; partition++) {
            CRC32 checksum = new CRC32();
            for (int wanted = random.nextInt(2 * blockBytes); sizes[partition] < wanted; ) {
                byte[] value = new byte[4 + random.nextInt(Math.min(50_000, blockBytes))];
                random.nextBytes(value);
                ByteBuffer.wrap(value).putInt(map);
                checksum.update(value);
                sizes[partition] += value.length;
                output.add(new Tuple2<>(partition, value));
            }
            checksums[partition] = checksum.getValue();
        }
        record(records, "map_output", "'shuffle':'%s','map':%d,'sizes':%s,'checksums':%s", job, map,
                Arrays.toString(sizes), Arrays.toString(checksums));
        // A slow job's spills stay long enough for an agent to find them.
        long pauseNanos = job.endsWith("slow") ? 2_000_000 : 0;
        return output.stream().peek(pair -> LockSupport.parkNanos(pauseNanos)).iterator();
    }

    /** A run of one map's records counts as a block, so a block that came twice or in pieces shows. */
    private static Iterator<Integer> receive(String records, String job, int partition, Iterator<Tuple2<Integer, byte[]>> got) {
        List<Integer> maps = new ArrayList<>();
        List<Long> sizes = new ArrayList<>();
        List<CRC32> checksums = new ArrayList<>();
        got.forEachRemaining(pair -> {
            int map = ByteBuffer.wrap(pair._2()).getInt();
            if (maps.isEmpty() || maps.get(maps.size() - 1) != map) {
                maps.add(map);
                sizes.add(0L);
                checksums.add(new CRC32());
            }
            int last = maps.size() - 1;
            sizes.set(last, sizes.get(last) + pair._2().length);
            checksums.get(last).update(pair._2());
        });
        record(records, "fetched", "'shuffle':'%s','partition':%d,'whole':true,'maps':%s,'sizes':%s,'checksums':%s", job,
                partition, maps, sizes, checksums.stream().map(CRC32::getValue).toList());
        return maps.iterator();
    }

    private static synchronized void record(String directory, String event, String fields, Object... values) {
        String line = "{'at_us':%d,'node':'spark','event':'%s',%s}%n"
                .formatted(System.currentTimeMillis() * 1000, event, fields.formatted(values));
        try {
            Files.writeString(Path.of(directory, "spark." + ProcessHandle.current().pid() + ".jsonl"), line.replace('\'', '"'),
                    StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
