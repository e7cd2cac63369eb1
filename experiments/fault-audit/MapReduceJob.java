import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobCounter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.input.NLineInputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;

/**
 * A MapReduce job that records what each map sent and each reducer got, and judges nothing itself. A key holds its
 * record's map, number and partition, in 24, 24 and 16 bits.
 */
public class MapReduceJob {
    /** Takes the records' directory, a name, the numbers of maps and reducers, and a block's mean size. */
    public static void main(String[] args) throws Exception {
        Configuration settings = new Configuration();
        settings.set("audit.records", args[0]);
        settings.set("audit.job", args[1]);
        settings.set("audit.block", args[4]);
        Path input = Path.of(args[0], args[1] + ".input");
        Files.write(input, IntStream.range(0, Integer.parseInt(args[2])).mapToObj(Integer::toString).toList());
        Job job = Job.getInstance(settings, args[1]);
        job.setJarByClass(MapReduceJob.class);
        job.setInputFormatClass(NLineInputFormat.class);
        NLineInputFormat.setInputPaths(job, input.toUri().toString());
        job.setMapperClass(Send.class);
        job.setMapOutputValueClass(BytesWritable.class);
        job.setPartitionerClass(ByKey.class);
        job.setReducerClass(Receive.class);
        job.setNumReduceTasks(Integer.parseInt(args[3]));
        job.setOutputFormatClass(NullOutputFormat.class);
        record(settings, "job_started", "'job':'%s'", args[1]);
        record(settings, job.waitForCompletion(false) ? "job_finished" : "job_failed", "'job':'%s'", args[1]);
        for (Enum<?> loss : List.of(TaskCounter.FAILED_SHUFFLE, JobCounter.NUM_FAILED_MAPS, JobCounter.NUM_FAILED_REDUCES)) {
            long count = job.getCounters().findCounter(loss).getValue();
            record(settings, "task", "'id':'%s','waited_ms':0,'failure':'%s'", args[1], count == 0 ? "" : loss + " " + count);
        }
    }

    public static class Send extends Mapper<LongWritable, Text, LongWritable, BytesWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context task) throws IOException, InterruptedException {
            Configuration settings = task.getConfiguration();
            long map = Long.parseLong(line.toString());
            SplittableRandom random = new SplittableRandom(settings.get("audit.job").hashCode() * 1000L + map);
            long[] sizes = new long[task.getNumReduceTasks()];
            long[] checksums = new long[sizes.length];
            for (int partition = 0; partition < sizes.length; partition++) {
                CRC32 checksum = new CRC32();
                int wanted = random.nextInt(2 * settings.getInt("audit.block", 0));
                for (long number = 0; sizes[partition] < wanted; number++) {
                    byte[] value = new byte[1 + random.nextInt(20_000)];
                    random.nextBytes(value);
                    checksum.update(value);
                    sizes[partition] += value.length;
                    task.write(new LongWritable(map << 40 | number << 16 | partition), new BytesWritable(value));
                }
                checksums[partition] = checksum.getValue();
            }
            record(settings, "map_output", "'map':%d,'sizes':%s,'checksums':%s", map, Arrays.toString(sizes), Arrays.toString(checksums));
        }
    }

    public static class ByKey extends Partitioner<LongWritable, BytesWritable> {
        @Override
        public int getPartition(LongWritable key, BytesWritable value, int partitions) {
            return (int) (key.get() & 0xffff);
        }
    }

    public static class Receive extends Reducer<LongWritable, BytesWritable, NullWritable, NullWritable> {
        private final List<Long> maps = new ArrayList<>();
        private final List<Long> sizes = new ArrayList<>();
        private final List<CRC32> checksums = new ArrayList<>();

        @Override
        protected void reduce(LongWritable key, Iterable<BytesWritable> values, Context task) {
            if (!maps.contains(key.get() >> 40)) {
                maps.add(key.get() >> 40);
                sizes.add(0L);
                checksums.add(new CRC32());
            }
            int last = maps.size() - 1;
            for (BytesWritable value : values) {
                sizes.set(last, sizes.get(last) + value.getLength());
                checksums.get(last).update(value.getBytes(), 0, value.getLength());
            }
        }

        @Override
        protected void cleanup(Context task) throws IOException {
            record(task.getConfiguration(), "fetched", "'partition':%d,'whole':true,'maps':%s,'sizes':%s,'checksums':%s",
                    task.getTaskAttemptID().getTaskID().getId(), maps, sizes, checksums.stream().map(CRC32::getValue).toList());
        }
    }

    private static void record(Configuration settings, String event, String fields, Object... values) throws IOException {
        String line = "{'at_us':%d,'node':'hadoop','event':'%s','shuffle':'%s',%s}%n"
                .formatted(System.currentTimeMillis() * 1000, event, settings.get("audit.job"), fields.formatted(values));
        Files.writeString(Path.of(settings.get("audit.records"), "hadoop." + ProcessHandle.current().pid() + ".jsonl"),
                line.replace('\'', '"'), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
}
