package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.disks.DiskMonitor;
import io.foreflow.agent.frameworks.files.TaskFiles;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.server.Cache;
import io.foreflow.agent.session.Timers;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's page cache. The agent holds none of its bytes, and none of these methods waits. */
public final class PageCache implements Cache {
    private static final long MEMORY_PERIOD_MILLIS = 200;

    /** With gigabytes to spare it looks less often: it waits a period for each, up to this many. */
    private static final long MEMORY_PERIODS_MAX = 5;

    /** Where the kernel hides its figures, as under systemd's {@code ProcSubset}. */
    private static final long UNKNOWN_SPARE_BYTES = 1_000_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);

    private final Int2ObjectMap<DiskPages> disks = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<DiskCost> costs = new Int2ObjectOpenHashMap<>();

    /** By physical disks, or by directory where those are not known, so that one which hangs stops no other's turns. */
    private final Map<Object, Drive> drives = new HashMap<>();

    private final Timers timers;
    private final DiskMonitor monitor;
    private final long mostBytes;
    private final AtomicLong lostBytes = new AtomicLong();
    private final DroppablePages droppable = new DroppablePages();
    private final SpareMemory memory = new SpareMemory(Path.of("/"));

    private final TaskChores tasks = new TaskChores(this::spareBytes, this::loadSpill);

    private volatile long spareBytes;
    private boolean warned;

    /** {@code mostBytes} is the most that reading ahead may take, however much is spare. */
    public PageCache(Timers timers, long mostBytes, DiskMonitor monitor) {
        this.monitor = monitor;
        this.mostBytes = mostBytes;
        this.timers = timers;
        spareBytes = Math.min(UNKNOWN_SPARE_BYTES, mostBytes);
        watchSpareMemory(Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("spare-memory", true)));
    }

    @Override
    public CompletableFuture<Long> load(Range range) {
        return diskOf(range).load(range.file(), range.offset(), range.end());
    }

    @Override
    public CompletableFuture<Boolean> isCached(Range range) {
        return diskOf(range).isCached(range.file(), range.offset(), range.end());
    }

    @Override
    public Optional<BlockDisk> tablesOn(long number) {
        return Device.numbered(number)
                .filter(device -> monitor.seeks(device.disks()))
                .map(device -> new BlockPages(number, driveOf(device), droppable));
    }

    @Override
    public boolean mayAnyDiskSeek() {
        return monitor.mayAnySeek();
    }

    @Override
    public boolean mayHaveTablesToSchedule() {
        return monitor.mayAnySeek() || !monitor.knowsTables();
    }

    @Override
    public void startLoad(Range range) {
        diskOf(range).startIndex(range.file(), range.offset(), range.end());
    }

    @Override
    public void refresh(Range range) {
        var unused = diskOf(range).refresh(range.file(), range.offset(), range.end());
    }

    @Override
    public long deviceBytes(int disk) {
        DiskPages pages = disks.get(disk);
        return pages == null ? 0 : pages.device().movedBytes();
    }

    @Override
    public DiskQueue queueOf(int disk) {
        return driveOf(diskOf(disk)).order;
    }

    @Override
    public void drop(Range range) {
        diskOf(range).drop(range.file(), range.offset(), range.end());
    }

    @Override
    public void cancelDrops() {
        disks.values().forEach(DiskPages::cancelDrops);
    }

    @Override
    public void lookAfter(List<TaskFiles> disks) {
        tasks.lookAfter(disks);
    }

    @Override
    public long spareBytes() {
        return spareBytes;
    }

    @Override
    public boolean areWritesBehind() {
        return memory.areWritesBehind();
    }

    @Override
    public long hostSpareBytes() {
        return Math.max(spareBytes, memory.hostBytes());
    }

    @Override
    public void keep(Range range) {
        var unused = diskOf(range).keep(range.file(), range.offset(), range.end());
    }

    @Override
    public void write(Range range) {
        DiskPages pages = diskOf(range);
        pages.write(range.file(), driveOf(pages));
    }

    @Override
    public void bindTo(MeterRegistry metrics) {
        Gauge.builder("foreflow_agent_spare_memory_bytes", this::spareBytes)
                .description("How much of the page cache reading ahead may use now.")
                .register(metrics);
        FunctionCounter.builder("foreflow_agent_read_ahead_lost_bytes", lostBytes, AtomicLong::get)
                .description(
                        "Bytes read ahead that the kernel took away before they were sent, and that were read again.")
                .register(metrics);
        tasks.bindTo(metrics);
    }

    private Drive driveOf(DiskPages pages) {
        Device device = pages.device();
        return device.isKnown() ? driveOf(device) : driveOf(pages.number, device, monitor.costOf(pages.number));
    }

    private Drive driveOf(Device device) {
        return driveOf(device.disks(), device, monitor.costOf(device.disks()));
    }

    private Drive driveOf(Object key, Device device, DiskCost cost) {
        return drives.compute(
                key,
                (same, drive) -> drive != null && drive.order.cost() == cost
                        ? drive
                        : new Drive(device, cost, new DeviceWatch(device, timers)));
    }

    /** Safe from any thread. A merge cannot be held, so its runs are due at once. */
    private void loadSpill(Range range) {
        timers.execute(() -> {
            DiskPages pages = diskOf(range);
            DiskQueue order = driveOf(pages).order;
            order.add(new SlicedLoad(range, pages, order, timers), 0, timers.nanoTime());
        });
    }

    private DiskPages diskOf(Range range) {
        return diskOf(range.disk());
    }

    /** A directory has another cost once its disk has been replaced. Its threads may still wait for the old one, so it gets new ones. */
    private DiskPages diskOf(int disk) {
        DiskCost cost = monitor.costOf(disk);
        if (costs.put(disk, cost) != cost) {
            disks.remove(disk);
        }
        return disks.computeIfAbsent(disk, absent -> new DiskPages(disk, lostBytes, droppable));
    }

    private void watchSpareMemory(ScheduledExecutorService thread) {
        readSpareMemory();
        long periods = Math.max(1, Math.min(MEMORY_PERIODS_MAX, spareBytes >> 30));
        thread.schedule(() -> watchSpareMemory(thread), periods * MEMORY_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void readSpareMemory() {
        try {
            spareBytes = memory.readShareBytes(lostBytes.get(), mostBytes);
        } catch (IOException | RuntimeException e) {
            if (!warned) {
                warned = true;
                LOG.warn(
                        "Cannot tell how much memory is spare, so takes it to be {} bytes: {}",
                        spareBytes,
                        e.toString());
            }
        }
    }
}
