package io.foreflow.agent.tables;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.scheduler.scans.DiskScans;
import io.foreflow.agent.scheduler.scans.ScanMemory;
import io.foreflow.agent.server.Cache;
import io.foreflow.agent.server.pagecache.BlockDisk;
import io.foreflow.agent.session.Failures;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.Timers;
import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Orders;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** The disks on which this host's DataNodes keep tables. Each is found when a hook first names it. The event loop owns this. */
public final class Tables {
    /** A hook may name any device. */
    private static final int LEFT_ALONE_MAX = 1024;

    /** Linux may have failed to describe a device, or have given its number to another since. */
    private static final long LEFT_ALONE_NANOS = 2_000_000_000;

    record Disk(BlockDisk pages, DiskScans scans) {}

    final Timers timers;
    final ScanMemory memory;
    final BooleanSupplier areWritesBehind;
    final Counter droppedBytes;

    private final BooleanSupplier isActive;
    private final LongFunction<Optional<BlockDisk>> findDisk;
    private final Map<Long, Disk> disks = new HashMap<>();
    private final Executor lookingThreads;
    private final Map<Integer, Volumes> volumesByUser = new HashMap<>();
    private final LongLinkedOpenHashSet leftAlone = new LongLinkedOpenHashSet();
    private final Counter readBytes;
    private final Counter failedLoads;
    private final Failures loads;
    private long leftAloneSinceNanos;

    /** @param findDisk gives the disk with an {@code st_dev}, unless that is to be left alone */
    Tables(
            Timers timers,
            ScanMemory memory,
            BooleanSupplier areWritesBehind,
            BooleanSupplier isActive,
            LongFunction<Optional<BlockDisk>> findDisk,
            Executor lookingThreads,
            MeterRegistry metrics) {
        this.timers = timers;
        this.loads = new Failures(timers::nanoTime);
        this.memory = memory;
        this.areWritesBehind = areWritesBehind;
        this.isActive = isActive;
        this.findDisk = findDisk;
        this.lookingThreads = lookingThreads;
        leftAloneSinceNanos = timers.nanoTime();
        readBytes = Counter.builder("foreflow_agent_table_read_bytes")
                .description("Bytes of HDFS's blocks that the agent has read from disk for a DataNode.")
                .register(metrics);
        droppedBytes = Counter.builder("foreflow_agent_table_dropped_bytes")
                .description("Bytes of HDFS's blocks that were to leave the page cache, to make room for shuffles.")
                .register(metrics);
        failedLoads = Counter.builder("foreflow_agent_table_failed_loads")
                .description("How often the agent could not open a block that a DataNode was about to read.")
                .register(metrics);
    }

    /** Nothing says which application a read is for, so in a trial all of them are left alone. */
    public static Tables ofThisHost(
            Session session, Timers timers, Cache cache, boolean readsAhead, MeterRegistry metrics) {
        ScanMemory memory = new ScanMemory(
                session.actions()::memoryBytes, () -> session.scheduler().unsentBytes());
        return new Tables(
                timers,
                memory,
                cache::areWritesBehind,
                () -> readsAhead && session.isActive() && session.trial().isAll() && cache.mayHaveTablesToSchedule(),
                cache::tablesOn,
                Executors.newCachedThreadPool(new DefaultThreadFactory("find-volume", true)),
                metrics);
    }

    /** For a new hook, whose reads may take so much of the agent's heap. */
    public DataNode dataNode(Orders orders, int uid, Allowance heap) {
        return new DataNode(this, orders, uid, heap);
    }

    /** In which data directories the agent cannot read blocks. Safe from any thread. */
    public Optional<String> problem() {
        return loads.describe("the agent cannot open or read the DataNode's blocks in %s. See docs/tables.md");
    }

    /** If not, a DataNode need tell of no read. */
    public boolean isActive() {
        return isActive.getAsBoolean();
    }

    /** One user's names, and disks that hang, take nothing from another's. */
    Volumes volumesOf(int uid) {
        return volumesByUser.computeIfAbsent(uid, unused -> new Volumes(timers, lookingThreads));
    }

    Optional<Disk> diskOf(BlockCall call) {
        if (timers.nanoTime() - leftAloneSinceNanos >= LEFT_ALONE_NANOS) {
            leftAloneSinceNanos = timers.nanoTime();
            leftAlone.clear();
        }
        if (!isActive() || leftAlone.contains(call.device)) {
            return Optional.empty();
        }
        Disk disk = disks.computeIfAbsent(call.device, device -> findDisk.apply(device)
                .map(pages -> new Disk(pages, new DiskScans(memory, BlockCall.CHUNK_BYTES, pages.order())))
                .orElse(null));
        if (disk == null && leftAlone.add(call.device) && leftAlone.size() > LEFT_ALONE_MAX) {
            leftAlone.removeFirstLong();
        }
        return Optional.ofNullable(disk);
    }

    /** @param diskBytes -1 if the load failed, or its block was not found */
    void countLoad(String directory, long diskBytes) {
        loads.count(directory, diskBytes >= 0);
        if (diskBytes >= 0) {
            readBytes.increment((double) diskBytes);
        } else {
            failedLoads.increment();
        }
    }
}
