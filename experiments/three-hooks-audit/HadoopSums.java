import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobCounter;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;

/** Shuffles several copies of a table, and records each key's count of lines and sum of their CRCs, with the job's counters. */
public class HadoopSums {
    private static final int COPIES = 4;

    public static void main(String[] args) throws Exception {
        Job job = Job.getInstance();
        Path output = new Path("/sums-" + args[0]);
        FileSystem hdfs = FileSystem.get(job.getConfiguration());
        hdfs.delete(output, true);
        job.setJarByClass(HadoopSums.class);
        job.setMapperClass(Send.class);
        job.setMapOutputKeyClass(IntWritable.class);
        job.setReducerClass(Sum.class);
        job.setOutputFormatClass(Cooling.class);
        job.setNumReduceTasks(Integer.parseInt(args[1]));
        FileInputFormat.setInputPaths(job, "/" + args[0]);
        FileOutputFormat.setOutputPath(job, output);
        // Reducers ask as each map ends, so many maps give many chances to meet a hold.
        FileInputFormat.setMaxInputSplitSize(job, 1_500_000);
        int maps = new TextInputFormat().getSplits(job).size();
        boolean good = job.waitForCompletion(false);
        var counters = job.getCounters();
        List<String> rows = new ArrayList<>();
        for (var part : hdfs.globStatus(new Path(output, "part-*"))) {
            rows.addAll(new String(hdfs.open(part.getPath()).readAllBytes()).lines().toList());
        }
        var line = new StringBuilder("{'at_us':%d,'event':'sums','table':'%s','job':'%s','maps':%d,'copies':%d,'rows':%s"
                .formatted(System.currentTimeMillis() * 1000, args[0], job.getJobID(), maps, COPIES, rows));
        for (Enum<?> counter : List.of(TaskCounter.FAILED_SHUFFLE, TaskCounter.SHUFFLED_MAPS, JobCounter.TOTAL_LAUNCHED_MAPS,
                JobCounter.NUM_FAILED_MAPS, JobCounter.NUM_FAILED_REDUCES)) {
            line.append(",'%s':%d".formatted(counter, counters.findCounter(counter).getValue()));
        }
        new PrintStream("records/" + job.getJobID() + ".jsonl").println(line.toString().replace('\'', '"') + "}");
        System.exit(good ? 0 : 1);
    }

    public static class Send extends Mapper<Object, Text, IntWritable, Text> {
        @Override
        protected void map(Object offset, Text line, Context task) throws IOException, InterruptedException {
            for (int copy = 0; copy < COPIES; copy++) {
                task.write(new IntWritable(Integer.parseInt(new String(line.getBytes(), 0, 3))), line);
            }
        }
    }

    /** A map's output leaves the page cache before the map reports success, so every fetch needs a disk. */
    public static class Cooling<K, V> extends TextOutputFormat<K, V> {
        @Override
        public OutputCommitter getOutputCommitter(TaskAttemptContext context) throws IOException {
            return new FileOutputCommitter(getOutputPath(context), context) {
                @Override
                public boolean needsTaskCommit(TaskAttemptContext task) throws IOException {
                    String drop = "IFS=,; for d in $LOCAL_DIRS; do dd of=$d/output/$0/file.out oflag=nocache"
                            + " conv=notrunc,nocreat,fdatasync count=0; done";
                    new ProcessBuilder("sh", "-c", drop, "" + task.getTaskAttemptID()).start().onExit().join();
                    return super.needsTaskCommit(task);
                }
            };
        }
    }

    public static class Sum extends Reducer<IntWritable, Text, NullWritable, List<Long>> {
        @Override
        protected void reduce(IntWritable key, Iterable<Text> lines, Context task) throws IOException, InterruptedException {
            long count = 0;
            long sum = 0;
            for (Text line : lines) {
                CRC32 crc = new CRC32();
                crc.update(line.getBytes(), 0, line.getLength());
                count++;
                sum += crc.getValue();
            }
            task.write(NullWritable.get(), List.of((long) key.get(), count, sum));
        }
    }
}
