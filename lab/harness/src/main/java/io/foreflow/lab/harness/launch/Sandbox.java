package io.foreflow.lab.harness.launch;

import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Processes;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.FileTrees;
import io.foreflow.lab.fixtures.Ports;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * The processes, scratch space, ports and loopback addresses of one lab cluster. Sandboxes on one machine never
 * collide. When one is closed, or its process ends in any way, a {@link Janitor} removes all of it.
 */
public final class Sandbox implements AutoCloseable {
    private static final Path MEMORY = Path.of("/dev/shm");
    private static final String PREFIX = "foreflow-";

    private final String mark = UUID.randomUUID().toString();
    private final Ports ports = new Ports();
    private final Thread exitHook = new Thread(this::exit, "sandbox-exit");
    private final Queue<Child> children = new ConcurrentLinkedQueue<>();
    private final Path root;
    private final Path bulkRoot;
    private final Process janitor;
    private volatile boolean exiting;
    private boolean closed;

    private Sandbox(long bulkBytes) throws IOException {
        root = Files.createTempDirectory(PREFIX).toAbsolutePath();
        bulkRoot = fitsInMemory(bulkBytes) ? Files.createTempDirectory(MEMORY, PREFIX) : root;
        janitor = Janitor.start(mark, List.of(root, bulkRoot));
        Runtime.getRuntime().addShutdownHook(exitHook);
    }

    /** Takes the most that {@link #bulkDirectory} will hold. */
    public static Sandbox open(long bulkBytes) {
        if (!Files.exists(Path.of("/proc/self/environ"))) {
            throw new BadInputException("the lab needs Linux, for its loopback addresses and /proc; "
                    + "'foreflow simulate' runs anywhere");
        }
        try {
            return new Sandbox(bulkBytes);
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot set up scratch space for the lab", e);
        }
    }

    /** The most bulk data that a sandbox could hold now. */
    public static long bulkSpaceBytes() {
        return new File(System.getProperty("java.io.tmpdir")).getUsableSpace();
    }

    private static boolean fitsInMemory(long bytes) {
        return Files.isWritable(MEMORY)
                && bytes < Math.min(MEMORY.toFile().getUsableSpace(), Machine.availableMemoryBytes() / 3);
    }

    /** A scratch directory on a real disk, made if it is missing. */
    public Path directory(String path) {
        return create(root.resolve(path));
    }

    /**
     * A scratch directory for shuffle files. It is in memory if there is room, because writing them back to a disk
     * would stall the controllers' fsync, which on a real cluster has a machine of its own.
     */
    public Path bulkDirectory(String path) {
        return create(bulkRoot.resolve(path));
    }

    public Path logs() {
        return directory("logs");
    }

    /** A port that is free on every address. */
    public int port() {
        return ports.next();
    }

    /** A free port on 127.0.0.1. */
    public Address address() {
        return Address.loopback(port());
    }

    /** One of this sandbox's own loopback addresses, {@code 127.X.third.fourth}. Any port may be used on it. */
    public String loopback(int third, int fourth) {
        return "127." + (100 + ports.slot()) + "." + third + "." + fourth;
    }

    /** Starts a process, with its output in {@code logs/NAME.log}, and returns at once. */
    public Child start(String name, Jvm jvm) {
        return start(name, jvm, logs());
    }

    /** As {@link #start(String, Jvm)}, with its log in a directory that may outlast the sandbox. */
    public Child start(String name, Jvm jvm, Path logs) {
        Path log = logs.resolve(name + ".log");
        ProcessBuilder builder = jvm.toProcess(directory("tmp"))
                .directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        builder.environment().put(Janitor.MARK_VARIABLE, mark);
        Child child = new Child(this, name, builder, log);
        children.add(child);
        return child;
    }

    /** Ends every process but keeps the files, so that they can be read at rest. */
    public void killAll() {
        Janitor.killMarked(mark);
    }

    Process spawn(ProcessBuilder builder) {
        holdIfExiting();
        synchronized (this) {
            if (closed) {
                throw new LabFailure("the sandbox is closed");
            }
            try {
                return builder.start();
            } catch (IOException e) {
                throw new LabFailure("cannot start a process: " + e.getMessage(), e);
            }
        }
    }

    /** After Ctrl-C the nodes die under the launcher's feet. That is no failure to report, so wait for the end. */
    public void holdIfExiting() {
        while (exiting) {
            LockSupport.park();
        }
    }

    /** Returns once every process and file is gone. Throws if a scheduler has failed, which no job would show. */
    @Override
    public void close() {
        holdIfExiting();
        Optional<LabFailure> failure = children.stream()
                .filter(child -> child.hasLogged(HostScheduler.FAILURE))
                .findFirst()
                .map(child -> child.failure("had an exception in its scheduler"));
        children.clear();
        sweep();
        holdIfExiting();
        Runtime.getRuntime().removeShutdownHook(exitHook);
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    private void exit() {
        exiting = true;
        sweep();
    }

    private synchronized void sweep() {
        closed = true;
        try {
            janitor.getOutputStream().close();
            Processes.awaitEnd(janitor);
            // In case the janitor was itself killed.
            killAll();
            FileTrees.delete(bulkRoot);
            FileTrees.delete(root);
            ports.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path create(Path directory) {
        holdIfExiting();
        try {
            return Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
