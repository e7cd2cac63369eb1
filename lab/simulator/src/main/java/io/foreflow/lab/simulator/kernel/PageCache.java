package io.foreflow.lab.simulator.kernel;

import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.flow.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** One host's cache. It holds only what an agent has loaded, from the start of the read until the bytes are sent or dropped. */
public final class PageCache {
    /** What a load of pages that are all there takes. */
    private static final long CALL_NANOS = 50_000;

    final Clock clock;
    final SimulatedDisk memory;
    private final DeviceQueue[] queues;
    private final long capacityBytes;

    /** Closes the ring of the extents that can be evicted, between the newest and the oldest. */
    private final Extent ring = new Extent(new CachedFile(0), 0, 0);

    private long residentBytes;
    private long queuedBytes;
    private long loadedBytes;
    private long sentBytes;
    private long evictedBytes;

    public PageCache(Clock clock, FlowNetwork network, int host) {
        this.clock = clock;
        memory = network.memory(host);
        capacityBytes = network.cluster().agentMemory().bytes();
        queues = new DeviceQueue[network.cluster().disksPerHost()];
        Arrays.setAll(queues, disk -> new DeviceQueue(network.disk(host, disk)));
    }

    /** Queues what is absent of a range, and answers later, when all of it is there. */
    public void load(CachedFile file, long start, long end, Consumer<Outcome> ended) {
        long bytes = startReading(file, start, end);
        Outcome outcome =
                bytes < 0 ? Outcome.FAILED : 2 * bytes >= end - start ? Outcome.FROM_DISK : Outcome.WAS_CACHED;
        if (bytes <= 0) {
            clock.after(CALL_NANOS, () -> ended.accept(outcome));
        } else {
            awaitAll(file, start, end, () -> ended.accept(outcome));
        }
    }

    /** Queues what is absent of a range. Returns how much that was, or -1 if some found no room. */
    public long startReading(CachedFile file, long start, long end) {
        long bytes = 0;
        for (long at = start; at < end; ) {
            long absentBytes = file.absentBytes(at, end);
            if (absentBytes == 0) {
                at = file.extents.get(file.placeAfter(at)).end;
            } else if (!file.deleted && makeRoom(absentBytes)) {
                read(new Extent(file, at, at + absentBytes));
                at += absentBytes;
                bytes += absentBytes;
            } else {
                return -1;
            }
        }
        return bytes;
    }

    /** Resident bytes are about to be sent. They take memory until they have gone. */
    void send(CachedFile file, long start, long end) {
        sentBytes += end - start;
        drop(file, start, end);
    }

    /** The same for bytes of a read that has begun. */
    void sendOnArrival(DiskRequest read, long start, long end) {
        queuedBytes -= end - start;
        read.waiters.add(1, () -> {
            queuedBytes += end - start;
            send(read.file, start, end);
        });
    }

    SimulatedDisk diskOf(CachedFile file) {
        return queues[file.disk].disk;
    }

    /** Pages that are on their way stay. */
    public void drop(CachedFile file, long start, long end) {
        int place = file.placeAfter(start);
        while (place < file.extents.size() && file.extents.get(place).start < end && start < end) {
            Extent extent = file.extents.get(place++);
            if (extent.request != null) {
                continue;
            }
            residentBytes -= Math.min(end, extent.end) - Math.max(start, extent.start);
            if (extent.start >= start && extent.end <= end) {
                file.extents.remove(--place).unlink();
            } else if (extent.start >= start) {
                extent.start = end;
            } else {
                if (extent.end > end) {
                    Extent rest = new Extent(file, end, extent.end);
                    rest.linkAfter(extent);
                    file.extents.add(place, rest);
                }
                extent.end = start;
            }
        }
    }

    public void delete(CachedFile file) {
        file.deleted = true;
        drop(file, 0, Long.MAX_VALUE);
    }

    /** The machine has lost its power. */
    public void clear() {
        while (ring.newer != ring) {
            drop(ring.newer.file, 0, Long.MAX_VALUE);
        }
    }

    public long usedBytes() {
        return residentBytes + queuedBytes + memory.unsentBytes();
    }

    public long loadedBytes() {
        return loadedBytes;
    }

    public long unusedBytes() {
        return loadedBytes - sentBytes;
    }

    public long evictedBytes() {
        return evictedBytes;
    }

    private static void awaitAll(CachedFile file, long start, long end, Runnable action) {
        for (int place = file.placeAfter(start);
                place < file.extents.size() && file.extents.get(place).start < end;
                place++) {
            DiskRequest request = file.extents.get(place).request;
            if (request != null) {
                request.waiters.add(request.end >= end ? action : () -> awaitAll(file, request.end, end, action));
                return;
            }
        }
        action.run();
    }

    private void read(Extent extent) {
        CachedFile file = extent.file;
        DiskRequest request = new DiskRequest(file, extent.start, extent.end);
        extent.request = request;
        file.extents.add(file.placeAfter(extent.start), extent);
        queuedBytes += extent.sizeBytes();
        request.waiters.add(() -> arrived(extent));
        queues[file.disk].add(request);
        List<FileSender> overtaken = new ArrayList<>(0);
        diskOf(file).forEachFlow(flow -> {
            if (flow.listener() instanceof FileSender sender && sender.isWithin(file, request.start, request.end)) {
                overtaken.add(sender);
            }
        });
        overtaken.forEach(FileSender::lookAgain);
    }

    private void arrived(Extent extent) {
        extent.request = null;
        extent.linkAfter(ring.older);
        queuedBytes -= extent.sizeBytes();
        residentBytes += extent.sizeBytes();
        loadedBytes += extent.sizeBytes();
        if (extent.file.deleted) {
            drop(extent.file, extent.start, extent.end);
        }
    }

    /** Evicts the oldest pages. */
    private boolean makeRoom(long bytes) {
        long excessBytes = usedBytes() + bytes - capacityBytes;
        if (excessBytes > residentBytes) {
            return false;
        }
        while (excessBytes > 0) {
            Extent oldest = ring.newer;
            long lostBytes = Math.min(excessBytes, oldest.sizeBytes());
            drop(oldest.file, oldest.start, oldest.start + lostBytes);
            evictedBytes += lostBytes;
            excessBytes -= lostBytes;
        }
        return true;
    }
}
