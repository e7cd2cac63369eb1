package io.foreflow.lab.spark.realkernel;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.executor.ShuffleReadMetrics;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.scheduler.TaskInfo;
import org.apache.spark.sql.SparkSession;

/** Counts what one job's stages read and wrote, and how many of its tasks failed. A job here is one of Spark's job groups. */
public final class JobMeter extends SparkListener {
    /** The local property that holds a task's job group. */
    public static final String GROUP = "spark.jobGroup.id";

    private final String job;
    private final Set<Integer> stageIds = new HashSet<>();
    private final Map<String, Long> writtenBytesByHost = new HashMap<>();
    private final List<Map<String, Object>> stages = new ArrayList<>();
    /** Of the tasks that succeeded. Spark's own sums include the copies that speculation has killed. */
    private final Map<List<Integer>, Map<String, Long>> sumsByAttempt = new HashMap<>();

    private final Map<List<Integer>, List<Map<String, Object>>> tasksByAttempt = new HashMap<>();

    /** Those that failed or were killed. */
    private final List<Map<String, Object>> lostTasks = new ArrayList<>();

    private int failedTasks;
    private int speculativeTasks;

    private JobMeter(String job) {
        this.job = job;
    }

    /** Meters whatever this thread, or a thread that it starts, runs from now on. */
    public static JobMeter start(SparkSession spark, String job) {
        JobMeter meter = new JobMeter(job);
        spark.sparkContext().addSparkListener(meter);
        spark.sparkContext().setJobGroup(job, job, true);
        return meter;
    }

    @Override
    public synchronized void onStageSubmitted(SparkListenerStageSubmitted submitted) {
        if (job.equals(submitted.properties().getProperty(GROUP))) {
            stageIds.add(submitted.stageInfo().stageId());
        }
    }

    @Override
    public synchronized void onTaskEnd(SparkListenerTaskEnd end) {
        if (!stageIds.contains(end.stageId())) {
            return;
        }
        if (end.taskInfo().speculative()) {
            speculativeTasks++;
        }
        if (!end.taskInfo().successful()) {
            lostTasks.add(Map.ofEntries(
                    entry("id", end.taskInfo().taskId()),
                    entry("stage", end.stageId()),
                    entry("host", end.taskInfo().host()),
                    entry("from_ms", end.taskInfo().launchTime()),
                    entry("to_ms", end.taskInfo().finishTime()),
                    entry("reason", end.reason().getClass().getSimpleName())));
        }
        if (end.taskInfo().failed()) {
            failedTasks++;
        } else if (end.taskInfo().successful()) {
            long writtenBytes = end.taskMetrics().shuffleWriteMetrics().bytesWritten();
            writtenBytesByHost.merge(end.taskInfo().host(), writtenBytes, Long::sum);
            Map<String, Long> sums = sumsOf(end.stageId(), end.stageAttemptId());
            count(end.taskMetrics()).forEach((name, amount) -> sums.merge(name, amount, Long::sum));
            tasksOf(end.stageId(), end.stageAttemptId()).add(describe(end.taskInfo(), end.taskMetrics()));
        }
    }

    private static Map<String, Object> describe(TaskInfo task, TaskMetrics metrics) {
        long bytes = metrics.inputMetrics().bytesRead()
                + metrics.shuffleReadMetrics().totalBytesRead();
        return Map.ofEntries(
                entry("id", task.taskId()),
                entry("host", task.host()),
                entry("from_ms", task.launchTime()),
                entry("to_ms", task.finishTime()),
                entry("read_bytes", bytes),
                entry("is_repeat", task.attemptNumber() > 0));
    }

    private List<Map<String, Object>> tasksOf(int stage, int attempt) {
        return tasksByAttempt.computeIfAbsent(List.of(stage, attempt), key -> new ArrayList<>());
    }

    @Override
    public synchronized void onStageCompleted(SparkListenerStageCompleted completed) {
        StageInfo stage = completed.stageInfo();
        if (stageIds.contains(stage.stageId()) && stage.submissionTime().isDefined()) {
            Map<String, Object> counts = new HashMap<>(sumsOf(stage.stageId(), stage.attemptNumber()));
            counts.put("id", stage.stageId());
            counts.put("attempt", stage.attemptNumber());
            counts.put("tasks", stage.numTasks());
            counts.put("done", List.copyOf(tasksOf(stage.stageId(), stage.attemptNumber())));
            counts.put("from_ms", stage.submissionTime().get());
            counts.put("to_ms", stage.completionTime().get());
            stages.add(counts);
        }
    }

    private Map<String, Long> sumsOf(int stage, int attempt) {
        return sumsByAttempt.computeIfAbsent(List.of(stage, attempt), key -> new HashMap<>(count(TaskMetrics.empty())));
    }

    private static Map<String, Long> count(TaskMetrics metrics) {
        ShuffleReadMetrics read = metrics.shuffleReadMetrics();
        return Map.ofEntries(
                entry("table_read_bytes", metrics.inputMetrics().bytesRead()),
                entry("table_written_bytes", metrics.outputMetrics().bytesWritten()),
                entry("read_bytes", read.totalBytesRead()),
                entry("read_blocks", read.totalBlocksFetched()),
                entry("merged_read_bytes", read.remoteMergedBytesRead() + read.localMergedBytesRead()),
                entry("written_bytes", metrics.shuffleWriteMetrics().bytesWritten()),
                entry("spilled_bytes", metrics.diskBytesSpilled()),
                entry("fetch_wait_ms", read.fetchWaitTime()),
                entry("cpu_ms", (metrics.executorCpuTime() + metrics.executorDeserializeCpuTime()) / 1_000_000),
                entry("run_ms", metrics.executorRunTime()));
    }

    /** It is whole once Spark's listener bus is empty. */
    public synchronized Map<String, Object> counts() {
        return Map.of(
                "written_bytes",
                Map.copyOf(writtenBytesByHost),
                "failed_tasks",
                failedTasks,
                "speculative_tasks",
                speculativeTasks,
                "lost_tasks",
                List.copyOf(lostTasks),
                "stages",
                List.copyOf(stages));
    }
}
