package io.foreflow.lab.spark.realkernel;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Joins two tables, groups the result by another key, and sorts the groups: four shuffles, one of them read twice. */
record JoinAggregateSort(Shape shape) implements BenchmarkJob, Serializable {
    private static final int FACT_PREFIX_BYTES = 200;
    private static final int OTHER_PREFIX_BYTES = 100;

    /** The hint stands in for statistics: Spark takes a range's rows to be 8 bytes, and might broadcast gigabytes. */
    private static final String QUERY = """
            select group_of(id) g, count(*) n, sum(crc32(a) ^ crc32(b)) c, max(concat(substr(a, 1, %d), substr(b, 1, %d))) m
            from (select /*+ merge(o) */ f.id, f.p a, o.p b from fact f join other o on f.k = o.k)
            group by 1 order by c, g""".formatted(FACT_PREFIX_BYTES, OTHER_PREFIX_BYTES);

    /** One row of the result. */
    private static final class Group {
        long count;
        long crcSum;
        byte[] greatest = {};
    }

    /** Each task goes through all the facts, and keeps the groups that are its own. */
    @Override
    public long expected(SparkSession spark) {
        int tasks = spark.sparkContext().defaultParallelism();
        return Rows.tasks(spark, tasks)
                .map(task -> checksumOfGroups(task, tasks))
                .reduce(Long::sum);
    }

    /** The sum of the rows' checksums, or zero if they are out of order. */
    @Override
    public long finish(SparkSession spark) {
        spark.conf().set("spark.sql.shuffle.partitions", shape.reducers());
        Rows.table(spark, "fact", facts(), shape.maps(), this::key, id -> id);
        Rows.table(spark, "other", keys(), shape.maps() / 2, id -> id, id -> ~id);
        Rows.function(spark, "group_of", this::group);
        List<long[]> parts = spark.sql(QUERY)
                .mapPartitions(
                        (MapPartitionsFunction<Row, long[]>) JoinAggregateSort::summarize,
                        Encoders.javaSerialization(long[].class))
                .collectAsList();
        long[] whole = parts.stream().reduce(JoinAggregateSort::append).orElseThrow();
        return whole[0];
    }

    @Override
    public BenchmarkJob warmUp() {
        return new JoinAggregateSort(Shape.WARM_UP);
    }

    private long checksumOfGroups(int task, int tasks) {
        Map<Long, Group> groups = new HashMap<>();
        for (long id = 0; id < facts(); id++) {
            if (group(id) % tasks == task) {
                byte[] fact = Rows.payload(id, Rows.PAYLOAD_BYTES);
                byte[] other = Rows.payload(~key(id), Rows.PAYLOAD_BYTES);
                byte[] prefixes = Arrays.copyOf(fact, FACT_PREFIX_BYTES + OTHER_PREFIX_BYTES);
                System.arraycopy(other, 0, prefixes, FACT_PREFIX_BYTES, OTHER_PREFIX_BYTES);
                Group group = groups.computeIfAbsent(group(id), key -> new Group());
                group.count++;
                group.crcSum += Rows.crc(fact) ^ Rows.crc(other);
                if (Arrays.compareUnsigned(prefixes, group.greatest) > 0) {
                    group.greatest = prefixes;
                }
            }
        }
        return groups.entrySet().stream()
                .mapToLong(e -> checksum(e.getKey(), e.getValue().count, e.getValue().crcSum, e.getValue().greatest))
                .sum();
    }

    /** Gives a stretch of sorted rows as its checksum, its first sort key and its last. */
    private static Iterator<long[]> summarize(Iterator<Row> rows) {
        List<long[]> summary = new ArrayList<>();
        rows.forEachRemaining(row -> {
            long sortKey = row.getLong(2);
            long[] one = {checksum(row.getLong(0), row.getLong(1), sortKey, row.getAs(3)), sortKey, sortKey};
            summary.add(summary.isEmpty() ? one : append(summary.remove(0), one));
        });
        return summary.iterator();
    }

    private static long[] append(long[] before, long[] after) {
        return new long[] {before[2] <= after[1] ? before[0] + after[0] : 0, before[1], after[2]};
    }

    private static long checksum(long group, long count, long crcSum, byte[] greatest) {
        return (group + 1) * (31 * count + crcSum + Rows.crc(greatest));
    }

    private long key(long id) {
        return (long) (keys() * Rows.uniform(id, 0));
    }

    private long group(long id) {
        return (long) (keys() * Rows.uniform(id, 1));
    }

    private long keys() {
        return shape.rows(Rows.PAYLOAD_BYTES) / 3;
    }

    private long facts() {
        return shape.rows(Rows.PAYLOAD_BYTES) - keys();
    }
}
