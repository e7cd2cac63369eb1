package io.foreflow.lab.spark;

import java.io.Serializable;
import java.util.Comparator;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** Sorts records by a random key. The answer is a digest that depends on every byte and on the order. */
record SortJob(Batch.Order order, Records records) implements CheckedJob, Serializable {
    /** A polynomial hash of a sequence, which can be put together from those of its parts. */
    private record Digest(long value, long weight) implements Serializable {
        static final Digest EMPTY = new Digest(0, 1);

        static Digest of(long key, byte[] payload) {
            return new Digest(key ^ Records.checksum(payload), 0x9E3779B97F4A7C15L);
        }

        Digest followedBy(Digest next) {
            return new Digest(value * next.weight + next.value, weight * next.weight);
        }
    }

    @Override
    public Object expected() {
        return records.ids()
                .boxed()
                .sorted(Comparator.comparingLong(records::key))
                .map(id -> Digest.of(records.key(id), records.payload(id)))
                .reduce(Digest.EMPTY, Digest::followedBy);
    }

    @Override
    public Object run(SparkSession spark) {
        return Records.ids(spark, records.count(), order.mapHosts())
                .mapToPair(id -> new Tuple2<>(records.key(id), records.payload(id)))
                .sortByKey(true, order.reducers())
                .mapPartitions(sorted -> {
                    Digest digest = Digest.EMPTY;
                    while (sorted.hasNext()) {
                        Tuple2<Long, byte[]> next = sorted.next();
                        digest = digest.followedBy(Digest.of(next._1(), next._2()));
                    }
                    return List.of(digest).iterator();
                })
                .collect()
                .stream()
                .reduce(Digest.EMPTY, Digest::followedBy);
    }
}
