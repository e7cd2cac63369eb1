package io.foreflow.lab.harness.framework.yarn;

import io.foreflow.common.BadInputException;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.Installation;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.framework.hadoop.HadoopInstallation;
import io.foreflow.lab.harness.framework.spark.SparkOnYarn;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Spark and MapReduce on one YARN cluster. A job with the word {@code mapreduce} in its name is Hadoop's sort, and the
 * rest are Spark's.
 */
public final class YarnInstallation implements Installation {
    private final SparkOnYarn spark;
    private final HadoopInstallation hadoop;

    /** Settings that begin with {@code spark.} are Spark's, and the rest are Hadoop's. */
    public YarnInstallation(Sandbox sandbox, HostLayout layout, Map<String, String> settings) {
        Map<Boolean, Map<String, String>> ofSpark = settings.entrySet().stream()
                .collect(Collectors.partitioningBy(
                        setting -> setting.getKey().startsWith("spark."),
                        Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
        spark = new SparkOnYarn(
                sandbox, layout, HadoopInstallation.clientConfiguration(sandbox), ofSpark.getOrDefault(true, Map.of()));
        hadoop = new HadoopInstallation(
                sandbox, layout, spark::nodeManagerSettings, ofSpark.getOrDefault(false, Map.of()));
    }

    @Override
    public void awaitReady() {
        hadoop.awaitReady();
    }

    @Override
    public void warmUp(List<Job> jobs) {
        List<Job> ofSpark = select(jobs, false);
        if (!ofSpark.isEmpty()) {
            spark.driver().warmUp(ofSpark);
        }
        if (ofSpark.size() < jobs.size()) {
            hadoop.warmUp(select(jobs, true));
        }
    }

    @Override
    public List<JobOutcome> run(List<Job> jobs, Consumer<String> ended) {
        CompletableFuture<List<JobOutcome>> sorts =
                CompletableFuture.supplyAsync(() -> hadoop.run(select(jobs, true), ended));
        List<Job> ofSpark = select(jobs, false);
        List<JobOutcome> outcomes =
                new ArrayList<>(ofSpark.isEmpty() ? List.of() : spark.driver().run(ofSpark, false, ended));
        try {
            outcomes.addAll(sorts.join());
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return outcomes;
    }

    @Override
    public List<Child> hosts() {
        return hadoop.hosts();
    }

    @Override
    public String howToSubmit() {
        return spark.howToSubmit() + "\n" + hadoop.howToSubmit();
    }

    private static List<Job> select(List<Job> jobs, boolean mapReduce) {
        List<Job> chosen =
                jobs.stream().filter(job -> isMapReduce(job) == mapReduce).toList();
        for (Job job : chosen) {
            if (job.after().stream().anyMatch(earlier -> isMapReduce(jobs.get(earlier)) != mapReduce)) {
                throw new BadInputException(
                        job.name() + ": on yarn, 'after' can name only jobs of the same framework; use 'submit'");
            }
        }
        return chosen;
    }

    private static boolean isMapReduce(Job job) {
        return List.of(job.name().split("-", -1)).contains("mapreduce");
    }
}
