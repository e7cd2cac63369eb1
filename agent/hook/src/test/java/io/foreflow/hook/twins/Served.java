package io.foreflow.hook.twins;

import io.foreflow.hook.rig.Host;
import java.io.IOException;
import java.nio.file.Path;

/** A real server, and what its clients read. */
interface Served {
    int SLOW_MILLIS = 1000;

    enum Reader {
        ORDINARY,
        /** It stops for {@link #SLOW_MILLIS} in mid-read. */
        SLOW,
        /** The agent leaves its reads alone. */
        UNSCHEDULED
    }

    /** The agent's name for the shuffles that it is to watch. */
    String framework();

    void start(Host host, Path home, Path disk) throws Exception;

    /** Makes sure of the data for one more fault, and returns the directory that holds it. */
    Path write() throws Exception;

    /** Throws an {@link IOException} if a real client would try again, and an {@link AssertionError} for a wrong byte. */
    void read(Reader reader, int dice) throws Exception;
}
