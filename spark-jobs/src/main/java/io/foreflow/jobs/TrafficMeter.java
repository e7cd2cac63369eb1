package io.foreflow.jobs;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.spark.FetchFailed;
import org.apache.spark.executor.ShuffleReadMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;

/** Adds up task metrics by job group. Spark's listener thread writes, and the jobs' threads read. */
final class TrafficMeter extends SparkListener {
    private record Task(int stage, int partition) {}

    private final Map<Integer, String> groupByStage = new HashMap<>();
    private final Map<String, Traffic> trafficByGroup = new HashMap<>();
    private final Set<Task> succeeded = new HashSet<>();

    @Override
    public synchronized void onStageSubmitted(SparkListenerStageSubmitted event) {
        groupByStage.put(event.stageInfo().stageId(), event.properties().getProperty("spark.jobGroup.id", ""));
    }

    @Override
    public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
        trafficByGroup.merge(groupByStage.getOrDefault(event.stageId(), ""), trafficOf(event), Traffic::plus);
    }

    synchronized Traffic take(String group) {
        return Objects.requireNonNullElse(trafficByGroup.remove(group), Traffic.NONE);
    }

    private Traffic trafficOf(SparkListenerTaskEnd event) {
        if (!event.taskInfo().successful()) {
            return new Traffic(0, 0, 0, 0, event.reason() instanceof FetchFailed ? 1 : 0, 1, 0);
        }
        long writtenBytes = event.taskMetrics().shuffleWriteMetrics().bytesWritten();
        if (!succeeded.add(new Task(event.stageId(), event.taskInfo().partitionId()))) {
            boolean rerun = writtenBytes > 0 && event.stageAttemptId() > 0;
            return new Traffic(0, 0, 0, rerun ? 1 : 0, 0, 0, 0);
        }
        ShuffleReadMetrics read = event.taskMetrics().shuffleReadMetrics();
        return new Traffic(writtenBytes, read.remoteBytesRead(), read.localBytesRead(), 0, 0, 0, read.fetchWaitTime());
    }
}
