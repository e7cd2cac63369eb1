package io.foreflow.lab.spark.realkernel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.StageInfo;

/** Counts what an application's tasks shuffled, and how many of them failed. */
final class ShuffleMeter extends SparkListener {
    private final Map<String, Long> writtenBytesByHost = new HashMap<>();
    private final List<Map<String, Object>> stages = new ArrayList<>();
    private long readBytes;
    private int failedTasks;

    @Override
    public synchronized void onTaskEnd(SparkListenerTaskEnd end) {
        if (end.taskInfo().failed()) {
            failedTasks++;
        } else if (end.taskInfo().successful()) {
            TaskMetrics metrics = end.taskMetrics();
            readBytes += metrics.shuffleReadMetrics().totalBytesRead();
            writtenBytesByHost.merge(
                    end.taskInfo().host(), metrics.shuffleWriteMetrics().bytesWritten(), Long::sum);
        }
    }

    @Override
    public synchronized void onStageCompleted(SparkListenerStageCompleted completed) {
        StageInfo stage = completed.stageInfo();
        TaskMetrics metrics = stage.taskMetrics();
        if (stage.submissionTime().isDefined()) {
            stages.add(Map.of(
                    "tasks", stage.numTasks(),
                    "from_ms", stage.submissionTime().get(),
                    "to_ms", stage.completionTime().get(),
                    "read_bytes", metrics.shuffleReadMetrics().totalBytesRead(),
                    "written_bytes", metrics.shuffleWriteMetrics().bytesWritten(),
                    "spilled_bytes", metrics.diskBytesSpilled(),
                    "fetch_wait_ms", metrics.shuffleReadMetrics().fetchWaitTime(),
                    "run_ms", metrics.executorRunTime()));
        }
    }

    synchronized Map<String, Object> counts() {
        return Map.of(
                "read_bytes",
                readBytes,
                "written_bytes",
                Map.copyOf(writtenBytesByHost),
                "failed_tasks",
                failedTasks,
                "stages",
                List.copyOf(stages));
    }
}
