package io.foreflow.lab.spark.realkernel;

import java.util.List;
import java.util.stream.LongStream;
import org.apache.spark.HashPartitioner;
import org.apache.spark.Partition;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.rdd.ShuffledRDD;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.concurrent.Await;
import scala.concurrent.duration.Duration;
import scala.jdk.javaapi.CollectionConverters;

/** One shuffle of an RDD, whose low partitions are the largest. Its map stage is timed apart from its reduce stage. */
final class Repartition implements BenchmarkJob {
    private static final int ROW_BYTES = 4000;

    private final Shape shape;
    private final boolean outOfOrder;

    private @Nullable JavaPairRDD<Integer, byte[]> shuffled;

    Repartition(Shape shape, boolean outOfOrder) {
        this.shape = shape;
        this.outOfOrder = outOfOrder;
    }

    @Override
    public long expected(SparkSession spark) {
        int reducers = shape.reducers();
        return Rows.sum(spark, shape.rows(ROW_BYTES), id -> checksum(row(id, reducers)));
    }

    @Override
    public void begin(SparkSession spark) throws Exception {
        var mapStage = (ShuffleDependency<?, ?, ?>)
                shuffled(spark).rdd().dependencies().head();
        Await.result(spark.sparkContext().submitMapStage(mapStage), Duration.Inf());
    }

    @Override
    public long finish(SparkSession spark) {
        return shuffled(spark).map(Repartition::checksum).fold(0L, Long::sum);
    }

    @Override
    public BenchmarkJob warmUp() {
        return new Repartition(Shape.WARM_UP, false);
    }

    private JavaPairRDD<Integer, byte[]> shuffled(SparkSession spark) {
        if (shuffled == null) {
            long rows = shape.rows(ROW_BYTES);
            int maps = shape.maps();
            int reducers = shape.reducers();
            JavaPairRDD<Integer, byte[]> input = Rows.tasks(spark, maps)
                    .flatMapToPair(map -> LongStream.range(rows * map / maps, rows * (map + 1) / maps)
                            .mapToObj(id -> row(id, reducers))
                            .iterator());
            shuffled = outOfOrder
                    ? JavaPairRDD.fromRDD(
                            new HalfOnOneHost(input, reducers, anyHost(spark)), input.kClassTag(), input.vClassTag())
                    : input.partitionBy(new HashPartitioner(reducers));
        }
        return shuffled;
    }

    private static Tuple2<Integer, byte[]> row(long id, int reducers) {
        return new Tuple2<>((int) (reducers * Math.pow(Rows.uniform(id, 0), 1.3)), Rows.payload(id, ROW_BYTES));
    }

    private static long checksum(Tuple2<Integer, byte[]> row) {
        return Rows.crc(row._2()) * (row._1() + 1);
    }

    private static String anyHost(SparkSession spark) {
        return Rows.tasks(spark, 1)
                .map(task -> SparkEnv.get().blockManager().blockManagerId().host())
                .first();
    }

    /**
     * Half of the reducers prefer one host, as they do when it has a fifth of their input. Spark passes over them while
     * that host is busy, and so launches reducers out of order.
     */
    private static final class HalfOnOneHost extends ShuffledRDD<Integer, byte[], byte[]> {
        private static final long serialVersionUID = 1;

        private final String host;

        HalfOnOneHost(JavaPairRDD<Integer, byte[]> input, int reducers, String host) {
            super(input.rdd(), new HashPartitioner(reducers), input.kClassTag(), input.vClassTag(), input.vClassTag());
            this.host = host;
        }

        @Override
        public Seq<String> getPreferredLocations(Partition partition) {
            List<String> hosts = Rows.uniform(partition.index(), 1) < 0.5 ? List.of(host) : List.of();
            return CollectionConverters.asScala(hosts).toList();
        }
    }
}
