package io.foreflow.adapters;

import io.foreflow.core.model.MapOutput;
import java.nio.file.Path;

/**
 * Says what one framework is doing on one host, and decides nothing. One event loop owns it: it is called there, and
 * calls its {@link io.foreflow.core.plan.Observer} there.
 */
public interface Adapter extends AutoCloseable {
    /** Starts watching files and logs, and reports the map outputs that are already there. */
    void watch();

    /** Follows one connection to this host's shuffle server. Works without {@link #watch}. */
    Conversation serve(Conversation.Listener listener);

    /** Follows one connection from a reducer on this host. */
    Departure depart();

    /** The data file of an output that this adapter reported. */
    Path fileOf(MapOutput output);

    @Override
    void close();
}
