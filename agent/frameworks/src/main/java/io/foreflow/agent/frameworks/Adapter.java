package io.foreflow.agent.frameworks;

import io.foreflow.agent.frameworks.files.Limit;
import io.foreflow.agent.frameworks.files.LimitsReached;
import io.foreflow.agent.frameworks.files.TaskFiles;
import io.foreflow.common.model.MapOutput;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The catalogue of one framework on one host: its files, its logs, and the blocks that its calls name. It decides nothing. One event loop owns it: it is called there, and
 * calls its {@link io.foreflow.common.plan.Observer} there.
 */
public interface Adapter extends AutoCloseable {
    /**
     * What the adapter sees, and what it has missed since it opened.
     *
     * @param unresolvedBlocks blocks that were left unscheduled, because their files were not found
     * @param rescans directories that were listed again, because events were lost
     * @param limited the applications that have lately gone without help because of one of the agent's limits
     */
    record Sight(int outputs, long unresolvedBlocks, long rescans, List<LimitsReached.Reached> limited) {}

    /** Starts watching files and logs, and reports the map outputs that are already there. */
    void watch();

    /** News of logs may come this much later from now on, in batches, which saves processor time. */
    default void gatherFor(long nanos) {}

    /** What reads the calls of the framework that a hook has named, if this adapter watches that framework's files. */
    default Optional<Calls> callsOf(String framework) {
        return Optional.empty();
    }

    /** What reads the calls of the hook that a pod offers here, as that pod's own. It reads a disk, so it is not for the loop. */
    default Function<String, Optional<Calls>> callsOfPod(Path hookDirectory) {
        return framework -> Optional.empty();
    }

    /** The data file of an output that this adapter reported. */
    Path fileOf(MapOutput output);

    /** What running tasks are writing on each disk, as far as the adapter follows that. */
    default List<TaskFiles> taskFiles() {
        return List.of();
    }

    /** For a limit that the scheduler keeps. */
    default void reached(String application, Limit limit) {}

    Sight sight();

    @Override
    void close();
}
