package io.foreflow.agent.frameworks.spark;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.List;
import java.util.function.Consumer;

/** What a conversation asks of its host. It is told only what the server has accepted, and so has authenticated. */
interface HostBlocks {
    void registered(ExecutorId executor, List<String> directories, int subdirectories);

    /** Gives all of the call's blocks or none, at once or after looking for their files. */
    void resolve(Call.Open open, Consumer<List<Block>> then);

    /** A wrong answer only delays a fetch. */
    boolean wasDeleted(MapOutput output);

    /** Whether the call names an output that was deleted lately. */
    boolean namesDeleted(Call.Open open);
}
