package io.foreflow.lab.spark;

import java.io.Serializable;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/**
 * Joins orders to customers in SQL, where some customers have far more orders than others. The checksum spans both
 * sides of each row, so the optimiser cannot leave a payload out of the shuffle.
 */
record JoinJob(Batch.Order order, Records records) implements CheckedJob, Serializable {
    private static final int REGIONS = 5;
    private static final int ORDERS_PER_CUSTOMER = 16;

    /** Half of the orders are from a few regulars, one for each reducer, in the reducers' shares. */
    private long customerOf(long id) {
        return id % 2 == 0 ? records.group(id) : Math.floorMod(records.key(id), customers());
    }

    private long customers() {
        return Math.max(order.reducers(), records.count() / ORDERS_PER_CUSTOMER);
    }

    @Override
    public Object expected() {
        Map<Long, Long> sums = new TreeMap<>();
        records.ids().forEach(id -> {
            long customer = customerOf(id);
            sums.merge(
                    customer % REGIONS, Records.checksum(records.payload(id), records.payload(~customer)), Long::sum);
        });
        return sums;
    }

    @Override
    public Object run(SparkSession spark) {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.shuffle.partitions", order.reducers());
        session.udf().register("customer_of", (UDF1<Long, Long>) this::customerOf, DataTypes.LongType);
        session.udf().register("payload", (UDF1<Long, byte[]>) records::payload, DataTypes.BinaryType);
        Records.view(session, "order_ids", records.count(), order.mapHosts());
        Records.view(session, "customer_ids", customers(), order.mapHosts());
        String query = """
                WITH orders AS (SELECT customer_of(value) AS customer, payload(value) AS note FROM order_ids),
                     customers AS (SELECT value AS id, payload(~value) AS profile FROM customer_ids)
                SELECT /*+ MERGE(customers) */ id %% %d AS region, sum(crc32(concat(note, profile)))
                FROM orders JOIN customers ON customer = id
                GROUP BY region
                """.formatted(REGIONS);
        Map<Long, Long> sums = new TreeMap<>();
        session.sql(query).collectAsList().forEach(row -> sums.put(row.getLong(0), row.getLong(1)));
        return sums;
    }
}
