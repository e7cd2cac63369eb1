package io.foreflow.lab.hadoop;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobCounter;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.SequenceFileOutputFormat;

/**
 * The lab's MapReduce job: a range-partitioned sort, like TeraSort. It validates the output, deletes it, and writes the
 * verdict and the job's counters as properties.
 *
 * <p>Arguments: a name, the seed, the bytes to shuffle, each map's host, each reducer's share (both with commas), the
 * output directory and the result file.
 */
public final class Sort {
    private Sort() {}

    public static void main(String[] args) throws IOException, InterruptedException, ClassNotFoundException {
        SortRecords records =
                new SortRecords(Long.parseLong(args[1]), Long.parseLong(args[2]) / SortRecords.SHUFFLED_BYTES);
        Path output = new Path(args[5]);
        Job job = define(args[0], records, args[3], args[4], output);
        boolean succeeded = job.waitForCompletion(false);

        Properties result = new Properties();
        result.setProperty("ended_millis", Long.toString(System.currentTimeMillis()));
        if (succeeded) {
            count(job, result);
            List<Path> parts = IntStream.range(0, job.getNumReduceTasks())
                    .mapToObj(reducer -> new Path(output, "part-r-%05d".formatted(reducer)))
                    .toList();
            result.setProperty("problem", Validation.problemWith(parts, records, job.getConfiguration()));
        } else {
            result.setProperty("problem", "failed: " + job.getStatus().getFailureInfo());
        }
        output.getFileSystem(job.getConfiguration()).delete(output, true);
        try (OutputStream out = Files.newOutputStream(java.nio.file.Path.of(args[6]))) {
            result.store(out, null);
        }
    }

    private static Job define(String name, SortRecords records, String hosts, String shares, Path output)
            throws IOException {
        Configuration configuration = new Configuration();
        records.saveIn(configuration);
        configuration.set(GeneratedInput.HOSTS, hosts);
        configuration.set(RangePartitioner.SHARES, shares);
        Job job = Job.getInstance(configuration, name);
        job.setJarByClass(Sort.class);
        job.setInputFormatClass(GeneratedInput.class);
        job.setPartitionerClass(RangePartitioner.class);
        job.setNumReduceTasks(configuration.getStrings(RangePartitioner.SHARES).length);
        job.setOutputKeyClass(BytesWritable.class);
        job.setOutputValueClass(BytesWritable.class);
        job.setOutputFormatClass(SequenceFileOutputFormat.class);
        FileOutputFormat.setOutputPath(job, output);
        return job;
    }

    /** The lab has no history server, so this must come in the few seconds that the application master lingers. */
    private static void count(Job job, Properties result) throws IOException, InterruptedException {
        Counters counters = job.getCounters();
        long maps = job.getConfiguration().getStrings(GeneratedInput.HOSTS).length;
        long reducerMillisMax = Arrays.stream(job.getTaskReports(TaskType.REDUCE))
                .mapToLong(task -> task.getFinishTime() - task.getStartTime())
                .max()
                .orElse(0);
        put(result, "written_bytes", sum(counters, TaskCounter.MAP_OUTPUT_MATERIALIZED_BYTES));
        put(result, "fetched_bytes", sum(counters, TaskCounter.REDUCE_SHUFFLE_BYTES));
        put(result, "maps_rerun", sum(counters, JobCounter.TOTAL_LAUNCHED_MAPS) - maps);
        put(result, "fetches_failed", sum(counters, TaskCounter.FAILED_SHUFFLE));
        put(
                result,
                "tasks_lost",
                sum(
                        counters,
                        JobCounter.NUM_FAILED_MAPS,
                        JobCounter.NUM_KILLED_MAPS,
                        JobCounter.NUM_FAILED_REDUCES,
                        JobCounter.NUM_KILLED_REDUCES));
        put(result, "reducer_millis_max", reducerMillisMax);
    }

    private static long sum(Counters counters, Enum<?>... names) {
        return Arrays.stream(names)
                .mapToLong(name -> counters.findCounter(name).getValue())
                .sum();
    }

    private static void put(Properties result, String name, long value) {
        result.setProperty(name, Long.toString(value));
    }
}
