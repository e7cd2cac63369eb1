package io.foreflow.lab.hadoop;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.mapreduce.InputFormat;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.RecordReader;
import org.apache.hadoop.mapreduce.TaskAttemptContext;

/** Makes each map's {@link SortRecords} in memory, and asks for the map to run on a given host, as a file's block would. */
public final class GeneratedInput extends InputFormat<BytesWritable, BytesWritable> {
    /** One host name for each map. */
    static final String HOSTS = "foreflow.sort.hosts";

    @Override
    public List<InputSplit> getSplits(JobContext job) {
        String[] hosts = job.getConfiguration().getStrings(HOSTS);
        long count = SortRecords.of(job.getConfiguration()).count();
        return IntStream.range(0, hosts.length)
                .<InputSplit>mapToObj(
                        map -> new Range(count * map / hosts.length, count * (map + 1) / hosts.length, hosts[map]))
                .toList();
    }

    @Override
    public RecordReader<BytesWritable, BytesWritable> createRecordReader(InputSplit split, TaskAttemptContext task) {
        return new Reader(SortRecords.of(task.getConfiguration()), (Range) split);
    }

    /** The records numbered {@code [first, end)}. */
    public static final class Range extends InputSplit implements Writable {
        private final String host;
        private long first;
        private long end;

        /** For Hadoop, which then calls {@link #readFields}. */
        public Range() {
            this(0, 0, "");
        }

        Range(long first, long end, String host) {
            this.first = first;
            this.end = end;
            this.host = host;
        }

        @Override
        public long getLength() {
            return end - first;
        }

        @Override
        public String[] getLocations() {
            return new String[] {host};
        }

        @Override
        public void write(DataOutput out) throws IOException {
            out.writeLong(first);
            out.writeLong(end);
        }

        @Override
        public void readFields(DataInput in) throws IOException {
            first = in.readLong();
            end = in.readLong();
        }
    }

    private static final class Reader extends RecordReader<BytesWritable, BytesWritable> {
        private final SortRecords records;
        private final Range range;
        private final BytesWritable key = new BytesWritable();
        private final BytesWritable value = new BytesWritable();
        private long done;

        Reader(SortRecords records, Range range) {
            this.records = records;
            this.range = range;
        }

        @Override
        public void initialize(InputSplit split, TaskAttemptContext task) {}

        @Override
        public boolean nextKeyValue() {
            if (done == range.getLength()) {
                return false;
            }
            records.fill(range.first + done++, key, value);
            return true;
        }

        @Override
        public BytesWritable getCurrentKey() {
            return key;
        }

        @Override
        public BytesWritable getCurrentValue() {
            return value;
        }

        @Override
        public float getProgress() {
            return (float) done / Math.max(1, range.getLength());
        }

        @Override
        public void close() {}
    }
}
