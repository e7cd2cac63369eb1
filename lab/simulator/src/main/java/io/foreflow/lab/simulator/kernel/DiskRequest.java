package io.foreflow.lab.simulator.kernel;

import io.foreflow.lab.simulator.flow.Flow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One contiguous read or write in a {@link DeviceQueue}. */
final class DiskRequest {
    final CachedFile file;
    final long start;
    final long end;

    double arrivedSeconds;

    /** They run in order when it has ended. */
    final List<Runnable> waiters = new ArrayList<>(3);

    /** They run when the disk comes to it. */
    final List<Runnable> followers = new ArrayList<>(0);

    /** Present once the disk has come to it. */
    @Nullable
    Flow flow;

    DiskRequest(CachedFile file, long start, long end) {
        this.file = file;
        this.start = start;
        this.end = end;
    }

    boolean continues(DiskRequest last) {
        return file == last.file && start == last.end;
    }
}
