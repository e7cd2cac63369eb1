package io.foreflow.lab.spark.realkernel;

import java.util.stream.LongStream;
import org.apache.spark.sql.SparkSession;

/** Runs a short job many times over, as an analyst's session would. */
record Session(BenchmarkJob job, int times) implements BenchmarkJob {
    @Override
    public long expected(SparkSession spark) {
        return times * job.expected(spark);
    }

    @Override
    public long finish(SparkSession spark) {
        return LongStream.range(0, times).map(time -> job.finish(spark)).sum();
    }

    @Override
    public BenchmarkJob warmUp() {
        return job.warmUp();
    }
}
