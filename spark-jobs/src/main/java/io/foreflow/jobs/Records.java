package io.foreflow.jobs;

import java.io.Serializable;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;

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

    /** The ids, in as many partitions as there are maps. */
    JavaRDD<Long> ids(SparkSession spark, int maps) {
        long total = count;
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.range(0, maps).boxed().toList(), maps)
                .flatMap(map -> LongStream.range(total * map / maps, total * (map + 1) / maps)
                        .iterator());
    }
}
