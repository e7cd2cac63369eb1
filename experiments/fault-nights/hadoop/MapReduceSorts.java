import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.KeyValueTextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Sorts the table again and again. Its arguments are a name for the jobs, and their number of reducers. */
public final class MapReduceSorts {
    public static void main(String[] args) throws Exception {
        for (int number = 0; !Record.isOver(); number++) {
            Path output = new Path("/output/" + args[0] + "-" + number);
            Job job = Job.getInstance();
            job.setJobName(output.getName());
            job.setInputFormatClass(KeyValueTextInputFormat.class);
            job.setOutputKeyClass(Text.class);
            job.setOutputValueClass(Text.class);
            job.setNumReduceTasks(Integer.parseInt(args[1]));
            KeyValueTextInputFormat.addInputPath(job, new Path(Table.PATH));
            KeyValueTextInputFormat.setMinInputSplitSize(job, 1 << 30);
            FileOutputFormat.setOutputPath(job, output);
            boolean hasEnded = Record.call("mapreduce", output.getName(), () -> {
                if (!job.waitForCompletion(true)) {
                    throw new IllegalStateException(job.getJobID() + ": " + job.getStatus().getFailureInfo());
                }
                return Record.text("id", job.getJobID());
            });
            if (hasEnded) {
                Record.call("answer", output.getName(), () -> Table.check(FileSystem.get(job.getConfiguration()), output));
            } else {
                Thread.sleep(2000);
            }
        }
    }
}
