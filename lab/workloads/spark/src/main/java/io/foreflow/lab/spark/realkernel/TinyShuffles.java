package io.foreflow.lab.spark.realkernel;

import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** Shuffles a few rows again and again, as an iterative algorithm does. The shape's size counts shuffles here. */
record TinyShuffles(Shape shape) implements BenchmarkJob {
    @Override
    public long expected(SparkSession spark) {
        return shape.megabytes() * IntStream.range(0, shape.maps()).sum();
    }

    @Override
    public long finish(SparkSession spark) {
        long sum = 0;
        for (int round = 0; round < shape.megabytes(); round++) {
            sum += Rows.tasks(spark, shape.maps())
                    .mapToPair(map -> new Tuple2<>(map, map))
                    .groupByKey(shape.reducers())
                    .keys()
                    .fold(0, Integer::sum);
        }
        return sum;
    }

    @Override
    public BenchmarkJob warmUp() {
        return new TinyShuffles(Shape.WARM_UP);
    }
}
