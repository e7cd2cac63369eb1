package io.foreflow.lab.spark.realkernel;

import java.util.function.Function;
import org.apache.spark.sql.SparkSession;

/**
 * SQL that adds something up over the rows of a table of facts, whose keys point into a second table. Joins carry a
 * hint in place of statistics, because Spark takes a range's rows to be 8 bytes and might broadcast gigabytes.
 *
 * @param term what the fact with a given number adds to the answer
 */
record SumQuery(
        Function<Shape, SumQuery> kind,
        Shape shape,
        long facts,
        long keys,
        Rows.Column key,
        Rows.Column term,
        String sql)
        implements BenchmarkJob {

    /** The keys follow Zipf's law, so adaptive execution splits the hottest. */
    static SumQuery skewedJoin(Shape shape) {
        long keys = shape.rows(Rows.PAYLOAD_BYTES) / 6;
        Rows.Column key = id -> Rows.zipf(id, keys);
        Rows.Column term = id -> Rows.payloadCrc(id) ^ Rows.payloadCrc(~key.applyAsLong(id)) ^ id;
        return new SumQuery(SumQuery::skewedJoin, shape, 5 * keys, keys, key, term, """
                select /*+ merge(o) */ sum(crc32(f.p) ^ crc32(o.p) ^ f.id) from fact f join other o on f.k = o.k""");
    }

    /** One shuffle, whose reducers sort all of their input before they do anything else. */
    static SumQuery window(Shape shape) {
        long facts = shape.rows(Rows.PAYLOAD_BYTES);
        long keys = facts / 40;
        Rows.Column term = id -> Rows.crc(Rows.payload(id, Rows.PAYLOAD_BYTES), (int) (id / keys));
        return new SumQuery(SumQuery::window, shape, facts, keys, id -> id % keys, term, """
                select sum(crc32(substr(p, n))) from (select p, row_number() over (partition by k order by id) n from fact)""");
    }

    /** The first join's reducers write the second join's input, so each disk reads and writes at once. */
    static SumQuery twoJoins(Shape shape) {
        long keys = shape.rows(Rows.PAYLOAD_BYTES) / 8;
        Rows.Column key = id -> (long) (keys * Rows.uniform(id, 0));
        Rows.Column term =
                id -> Rows.payloadCrc(id) ^ Rows.payloadCrc(~key.applyAsLong(id)) ^ Rows.payloadCrc(~(id % keys));
        return new SumQuery(SumQuery::twoJoins, shape, 7 * keys, keys, key, term, """
                select /*+ merge(b) */ sum(crc32(j.p) ^ j.c ^ crc32(b.p))
                from (select /*+ merge(a) */ f.id, f.p, crc32(a.p) c from fact f join other a on f.k = a.k) j
                join other b on j.id %% %d = b.k""".formatted(keys));
    }

    /** Two stages read the same shuffle, one after the other. */
    static SumQuery readTwice(Shape shape) {
        long facts = shape.rows(Rows.PAYLOAD_BYTES);
        Rows.Column term = id -> Rows.payloadCrc(id) + Rows.payloadCrc(id) % 7;
        return new SumQuery(SumQuery::readTwice, shape, facts, 1, id -> id, term, """
                with spread as (select /*+ repartition(k) */ k, p from fact)
                select sum(c) from (
                    select sum(crc32(p)) c from spread union all select sum(crc32(p) % 7) c from spread)""");
    }

    /** Each task reads the same shuffle twice, once for each side. */
    static SumQuery selfJoin(Shape shape) {
        long facts = shape.rows(Rows.PAYLOAD_BYTES);
        Rows.Column term = id -> Rows.payloadCrc(id) + Rows.payloadCrc(id) % 7;
        return new SumQuery(SumQuery::selfJoin, shape, facts, 1, id -> id, term, """
                select /*+ merge(b) */ sum(crc32(a.p) + crc32(b.p) % 7) from fact a join fact b on a.k = b.k""");
    }

    /** Each task reads three shuffles of different sizes, of which the largest is skewed. */
    static SumQuery star(Shape shape) {
        long keys = shape.rows(Rows.PAYLOAD_BYTES) / 5;
        Rows.Column key = id -> (long) (keys * Math.pow(Rows.uniform(id, 0), 3));
        Rows.Column term = id -> Rows.payloadCrc(id) ^ Rows.payloadCrc(~key.applyAsLong(id));
        return new SumQuery(SumQuery::star, shape, 4 * keys, keys, key, term, """
                select /*+ merge(a), merge(b) */ sum((crc32(f.p) ^ crc32(a.p)) + length(b.q) - 300)
                from fact f join other a on f.k = a.k join (select k, substr(p, 1, 300) q from other) b on f.k = b.k""");
    }

    @Override
    public long expected(SparkSession spark) {
        return Rows.sum(spark, facts, term);
    }

    @Override
    public long finish(SparkSession spark) {
        spark.conf().set("spark.sql.shuffle.partitions", shape.reducers());
        Rows.table(spark, "fact", facts, shape.maps(), key, id -> id);
        Rows.table(spark, "other", keys, shape.maps() / 2, id -> id, id -> ~id);
        return spark.sql(sql).first().getLong(0);
    }

    @Override
    public BenchmarkJob warmUp() {
        return kind.apply(Shape.WARM_UP);
    }
}
