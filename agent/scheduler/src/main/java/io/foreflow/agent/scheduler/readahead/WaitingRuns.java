package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.disk.PerDisk;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.objects.ObjectRBTreeSet;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The runs that wait to be read at each disk, gang by gang in the order of their turns. */
final class WaitingRuns {
    /** Hours of seeks. Further runs are read only when a fetch asks for them. */
    private static final int RUNS_MAX = 250_000;

    /** Of each disk's gangs, only so many are looked at in one search. */
    private static final int COUNTED_GANGS_MAX = 64;

    record GangId(LocalShuffle shuffle, int first, int end) {}

    /** A gang with runs that wait, or whose runs are being looked for. */
    static final class Gang {
        final GangId id;
        final long heardNanos;
        boolean assigned;
        boolean gathered;

        /** How many walks over the shuffle's outputs have yet to add its runs. */
        int walks;

        private final Int2ObjectMap<Part> partsByDisk = new Int2ObjectArrayMap<>();
        private long turnNanos;
        private int runs;

        /** About what its started members need of each of its runs. */
        private long startedBytesPerRun;

        private Gang(GangId id, long heardNanos) {
            this.id = id;
            this.heardNanos = heardNanos;
            this.turnNanos = heardNanos;
        }

        long turnNanos() {
            return turnNanos;
        }
    }

    /** One gang's blocks in one file. */
    record Run(Gang gang, LocalOutput output) {}

    /** One gang's runs on one disk. */
    private static final class Part implements Comparable<Part> {
        final Gang gang;
        final long serial;
        final ReferenceLinkedOpenHashSet<LocalOutput> outputs = new ReferenceLinkedOpenHashSet<>(2);
        long bytes;

        Part(Gang gang, long serial) {
            this.gang = gang;
            this.serial = serial;
        }

        @Override
        public int compareTo(Part other) {
            int turn = Long.compare(gang.turnNanos, other.gang.turnNanos);
            return turn != 0 ? turn : Long.compare(serial, other.serial);
        }
    }

    private static final class Queue {
        final SortedSet<Part> parts = new ObjectRBTreeSet<>();
        long bytes;
        int runs;
    }

    private final Map<GangId, Gang> gangs = new HashMap<>();
    private final PerDisk<Queue> queues = new PerDisk<>(disk -> new Queue());
    private long serials;
    private int runs;
    private long bytes;
    private long startedBytes;

    @Nullable
    Gang find(GangId id) {
        return gangs.get(id);
    }

    Gang open(GangId id, long nowNanos) {
        return gangs.computeIfAbsent(id, key -> new Gang(id, nowNanos));
    }

    /** Returns whether it was closed, having neither runs nor a walk that may add some. */
    boolean closeIfEmpty(Gang gang) {
        return gang.runs == 0 && gang.walks == 0 && gangs.remove(gang.id, gang);
    }

    /** A shuffle may take half of what the others have left, so that there is always room for one more. */
    boolean isFullFor(LocalShuffle shuffle) {
        return shuffle.waitingRuns >= RUNS_MAX - runs;
    }

    /** Returns false if it was waiting already. */
    boolean add(Gang gang, LocalOutput output) {
        Part part = gang.partsByDisk.get(output.disk);
        if (part == null) {
            part = new Part(gang, serials++);
            gang.partsByDisk.put(output.disk, part);
            queues.of(output.disk).parts.add(part);
        }
        boolean isNew = part.outputs.add(output);
        if (isNew) {
            count(part, output, 1);
        }
        return isNew;
    }

    boolean has(Gang gang, LocalOutput output) {
        Part part = gang.partsByDisk.get(output.disk);
        return part != null && part.outputs.contains(output);
    }

    /** The first of a favoured shuffle's, if one is near the front, and otherwise the first of all. */
    @Nullable
    Run first(int disk, Predicate<LocalShuffle> isFavoured) {
        SortedSet<Part> parts = queues.of(disk).parts;
        if (parts.isEmpty()) {
            return null;
        }
        Part part = isFavoured.test(parts.first().gang.id.shuffle)
                ? parts.first()
                : parts.stream()
                        .limit(COUNTED_GANGS_MAX)
                        .filter(other -> isFavoured.test(other.gang.id.shuffle))
                        .findFirst()
                        .orElse(parts.first());
        return new Run(part.gang, part.outputs.first());
    }

    void removeFirst(Gang gang, int disk) {
        SortedSet<Part> parts = queues.of(disk).parts;
        Part part = gang.partsByDisk.get(disk);
        count(part, part.outputs.removeFirst(), -1);
        if (part.outputs.isEmpty()) {
            parts.remove(part);
            part.gang.partsByDisk.remove(disk);
        }
    }

    void move(Gang gang, long turnNanos) {
        gang.partsByDisk.forEach((disk, part) -> queues.of(disk).parts.remove(part));
        gang.turnNanos = turnNanos;
        gang.partsByDisk.forEach((disk, part) -> queues.of(disk).parts.add(part));
    }

    void setStartedBytesPerRun(Gang gang, long bytesPerRun) {
        startedBytes += (bytesPerRun - gang.startedBytesPerRun) * gang.runs;
        gang.startedBytesPerRun = bytesPerRun;
    }

    int disks() {
        return queues.all().size();
    }

    long bytes() {
        return bytes;
    }

    /** Of those, about what started reducers need. */
    long startedBytes() {
        return startedBytes;
    }

    /** One disk's, with each run's seek counted as this many bytes. */
    long bytesOn(int disk, long seekBytes) {
        return queues.of(disk).bytes + queues.of(disk).runs * seekBytes;
    }

    /** The size of the host's runs whose turn comes before this gang's, counted only up to a limit. */
    long bytesBefore(Gang gang, long maxBytes) {
        long before = 0;
        for (Queue queue : queues.all()) {
            int counted = 0;
            for (Part part : queue.parts) {
                if (part.gang.turnNanos >= gang.turnNanos || before >= maxBytes || counted++ == COUNTED_GANGS_MAX) {
                    break;
                }
                before += part.bytes;
            }
        }
        return Math.min(before, maxBytes);
    }

    private void count(Part part, LocalOutput output, int sign) {
        Gang gang = part.gang;
        long change = sign * output.file.sizeBytes(gang.id.first, Math.min(gang.id.end, output.file.partitions()));
        Queue queue = queues.of(output.disk);
        part.bytes += change;
        queue.bytes += change;
        bytes += change;
        gang.runs += sign;
        queue.runs += sign;
        output.shuffle.waitingRuns += sign;
        runs += sign;
        startedBytes += sign * gang.startedBytesPerRun;
    }
}
