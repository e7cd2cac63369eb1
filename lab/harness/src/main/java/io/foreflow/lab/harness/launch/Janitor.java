package io.foreflow.lab.harness.launch;

import io.foreflow.lab.FileTrees;
import io.foreflow.lab.fixtures.Descendants;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A process that outlives the launcher and removes what it started. It waits for the end of its standard input, which
 * the kernel delivers however the launcher goes, kill -9 included.
 *
 * <p>A sandbox's processes are known by a random mark in their environment. Their own children inherit it, so it finds
 * orphans too, and it cannot match a stranger as a name or a reused process id could.
 */
final class Janitor {
    static final String MARK_VARIABLE = "FOREFLOW_SANDBOX";

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private Janitor() {}

    /** The janitor leaves the launcher's process group, so that a signal to the whole group spares it. */
    static Process start(String mark, List<Path> directories) throws IOException {
        ProcessBuilder builder = Jvm.of(Jvm.ownClassPath(), Janitor.class.getName())
                .heapMegabytes(64)
                .arguments(mark)
                .arguments(directories.toArray())
                .toProcess(directories.get(0));
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(builder.command());
        return builder.command(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Takes the mark, and then the directories. */
    public static void main(String[] args) throws IOException {
        System.in.transferTo(OutputStream.nullOutputStream());
        killMarked(args[0]);
        for (int i = 1; i < args.length; i++) {
            FileTrees.delete(Path.of(args[i]));
        }
    }

    /** Repeats until none is left, because a process may start a child between the listing and its own death. */
    static void killMarked(String mark) {
        long startedNanos = System.nanoTime();
        List<ProcessHandle> found = marked(mark);
        while (!found.isEmpty() && System.nanoTime() - startedNanos < PATIENCE_NANOS) {
            found.forEach(ProcessHandle::destroyForcibly);
            LockSupport.parkNanos(POLL_NANOS);
            found = marked(mark);
        }
    }

    /** Descendants count too, since some frameworks clear their tasks' environment. */
    private static List<ProcessHandle> marked(String mark) {
        String entry = MARK_VARIABLE + "=" + mark + "\0";
        return ProcessHandle.allProcesses()
                .filter(process -> environmentOf(process).contains(entry))
                .flatMap(process -> Stream.concat(Stream.of(process), Descendants.of(process).stream()))
                .toList();
    }

    private static String environmentOf(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc/" + process.pid() + "/environ"), StandardCharsets.ISO_8859_1);
        } catch (IOException goneOrAnotherUsers) {
            return "";
        }
    }
}
