package io.foreflow.lab.harness.launch;

import io.foreflow.common.Processes;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.fixtures.Descendants;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** One process of a sandbox, through its restarts. Safe from any thread. */
public final class Child {
    /** Generous, since dozens of JVMs may be starting on two cores. */
    private static final Duration START_PATIENCE = Duration.ofMinutes(3);

    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int LOG_TAIL_LINES = 25;

    private final Sandbox sandbox;
    private final String name;
    private final ProcessBuilder builder;
    private final Path log;
    private volatile Process process;
    private long earlierLogBytes;

    Child(Sandbox sandbox, String name, ProcessBuilder builder, Path log) {
        this.sandbox = sandbox;
        this.name = name;
        this.builder = builder;
        this.log = log;
        this.process = sandbox.spawn(builder);
    }

    public String name() {
        return name;
    }

    /** Its standard output and error, over all its lives. */
    public Path log() {
        return log;
    }

    /** Its present life. */
    public Process process() {
        return process;
    }

    public boolean isAlive() {
        return process.isAlive();
    }

    /** Sends SIGKILL to it and to everything that it started, and waits for its end. */
    public void kill() {
        killAll(List.of(this));
    }

    /** Kills them as nearly at once as it can, and waits for their ends. */
    public static void killAll(Collection<Child> children) {
        List<ProcessHandle> all =
                children.stream().flatMap(child -> child.family().stream()).toList();
        all.forEach(ProcessHandle::destroyForcibly);
        children.forEach(child -> Processes.awaitEnd(child.process));
    }

    /** Starts it again with the same command, unless it is running. */
    public synchronized void restart() {
        if (!process.isAlive()) {
            earlierLogBytes = log.toFile().length();
            process = sandbox.spawn(builder);
        }
    }

    /** The process, and then its descendants. */
    public List<ProcessHandle> family() {
        Process present = process;
        return Stream.concat(Stream.of(present.toHandle()), Descendants.of(present.toHandle()).stream())
                .toList();
    }

    /** Sends a signal that Java has no call for, such as {@code STOP} or {@code CONT}. */
    public static void signal(String signal, List<ProcessHandle> processes) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s " + signal + " \"$@\"", "kill"));
        processes.stream().filter(ProcessHandle::isAlive).forEach(each -> command.add(Long.toString(each.pid())));
        try {
            Processes.awaitEnd(new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void awaitListening(Address address) {
        await("listen on " + address, () -> accepts(address));
    }

    /**
     * Polls until the condition holds. Throws {@link LabFailure}, with the end of the log, if the process dies first or
     * takes minutes.
     *
     * @param goal completes "did not ..."
     */
    public void await(String goal, BooleanSupplier condition) {
        long startedNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (!isAlive()) {
                throw failure("did not " + goal + ": it ended with status " + process.exitValue());
            }
            if (System.nanoTime() - startedNanos > START_PATIENCE.toNanos()) {
                throw failure("did not " + goal + " within " + START_PATIENCE.toSeconds() + " s");
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    /** A failure that names this process and quotes the end of its log. */
    public LabFailure failure(String what) {
        sandbox.holdIfExiting();
        List<String> lines = readLog().lines().toList();
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
        return new LabFailure(name + " " + what + ". Its log ends:\n  " + String.join("\n  ", tail));
    }

    public String readLog() {
        return readLogFrom(0);
    }

    /** What it has logged since it was last started. */
    public synchronized String readPresentLog() {
        return readLogFrom(earlierLogBytes);
    }

    private String readLogFrom(long offset) {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(offset);
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return "(" + e + ")";
        }
    }

    boolean hasLogged(String text) {
        try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
            return lines.anyMatch(line -> line.contains(text));
        } catch (IOException removed) {
            return false;
        }
    }

    private static boolean accepts(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(address.resolve(), 1000);
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }
}
