import static org.apache.spark.sql.functions.expr;

import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.spark.Success$;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** Repartitions a table, and records each key's count of lines and sum of their CRCs, until the file `stop` appears. */
public class SparkSums {
    private static PrintStream record;

    public static void main(String[] args) throws Exception {
        String table = args[0];
        int partitions = Integer.parseInt(args[1]);
        record = new PrintStream("records/spark-" + table + ".jsonl");
        try (SparkSession spark = SparkSession.builder().getOrCreate()) {
            spark.sparkContext().addSparkListener(new SparkListener() {
                @Override
                public void onTaskEnd(SparkListenerTaskEnd task) {
                    note("task", "'stage_attempt':%d,'attempt':%d,'good':%b", task.stageAttemptId(),
                            task.taskInfo().attemptNumber(), task.reason() == Success$.MODULE$);
                }
            });
            while (!Files.exists(Path.of("stop"))) {
                JavaRDD<String> lines = spark.sparkContext().textFile("/" + table, 1).toJavaRDD();
                lines = partitions == 0 ? lines : lines.repartition(partitions);
                // One shuffle is read several times, so that most of the time goes to fetches.
                for (int i = 0; i < 6 && !Files.exists(Path.of("stop")); i++) {
                    note("sums", "'table':'%s','rows':%s", table, lines.mapToPair(SparkSums::row)
                            .reduceByKey((a, b) -> List.of(a.get(0), a.get(1) + b.get(1), a.get(2) + b.get(2)), 2)
                            .values()
                            .collect());
                }
                spark.read().text("/" + table).repartition(8).write().mode("overwrite").parquet("/copy-" + table);
                note("sums", "'table':'%s','rows':%s", table, spark.read().parquet("/copy-" + table)
                        .groupBy(expr("int(left(value, 3))"))
                        .agg(expr("count(*)"), expr("sum(crc32(value))"))
                        .collectAsList());
            }
            spark.sparkContext().listenerBus().waitUntilEmpty();
        }
    }

    private static Tuple2<Long, List<Long>> row(String line) {
        CRC32 crc = new CRC32();
        crc.update(line.getBytes());
        long key = Long.parseLong(line.substring(0, 3));
        return new Tuple2<>(key, List.of(key, 1L, crc.getValue()));
    }

    private static void note(String event, String fields, Object... values) {
        record.print("{'at_us':%d,'event':'%s',%s}%n"
                .formatted(System.currentTimeMillis() * 1000, event, fields.formatted(values))
                .replace('\'', '"'));
    }
}
