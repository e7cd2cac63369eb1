package io.foreflow.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What Linux says of a process. */
public final class ProcessState {
    private ProcessState() {}

    /** A killed process is one while a hung disk holds a thread of it. It keeps its locks and sockets, but never acts again. */
    public static boolean isZombie(long pid) {
        try {
            return Files.readString(Path.of("/proc/" + pid + "/status"), ISO_8859_1)
                    .contains("\nState:\tZ");
        } catch (IOException gone) {
            return false;
        }
    }

    /** How long the calling thread has ever been ready to run and had no core, or 0 if Linux does not count that. */
    public static long coreWaitNanos() {
        return scheduledNanos(1);
    }

    /** How long the calling thread has ever had a core, or 0 if Linux does not count that. */
    public static long runningNanos() {
        return scheduledNanos(0);
    }

    private static long scheduledNanos(int column) {
        try {
            return Long.parseLong(
                    Files.readString(Path.of("/proc/thread-self/schedstat")).split(" ", -1)[column]);
        } catch (IOException uncounted) {
            return 0;
        }
    }
}
