package io.foreflow.lab.harness.faults;

import io.foreflow.lab.harness.launch.Child;
import java.util.List;

/** Kills and freezes a run's processes, and knows which of them are down by design. Each action returns its undoing. */
final class Processes {
    private final Holds<Child> down = new Holds<>();
    private final Holds<ProcessHandle> frozen = new Holds<>();

    /** They may end from now on, and are started again afterwards if they did. */
    synchronized Runnable condemn(List<Child> children) {
        down.take(children);
        return () -> revive(children);
    }

    /** {@code family} lists their processes. Finding those takes milliseconds, which a fault's timing cannot spare. */
    synchronized Runnable kill(List<Child> children, List<ProcessHandle> family) {
        Runnable revive = condemn(children);
        family.forEach(ProcessHandle::destroyForcibly);
        Child.killAll(children);
        return revive;
    }

    Runnable freeze(List<ProcessHandle> processes) {
        frozen.take(processes);
        Child.signal("STOP", processes);
        return () -> Child.signal("CONT", frozen.release(processes));
    }

    /** Throws if a process has ended that no fault accounts for. */
    synchronized void requireAlive(List<Child> children) {
        for (Child child : children) {
            if (!child.isAlive() && !down.has(child)) {
                throw child.failure(
                        "ended by itself with status " + child.process().exitValue());
            }
        }
    }

    private synchronized void revive(List<Child> children) {
        down.release(children).forEach(Child::restart);
    }
}
