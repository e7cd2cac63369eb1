package io.foreflow.lab.spark;

import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/**
 * One SQL query of several large stages: a join, a window over another key, and a sort, which reads its input twice.
 * The order's bytes are those of the join's larger side, and its reducers are the partitions before adaptive execution.
 */
record PipelineJob(Batch.Order order, Records records) implements CheckedJob, Serializable {
    private static final int ORDERS_PER_CUSTOMER = 4;
    private static final int ORDERS_PER_SHOP = 50;

    private static final String QUERY = """
            WITH orders AS (SELECT value AS id, payload(value) AS note FROM order_ids),
                 customers AS (SELECT value AS customer, payload(~value) AS profile FROM customer_ids),
                 joined AS (SELECT /*+ MERGE(customers) */ id, note, crc32(profile) AS mark
                            FROM orders JOIN customers ON customer = customer_of(id))
            SELECT note, mark, row_number() OVER (PARTITION BY shop_of(id) ORDER BY id) AS place
            FROM joined ORDER BY note""";

    private long customerOf(long id) {
        return Math.floorMod(records.key(id), customers());
    }

    /** With {@code partition_skew}, a tenth of the orders go to a few shops, one for each reducer, in their shares. */
    private long shopOf(long id) {
        return id % 10 == 0
                ? ~records.group(id)
                : Math.floorMod(records.key(~id), 1 + records.count() / ORDERS_PER_SHOP);
    }

    private long customers() {
        return 1 + records.count() / ORDERS_PER_CUSTOMER;
    }

    private static long checksum(byte[] note, long mark, int place) {
        return (Records.checksum(note) ^ mark) * place;
    }

    @Override
    public Object expected() {
        Map<Long, Integer> ordersByShop = new HashMap<>();
        return records.ids()
                .map(id -> checksum(
                        records.payload(id),
                        Records.checksum(records.payload(~customerOf(id))),
                        ordersByShop.merge(shopOf(id), 1, Integer::sum)))
                .sum();
    }

    @Override
    public Object run(SparkSession spark) {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.shuffle.partitions", order.reducers());
        session.udf().register("customer_of", (UDF1<Long, Long>) this::customerOf, DataTypes.LongType);
        session.udf().register("shop_of", (UDF1<Long, Long>) this::shopOf, DataTypes.LongType);
        session.udf().register("payload", (UDF1<Long, byte[]>) records::payload, DataTypes.BinaryType);
        Records.view(session, "order_ids", records.count(), order.mapHosts());
        Records.view(session, "customer_ids", customers(), order.mapHosts());
        return session.sql(QUERY)
                .map(
                        (MapFunction<Row, Long>) row -> checksum(row.getAs(0), row.getLong(1), row.getInt(2)),
                        Encoders.LONG())
                .javaRDD()
                .reduce(Long::sum);
    }
}
