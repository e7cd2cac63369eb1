package io.foreflow.lab.spark;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.spark.FetchFailed;
import org.apache.spark.executor.ShuffleReadMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.StageInfo;

/** Adds up task metrics by job group. Spark's listener thread writes, and the jobs' threads read. */
final class TrafficMeter extends SparkListener {
    /** The work is a shuffle's maps or a result stage. A SQL query's maps run again under a new stage id. */
    private record Task(String work, int partition) {}

    private record Stage(String group, String work) {}

    private final Map<Integer, Stage> stages = new HashMap<>();
    private final Map<String, Traffic> trafficByGroup = new HashMap<>();
    private final Map<Task, String> firstSuccesses = new HashMap<>();

    @Override
    public synchronized void onStageSubmitted(SparkListenerStageSubmitted event) {
        StageInfo info = event.stageInfo();
        String work = info.shuffleDepId().isDefined()
                ? "shuffle " + info.shuffleDepId().get()
                : "stage " + info.stageId();
        stages.put(info.stageId(), new Stage(event.properties().getProperty("spark.jobGroup.id", ""), work));
    }

    @Override
    public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
        Stage stage = stages.get(event.stageId());
        if (stage != null) {
            trafficByGroup.merge(stage.group(), trafficOf(event, stage), Traffic::plus);
        }
    }

    synchronized Traffic take(String group) {
        return Objects.requireNonNullElse(trafficByGroup.remove(group), Traffic.NONE);
    }

    private Traffic trafficOf(SparkListenerTaskEnd event, Stage stage) {
        if (!event.taskInfo().successful()) {
            return new Traffic(0, 0, 0, 0, event.reason() instanceof FetchFailed ? 1 : 0, 1, 0);
        }
        long writtenBytes = event.taskMetrics().shuffleWriteMetrics().bytesWritten();
        String attempt = event.stageId() + "." + event.stageAttemptId();
        String first = firstSuccesses.putIfAbsent(
                new Task(stage.work(), event.taskInfo().partitionId()), attempt);
        if (first != null) {
            // A second success within one attempt at a stage is speculation.
            boolean rerun = writtenBytes > 0 && !first.equals(attempt);
            return new Traffic(0, 0, 0, rerun ? 1 : 0, 0, 0, 0);
        }
        ShuffleReadMetrics read = event.taskMetrics().shuffleReadMetrics();
        return new Traffic(writtenBytes, read.remoteBytesRead(), read.localBytesRead(), 0, 0, 0, read.fetchWaitTime());
    }
}
