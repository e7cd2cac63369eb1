package io.foreflow.lab.hadoop;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.mapreduce.Partitioner;

/** Gives each reducer a range of the evenly spread keys, as wide as its share. */
public final class RangePartitioner extends Partitioner<BytesWritable, BytesWritable> implements Configurable {
    /** One for each reducer. They add up to 1. */
    static final String SHARES = "foreflow.sort.shares";

    private Configuration job = new Configuration(false);
    private double[] ends = {};

    @Override
    public void setConf(Configuration configuration) {
        job = configuration;
        ends = Arrays.stream(job.getStrings(SHARES))
                .mapToDouble(Double::parseDouble)
                .toArray();
        Arrays.parallelPrefix(ends, Double::sum);
    }

    @Override
    public Configuration getConf() {
        return job;
    }

    @Override
    public int getPartition(BytesWritable key, BytesWritable value, int reducers) {
        double position = Integer.toUnsignedLong(ByteBuffer.wrap(key.getBytes()).getInt()) / 0x1p32;
        int found = Arrays.binarySearch(ends, position);
        return Math.min(reducers - 1, found >= 0 ? found : -found - 1);
    }
}
