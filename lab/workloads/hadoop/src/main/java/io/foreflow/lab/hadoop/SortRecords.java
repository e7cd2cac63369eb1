package io.foreflow.lab.hadoop;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.zip.CRC32;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.BytesWritable;

/** The sort's input: records of 100 bytes, each a function of the seed and its number. Half of a value compresses. */
record SortRecords(long seed, long count) {
    static final int KEY_BYTES = 10;
    static final int VALUE_BYTES = 90;

    /** As shuffled: each of the two has a length of its own, and another in the map's output. */
    static final int SHUFFLED_BYTES = KEY_BYTES + VALUE_BYTES + 2 * (Integer.BYTES + 1);

    private static final String SEED = "foreflow.sort.seed";
    private static final String COUNT = "foreflow.sort.records";

    static SortRecords of(Configuration job) {
        return new SortRecords(job.getLong(SEED, 0), job.getLong(COUNT, 0));
    }

    void saveIn(Configuration job) {
        job.setLong(SEED, seed);
        job.setLong(COUNT, count);
    }

    void fill(long number, BytesWritable key, BytesWritable value) {
        byte[] bytes = new byte[KEY_BYTES + VALUE_BYTES];
        SplittableRandom random = new SplittableRandom(seed << 40 ^ number);
        for (ByteBuffer out = ByteBuffer.wrap(bytes); out.position() < KEY_BYTES + VALUE_BYTES / 2; ) {
            out.putLong(random.nextLong());
        }
        key.set(bytes, 0, KEY_BYTES);
        value.set(bytes, KEY_BYTES, VALUE_BYTES);
    }

    /** The sum of every record's {@link #checksum}, which no order changes. */
    long checksum() {
        BytesWritable key = new BytesWritable();
        BytesWritable value = new BytesWritable();
        long sum = 0;
        for (long number = 0; number < count; number++) {
            fill(number, key, value);
            sum += checksum(key, value);
        }
        return sum;
    }

    static long checksum(BytesWritable key, BytesWritable value) {
        CRC32 crc = new CRC32();
        crc.update(key.getBytes(), 0, key.getLength());
        crc.update(value.getBytes(), 0, value.getLength());
        return crc.getValue();
    }
}
