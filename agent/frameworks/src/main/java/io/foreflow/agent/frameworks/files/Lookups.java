package io.foreflow.agent.frameworks.files;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads one disk's files for an event loop, which a saturated disk must not stall. */
interface Lookups extends AutoCloseable {

    /**
     * Calls {@code then} once, on the loop and perhaps before returning: with what {@code read} gave, or with nothing if
     * it failed, took too long or found too many others waiting.
     */
    <T> void run(Supplier<T> read, Consumer<Optional<T>> then);

    /** Drops the lookups that are under way. */
    @Override
    default void close() {}
}
