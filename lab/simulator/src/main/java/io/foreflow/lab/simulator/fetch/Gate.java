package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.simulator.kernel.OrderedDisks;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Whatever stands before one host's shuffle server. It starts each fetch, sooner or later, with its {@link Rack}. */
public interface Gate {

    void requested(BlockFetch fetch);

    /** The server has sent what was in memory of a block, and some is left. */
    default void progressed(BlockFetch fetch) {}

    /** The request has been held for as long as an agent would ever hold one. */
    default void heldTooLong(BlockFetch fetch) {}

    /** The fetch was delivered, or given up, whether it had started or not. */
    default void ended(BlockFetch fetch, boolean complete) {}

    default void heldBackChanged(BlockFetch fetch) {}

    default void outputWritten(Output output) {}

    default void outputRemoved(Output output) {}

    /** A reducer on this host has written its first log line. */
    default void reducerLaunched(Shuffle shuffle, int partition) {}

    /** The host's agent has died, so its hook lets these fetches go, and all that follow. */
    default void died(List<BlockFetch> open) {}

    /** A new agent has started. It finds these files, and the hook tells it of these fetches, which are all released. */
    default void restarted(List<Output> outputs, List<BlockFetch> open) {}

    /** Present while an agent of Foreflow's runs on a whole host. */
    default @Nullable OrderedDisks orderedDisks() {
        return null;
    }

    /** What it believes to be under way, by name. All are 0 once the night is over. */
    default Map<String, Long> held() {
        return Map.of();
    }
}
