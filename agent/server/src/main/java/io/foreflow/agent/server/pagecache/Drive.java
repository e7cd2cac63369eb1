package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.DiskThreads;
import io.foreflow.agent.frameworks.files.RegularFile;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.queue.Pauses;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the tables and the shuffles of one device share: one order of reads, and one line of writes. */
final class Drive {
    /** Further work is left to the kernel. */
    static final int WAITING_MAX = 256;

    /** Each waits for one file's writes to end. */
    private static final int WRITERS_MAX = 16;

    interface Work {
        long on(RegularFile file) throws IOException;
    }

    final Device device;
    final DiskQueue order;
    private final Executor writers = threads("flush", WRITERS_MAX, WAITING_MAX);
    private final ReentrantLock line = new ReentrantLock(true);

    Drive(Device device) {
        this(device, new DiskCost(), null);
    }

    Drive(Device device, DiskCost cost, Pauses.@Nullable Watch watch) {
        this.device = device;
        order = new DiskQueue(cost, DiskCost.USUAL_SEEK_BYTES, watch);
    }

    /**
     * Writes a file in one run, so that it may be dropped. Starting waits while the device's queue is full, so files follow each other.
     *
     * @param withFile opens the file for the work
     */
    void write(DroppablePages pages, Consumer<Work> withFile) {
        writers.execute(() -> withFile.accept(file -> {
            pages.write(file, () -> startInLine(file));
            return 0;
        }));
    }

    private void startInLine(RegularFile file) {
        line.lock();
        try {
            Kernel.startWriting(file, file.sizeBytes());
        } finally {
            line.unlock();
        }
    }

    /** Tasks beyond {@code waitingMax} are dropped. */
    static Executor threads(String kind, int count, int waitingMax) {
        return new DiskThreads(kind, count, waitingMax)::offer;
    }
}
