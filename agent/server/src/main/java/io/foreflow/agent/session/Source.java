package io.foreflow.agent.session;

import io.foreflow.common.model.Steering;

/**
 * Whatever sees one connection to a shuffle server, and can act on it. It tells a {@link ServedConnection} what happens,
 * and takes these orders from it. Releases come by {@link OpenRequest#send}.
 */
public interface Source {
    /** Sets the path and class of all that the server sends from now on. */
    void steer(Steering steering);

    /** All that was due has been sent. */
    void flush();

    /** Whether the server could get a request now, and the client has room for the answer. */
    boolean isFree();
}
