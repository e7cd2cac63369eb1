package io.foreflow.lab.spark.realkernel;

import java.io.Serializable;
import org.apache.spark.sql.SparkSession;

/** Joins facts whose keys follow Zipf's law to a table a fifth of their size. Adaptive execution splits the hot keys. */
record SkewedJoin(Shape shape) implements BenchmarkJob, Serializable {
    @Override
    public long expected(SparkSession spark) {
        return Rows.sum(spark, facts(), id -> Rows.payloadCrc(id) ^ Rows.payloadCrc(~Rows.zipf(id, keys())) ^ id);
    }

    @Override
    public long finish(SparkSession spark) {
        spark.conf().set("spark.sql.shuffle.partitions", shape.reducers());
        Rows.table(spark, "fact", facts(), shape.maps(), id -> Rows.zipf(id, keys()), id -> id);
        Rows.table(spark, "other", keys(), shape.maps() / 2, id -> id, id -> ~id);
        // The hint stands in for statistics: Spark takes a range's rows to be 8 bytes, and might broadcast gigabytes.
        return spark.sql("""
                        select /*+ merge(o) */ sum(crc32(f.p) ^ crc32(o.p) ^ f.id)
                        from fact f join other o on f.k = o.k""").first().getLong(0);
    }

    @Override
    public BenchmarkJob warmUp() {
        return new SkewedJoin(Shape.WARM_UP);
    }

    private long keys() {
        return shape.rows(Rows.PAYLOAD_BYTES) / 6;
    }

    private long facts() {
        return shape.rows(Rows.PAYLOAD_BYTES) - keys();
    }
}
