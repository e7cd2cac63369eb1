package io.foreflow.agent.frameworks.tez;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.agent.frameworks.files.Volume;
import io.foreflow.agent.frameworks.hadoop.HadoopAdapter;
import io.foreflow.agent.frameworks.hadoop.Traits;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.util.regex.Pattern;

/** Apache Tez, as Hive runs it on MapReduce's ShuffleHandler. */
public final class Tez {
    /**
     * After its application, an output's name has its DAG, vertex, task and attempt, a serial number, and in a pipelined
     * shuffle its spill. The serial number does not say which of a vertex's edges the output is for, so edges are told apart
     * by their numbers of partitions.
     */
    public static final Traits TRAITS = new Traits(
            Pattern.compile("attempt_(?<job>\\d{1,19}_\\d{1,10})_(?<dag>\\d{1,9})_(?<vertex>\\d{1,9})"
                    + "_(?<task>\\d{1,9})(?:_\\d{1,10}){2,3}"),
            (name, partitions) -> Shuffle.of(
                    "application_" + name.group("job"),
                    name.group("dag") + "_" + name.group("vertex") + ":" + partitions),
            /* fetchesFromOwnHost= */ false,
            /* startsJvmForEachTask= */ false,
            /* broadcasts= */ true,
            Tez::watchTasks);

    private Tez() {}

    /** A container runs task after task, so its launch says nothing. But it begins a new log for each. */
    private static void watchTasks(Deployment deployment, HadoopAdapter outputs, Observer observer) {
        for (Volume logs : deployment.logs()) {
            logs.tail(LogTailer.ofTasks(
                    deployment.quota(),
                    TaskLog.PREFIX,
                    log -> new TaskLog(log, logs::onLoop, outputs::outputOf, observer)));
        }
    }
}
