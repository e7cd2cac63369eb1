package io.foreflow.lab.harness.faults;

import io.foreflow.lab.harness.launch.Child;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Kills and freezes a run's processes, and knows which of them are down by design. Each action returns its undoing. */
final class Processes {
    private final Holds<Child> down = new Holds<>();
    private final Holds<ProcessHandle> frozen = new Holds<>();

    /** Lives that a past fault may still end, each with what it would then log. */
    private final Map<Process, String> endangered = new HashMap<>();

    /**
     * They may end from now on, and are started again afterwards if they did. A busy process can take any time to end,
     * so one that outlives the fault is still excused if it ends having logged {@code complaint}.
     */
    synchronized Runnable endanger(List<Child> children, String complaint) {
        down.take(children);
        return () -> relieve(children, complaint);
    }

    /** {@code family} lists their processes. Finding those takes milliseconds, which a fault's timing cannot spare. */
    synchronized Runnable kill(List<Child> children, List<ProcessHandle> family) {
        down.take(children);
        family.forEach(ProcessHandle::destroyForcibly);
        Child.killAll(children);
        return () -> revive(children);
    }

    Runnable freeze(List<ProcessHandle> processes) {
        frozen.take(processes);
        Child.signal("STOP", processes);
        return () -> Child.signal("CONT", frozen.release(processes));
    }

    /** Throws if a process has ended that no fault accounts for. */
    synchronized void requireAlive(List<Child> children) {
        for (Child child : children) {
            if (!child.isAlive() && !excuse(child)) {
                throw child.failure(
                        "ended by itself with status " + child.process().exitValue());
            }
        }
    }

    /** Whether a fault accounts for the child's end. If that fault is over, the child is started again. */
    synchronized boolean excuse(Child child) {
        if (down.has(child)) {
            return true;
        }
        String complaint = endangered.get(child.process());
        if (complaint == null || !child.readPresentLog().contains(complaint)) {
            return false;
        }
        child.restart();
        return true;
    }

    private synchronized void relieve(List<Child> children, String complaint) {
        children.forEach(child -> endangered.put(child.process(), complaint));
        revive(children);
    }

    private synchronized void revive(List<Child> children) {
        down.release(children).forEach(Child::restart);
    }
}
