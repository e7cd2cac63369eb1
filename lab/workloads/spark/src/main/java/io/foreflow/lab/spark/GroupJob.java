package io.foreflow.lab.spark;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.HashPartitioner;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.LongAccumulator;
import scala.Tuple2;

/** Sends each record to its reducer, which adds up the checksums. Reducers are as unequal as the order says. */
record GroupJob(Batch.Order order, Records records, Mishap mishap) implements CheckedJob, Serializable {
    @Override
    public Object expected() {
        long[] sums = new long[order.reducers()];
        records.ids().forEach(id -> sums[records.group(id)] += Records.checksum(records.payload(id)));
        return Arrays.stream(sums).boxed().toList();
    }

    @Override
    public Object run(SparkSession spark) {
        LongAccumulator reducersDone = spark.sparkContext().longAccumulator();
        JavaRDD<Long> sums = Records.ids(spark, records.count(), order.mapHosts())
                .mapToPair(id -> new Tuple2<>(records.group(id), records.payload(id)))
                .partitionBy(new HashPartitioner(order.reducers()))
                .mapPartitions(group -> {
                    mishap.strike(TaskContext.get());
                    long sum = 0;
                    while (group.hasNext()) {
                        sum += Records.checksum(group.next()._2());
                    }
                    reducersDone.add(1);
                    return List.of(sum).iterator();
                });
        if (mishap == Mishap.CANCELLED) {
            JavaFutureAction<List<Long>> doomed = sums.collectAsync();
            while (reducersDone.isZero() && !doomed.isDone()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
            doomed.cancel(true);
        }
        return List.copyOf(sums.collect());
    }
}
