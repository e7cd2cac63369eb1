package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What sets one of the ShuffleHandler's frameworks apart. They all share its files' format and its requests.
 *
 * @param outputName of an output's directory, which must be safe in a path. Its group "job" has the digits of the
 *     application's id, and "task" the task's number
 * @param shuffleOf takes such a name and the output's number of partitions, and gives the same on every host
 * @param fetchesFromOwnHost if not, a task reads its own host's outputs from their files
 * @param startsJvmForEachTask so that a reducer shows itself a second or more before it fetches
 * @param broadcasts whether an output of one partition may be for every task of a stage
 */
public record Traits(
        Pattern outputName,
        BiFunction<Matcher, Integer, Shuffle> shuffleOf,
        boolean fetchesFromOwnHost,
        boolean startsJvmForEachTask,
        boolean broadcasts,
        TaskWatch tasks) {

    /** Follows what the framework's tasks do without the ShuffleHandler. */
    public interface TaskWatch {
        void begin(Deployment deployment, HadoopAdapter outputs, Observer observer);
    }

    /** An output is named after its map's attempt, such as {@code attempt_1700000000000_0001_m_000003_0}. */
    public static final Traits MAPREDUCE = new Traits(
            Pattern.compile("attempt_(?<job>\\d{1,19}_\\d{1,10})_m_(?<task>\\d{1,9})_\\d{1,9}"),
            (name, partitions) -> shuffleOfJob(name.group("job")),
            /* fetchesFromOwnHost= */ true,
            /* startsJvmForEachTask= */ true,
            /* broadcasts= */ false,
            (deployment, outputs, observer) -> {});

    /** A MapReduce job has only the one. */
    static Shuffle shuffleOfJob(String job) {
        return Shuffle.of("job_" + job, 0);
    }
}
