import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;

/** Sorts the table again and again, in one application. */
public final class SparkSorts {
    public static void main(String[] args) throws Exception {
        try (JavaSparkContext spark = new JavaSparkContext()) {
            for (int number = 0; !Record.isOver(); number++) {
                Path output = new Path("/output/spark-" + number);
                boolean hasEnded = Record.call("spark", output.getName(), () -> {
                    spark.textFile(Table.PATH)
                            .mapToPair(line -> new Tuple2<>(line.substring(0, 16), line))
                            .repartitionAndSortWithinPartitions(new HashPartitioner(24))
                            .values()
                            .saveAsTextFile(output.toString());
                    return "";
                });
                if (hasEnded) {
                    Record.call("answer", output.getName(), () -> Table.check(FileSystem.get(spark.hadoopConfiguration()), output));
                }
                // Spark deletes a shuffle's files once nothing refers to it.
                System.gc();
                Thread.sleep(1000);
            }
        }
    }
}
