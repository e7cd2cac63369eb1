package io.foreflow.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What Linux says of a process. */
public final class ProcessState {
    private static final Pattern SOCKET = Pattern.compile("^socket:\\[(\\d+)]");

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

    /** The inodes of the sockets that such processes of this user still hold. */
    public static Set<Long> socketsOfZombies() {
        return ProcessHandle.allProcesses()
                .filter(process -> isZombie(process.pid()))
                .flatMap(zombie -> entriesOf(new File("/proc/" + zombie.pid() + "/task")))
                .flatMap(thread -> entriesOf(new File(thread, "fd")))
                .flatMap(ProcessState::socketAt)
                .collect(Collectors.toSet());
    }

    private static Stream<File> entriesOf(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
    }

    private static Stream<Long> socketAt(File descriptor) {
        try {
            return SOCKET.matcher(Files.readSymbolicLink(descriptor.toPath()).toString())
                    .results()
                    .map(found -> Long.valueOf(found.group(1)));
        } catch (IOException closed) {
            return Stream.empty();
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
