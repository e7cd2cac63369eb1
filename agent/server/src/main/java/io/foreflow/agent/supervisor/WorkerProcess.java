package io.foreflow.agent.supervisor;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A supervisor's hold on a {@link Worker}: its own child, or one that an earlier supervisor has left. */
final class WorkerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

    private final ProcessHandle handle;
    private final @Nullable Process child;
    private final OutputStream orders;
    private final InputStream signals;
    private final Set<Signal> heard = EnumSet.noneOf(Signal.class);

    private WorkerProcess(ProcessHandle handle, @Nullable Process child, OutputStream orders, InputStream signals) {
        this.handle = handle;
        this.child = child;
        this.orders = orders;
        this.signals = signals;
    }

    static WorkerProcess start(ProcessBuilder builder) throws IOException {
        Process child = builder.start();
        WorkerProcess worker =
                new WorkerProcess(child.toHandle(), child, child.getOutputStream(), child.getInputStream());
        worker.order(Order.STAY);
        return worker;
    }

    /** Opens the ends of its pipes that its last supervisor had. */
    static WorkerProcess adopt(ProcessHandle orphan) throws IOException {
        String descriptors = "/proc/" + orphan.pid() + "/fd/";
        return new WorkerProcess(
                orphan, null, new FileOutputStream(descriptors + 0), new FileInputStream(descriptors + 1));
    }

    long pid() {
        return handle.pid();
    }

    boolean isAdopted() {
        return child == null;
    }

    void order(Order order) {
        try {
            orders.write(order.ordinal());
            orders.flush();
        } catch (IOException e) {
            LOG.debug("The worker has already ended, and its exit status says why: {}", e.toString());
        }
    }

    /** Whether it has sent the signal since this was last asked. Whatever else it prints, such as a thread dump, is passed on. */
    boolean hasSent(Signal signal) throws IOException {
        for (int left = signals.available(); left > 0; left--) {
            int next = signals.read();
            if (next >= 0 && next < Signal.values().length) {
                heard.add(Signal.values()[next]);
            } else {
                System.out.write(next);
            }
        }
        return heard.remove(signal);
    }

    /** Returns whether it has ended, and so has closed its sockets. */
    boolean awaitEnd(long millis) throws InterruptedException {
        if (child != null) {
            return child.waitFor(millis, TimeUnit.MILLISECONDS);
        }
        Thread.sleep(millis);
        try {
            // To Java, a process that nobody has reaped is alive.
            String status = Files.readString(Path.of("/proc/" + pid() + "/status"));
            return !handle.isAlive() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
        } catch (IOException gone) {
            return true;
        }
    }

    /** Once it has ended. Only a parent learns it. */
    OptionalInt exitStatus() {
        return child == null ? OptionalInt.empty() : OptionalInt.of(child.exitValue());
    }

    long usedMillis() {
        return handle.info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
    }

    /** Does not wait for its end. */
    void kill() {
        handle.destroyForcibly();
    }
}
