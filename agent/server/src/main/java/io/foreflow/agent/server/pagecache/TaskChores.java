package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.TaskFiles;
import io.foreflow.agent.server.Cache;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs {@link EarlyWriteback} and {@link SpillReadAhead} for each disk. Each has a thread, so that a disk that hangs
 * delays no other, and a full queue of writes delays no read. The event loop owns this.
 */
final class TaskChores {
    /** The most of one processor that each kind takes, over all disks. */
    private static final double WRITEBACK_SHARE = 0.5;

    private static final double SPILL_SHARE = 0.1;

    private static final Path VMSTAT = Path.of("/proc/vmstat");

    private final LongSupplier spareBytes;
    private final Consumer<Cache.Range> loader;
    private final List<Chore> chores = new ArrayList<>();
    private final AtomicLong earlyWrites = new AtomicLong();
    private final AtomicLong spillBytes = new AtomicLong();

    TaskChores(LongSupplier spareBytes, Consumer<Cache.Range> loader) {
        this.loader = loader;
        this.spareBytes = spareBytes;
    }

    void lookAfter(List<TaskFiles> disks) {
        chores.forEach(Chore::close);
        chores.clear();
        int count = disks.size();
        for (int disk = 0; disk < count; disk++) {
            TaskFiles files = disks.get(disk);
            chores.add(new Chore(
                    "writeback",
                    files,
                    WRITEBACK_SHARE / count,
                    new EarlyWriteback(files, count, () -> DirtyMemory.read(VMSTAT), new WriteStarter(earlyWrites))));
            chores.add(new Chore(
                    "spills",
                    files,
                    SPILL_SHARE / count,
                    new SpillReadAhead(files, () -> spareBytes.getAsLong() / count, readerOn(disk))));
        }
    }

    private SpillReadAhead.Reader readerOn(int disk) {
        return (path, start, end) -> {
            spillBytes.addAndGet(end - start);
            loader.accept(new Cache.Range(disk, path, start, end - start));
        };
    }

    void bindTo(MeterRegistry metrics) {
        FunctionCounter.builder("foreflow_agent_early_writes", earlyWrites, AtomicLong::get)
                .description("How often a task's file was written early, so that the kernel would not write them all.")
                .register(metrics);
        FunctionCounter.builder("foreflow_agent_spill_read_ahead_bytes", spillBytes, AtomicLong::get)
                .description("Bytes of tasks' spills that were read ahead of their merges.")
                .register(metrics);
    }
}
