import java.util.Collections;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkConf;
import org.apache.spark.Success$;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import scala.Tuple2;

/** Four shuffles of 240 MB, each checked, and a line on what went wrong. */
public class SparkJob {
    private static final int SHUFFLES = 4;
    private static final int MAPS = 24;

    public static void main(String[] args) throws Exception {
        AtomicInteger maps = new AtomicInteger();
        AtomicInteger failed = new AtomicInteger();
        try (JavaSparkContext spark = new JavaSparkContext(new SparkConf().setAppName("shuffles"))) {
            spark.sc().addSparkListener(new SparkListener() {
                @Override
                public void onTaskEnd(SparkListenerTaskEnd task) {
                    maps.addAndGet(task.taskType().equals("ShuffleMapTask") ? 1 : 0);
                    failed.addAndGet(task.reason() == Success$.MODULE$ ? 0 : 1);
                }
            });
            for (int i = 0; i < SHUFFLES; i++) {
                long bytes = spark.parallelize(Collections.nCopies(MAPS * 500, 0), MAPS)
                        .mapToPair(unused -> {
                            Random random = new Random();
                            byte[] value = new byte[20_000];
                            random.nextBytes(value);
                            return new Tuple2<>(random.nextInt(), value);
                        })
                        .groupByKey(12)
                        .flatMap(group -> group._2().iterator())
                        .map(value -> (long) value.length)
                        .reduce(Long::sum);
                if (bytes != MAPS * 500L * 20_000) {
                    throw new AssertionError("wrong sum " + bytes);
                }
            }
            spark.sc().listenerBus().waitUntilEmpty();
        }
        System.out.printf("spark right, %d tasks failed, %d maps rerun%n", failed.get(), maps.get() - SHUFFLES * MAPS);
    }
}
