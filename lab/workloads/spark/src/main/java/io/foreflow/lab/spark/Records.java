package io.foreflow.lab.spark;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * A job's input, made from its seed wherever it is needed. Payloads do not compress, so the shuffle is as large as was
 * ordered.
 */
record Records(long seed, long count, double[] sharesUpTo) implements Serializable {
    private static final int PAYLOAD_BYTES = 240;

    /** What a key and the serializer add to each payload, roughly. */
    private static final int OVERHEAD_BYTES = 24;

    static Records of(Batch.Order order, long seed) {
        double[] sharesUpTo = order.shares().clone();
        Arrays.parallelPrefix(sharesUpTo, Double::sum);
        long mixedSeed = new SplittableRandom(seed + order.name().hashCode()).nextLong();
        return new Records(mixedSeed, Math.max(1, order.bytes() / (PAYLOAD_BYTES + OVERHEAD_BYTES)), sharesUpTo);
    }

    static long checksum(byte[]... parts) {
        CRC32 crc = new CRC32();
        Arrays.stream(parts).forEach(crc::update);
        return crc.getValue();
    }

    LongStream ids() {
        return LongStream.range(0, count);
    }

    /** Spread evenly over all longs. */
    long key(long id) {
        return new SplittableRandom(seed + id).nextLong();
    }

    /** One of the reducers, drawn by their shares. */
    int group(long id) {
        int found = Arrays.binarySearch(sharesUpTo, new SplittableRandom(seed + id).nextDouble());
        return Math.min(found < 0 ? -found - 1 : found, sharesUpTo.length - 1);
    }

    byte[] payload(long id) {
        byte[] payload = new byte[PAYLOAD_BYTES];
        new SplittableRandom(~seed + id).nextBytes(payload);
        return payload;
    }

    /**
     * The ids below {@code total}, in one partition for each of these hosts. Each prefers its host, as a file's block
     * would, so every policy finds the same map outputs on the same disks.
     */
    static JavaRDD<Long> ids(SparkSession spark, long total, List<String> hosts) {
        int maps = hosts.size();
        List<Tuple2<Integer, Seq<String>>> placed = IntStream.range(0, maps)
                .mapToObj(map -> new Tuple2<>(map, seq(List.of(hosts.get(map)))))
                .toList();
        return spark.sparkContext()
                .makeRDD(seq(placed), ClassTag.apply(Integer.class))
                .toJavaRDD()
                .flatMap(map -> LongStream.range(total * map / maps, total * (map + 1) / maps)
                        .iterator());
    }

    /** Gives SQL those {@link #ids} as a table, with the one column {@code value}. */
    static void view(SparkSession session, String name, long total, List<String> hosts) {
        session.createDataset(ids(session, total, hosts).rdd(), Encoders.LONG()).createOrReplaceTempView(name);
    }

    private static <T> Seq<T> seq(List<T> items) {
        return CollectionConverters.asScala(items).toList();
    }
}
