package io.foreflow.lab.simulator.kernel;

import io.foreflow.lab.simulator.flow.Flow;
import io.foreflow.lab.simulator.flow.SimulatedDisk;
import java.util.ArrayDeque;
import java.util.Deque;

/** The kernel's queue for one disk. Its requests go in order of arrival, and together they are one of the disk's streams. */
final class DeviceQueue implements Flow.Listener {
    final SimulatedDisk disk;

    /** The first is being served. */
    private final Deque<DiskRequest> requests = new ArrayDeque<>();

    DeviceQueue(SimulatedDisk disk) {
        this.disk = disk;
    }

    void add(DiskRequest request) {
        requests.add(request);
        if (requests.size() == 1) {
            request.flow = disk.open(request.end - request.start, 1, this);
        }
    }

    @Override
    public void finished() {
        DiskRequest last = requests.remove();
        DiskRequest next = requests.peek();
        if (next != null) {
            next.flow = disk.open(next.end - next.start, next.continues(last) ? 0 : 1, this);
        }
        last.waiters.forEach(Runnable::run);
        if (next != null) {
            next.followers.forEach(Runnable::run);
        }
    }
}
