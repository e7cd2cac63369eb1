package io.foreflow.agent.scheduler.inventory;

import io.foreflow.agent.scheduler.budget.Chore;
import io.foreflow.common.model.MapOutput;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Observation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The map outputs on this host, and how much of each shuffle is still to be fetched from each disk. */
public final class Inventory {
    /** Demand is reported again once it has shrunk by this part. */
    private static final int REPORT_STEP_DIVISOR = 8;

    /** Or by this many seeks' worth, if that is less. Tenants are charged by these reports, whatever a job's size. */
    private static final int REPORT_STEP_MAX_SEEKS = 64;

    /** The others wait for the next report. */
    private static final int REPORT_SHUFFLES_MAX = 256;

    private final Reference2ObjectOpenHashMap<MapOutput, LocalOutput> outputs = new Reference2ObjectOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<LocalShuffle> shuffles = new Long2ObjectLinkedOpenHashMap<>();
    private final ReferenceLinkedOpenHashSet<LocalShuffle> unreported = new ReferenceLinkedOpenHashSet<>();
    /** Those that have only shrunk or been fetched from, which can wait. */
    private final ReferenceLinkedOpenHashSet<LocalShuffle> shrunk = new ReferenceLinkedOpenHashSet<>();
    /** Deleted files that somebody still refers to, and so may yet be asked for. */
    private final Set<MapOutput> deleted = Collections.newSetFromMap(new WeakHashMap<>());

    private final boolean reporting;
    private final long reportStepMaxBytes;
    private long[] remainingBytesByDisk = new long[0];
    private int shufflesFetchedHere;
    private long serials;
    private long liveBytes;

    public Inventory(boolean reporting, long seekBytes) {
        this.reportStepMaxBytes = REPORT_STEP_MAX_SEEKS * seekBytes;
        this.reporting = reporting;
    }

    public @Nullable LocalOutput find(MapOutput file) {
        return outputs.get(file);
    }

    public Stream<LocalOutput> outputs() {
        return outputs.values().stream();
    }

    public @Nullable LocalShuffle shuffle(long key) {
        return shuffles.get(key);
    }

    /** A stand-in for a file that has been deleted, which leaves no trace here. Null for any other file. */
    public @Nullable LocalOutput findDeleted(MapOutput file) {
        if (!deleted.contains(file)) {
            return null;
        }
        LocalOutput output = new LocalOutput(file, new LocalShuffle(file.shuffle()), 0);
        output.removed = true;
        return output;
    }

    public LocalOutput add(MapOutput file) {
        LocalShuffle shuffle = shuffles.computeIfAbsent(file.shuffle().key(), key -> new LocalShuffle(file.shuffle()));
        LocalOutput output = new LocalOutput(file, shuffle, serials++);
        outputs.put(file, output);
        deleted.remove(file);
        shuffle.add(output);
        liveBytes += shuffle.live ? output.remainingBytes : 0;
        addRemaining(output.disk, output.remainingBytes);
        changed(shuffle);
        return output;
    }

    public void remove(LocalOutput output) {
        subtract(output, output.remainingBytes);
        output.removed = true;
        outputs.remove(output.file);
        deleted.add(output.file);
        LocalShuffle shuffle = output.shuffle;
        shuffle.remove(output);
        liveBytes -= shuffle.live ? output.file.sizeBytes(0, output.file.partitions()) : 0;
        if (shuffle.outputs.isEmpty()) {
            shuffles.remove(shuffle.id.key());
            shufflesFetchedHere -= shuffle.isFetchedHere ? 1 : 0;
        }
    }

    /** A task on this host has asked the server for some of the file. */
    public void fetchedHere(LocalOutput output) {
        if (!output.removed && !output.shuffle.isFetchedHere && !output.file.isFetchedByOwnHost()) {
            output.shuffle.isFetchedHere = true;
            shufflesFetchedHere++;
        }
    }

    /** Whether tasks may read the file themselves, where they cannot be held. Spark's do, unless it is set not to. */
    public boolean isReadByTasks(MapOutput file) {
        return mayTasksReadFiles() && !file.isFetchedByOwnHost();
    }

    public boolean mayTasksReadFiles() {
        return shufflesFetchedHere == 0;
    }

    /** Its tenant pays for a repeat too, but no less is left for it: a self-join reads each block twice. */
    public void served(LocalOutput output, long bytes, boolean isRepeat) {
        LocalShuffle shuffle = output.shuffle;
        if (shuffle.remainingBytes > 0) {
            shuffle.unreportedSentBytes += bytes;
            if (reporting && shuffle.unreportedSentBytes > stepBytes(shuffle)) {
                shrunk.add(shuffle);
            }
        }
        if (!isRepeat) {
            noLongerDue(output, bytes);
        }
    }

    public void noLongerDue(LocalOutput output, long bytes) {
        if (!output.removed) {
            // Repeats go unnoticed in a shuffle that is not followed.
            subtract(output, Math.min(bytes, output.remainingBytes));
        }
    }

    /** The whole file is to be fetched again. */
    public void unserve(LocalOutput output) {
        subtract(output, output.remainingBytes - output.file.sizeBytes(0, output.file.partitions()));
        changed(output.shuffle);
    }

    public void setLive(LocalShuffle shuffle, boolean live) {
        int sign = Boolean.compare(live, shuffle.live);
        liveBytes += sign * shuffle.sizeBytes;
        shuffle.live = live;
    }

    /** The size of the shuffles that are being read ahead. */
    public long liveBytes() {
        return liveBytes;
    }

    private void addRemaining(int disk, long bytes) {
        if (disk >= remainingBytesByDisk.length) {
            remainingBytesByDisk = Arrays.copyOf(remainingBytesByDisk, disk + 1);
        }
        remainingBytesByDisk[disk] += bytes;
    }

    private void subtract(LocalOutput output, long bytes) {
        LocalShuffle shuffle = output.shuffle;
        output.remainingBytes -= bytes;
        shuffle.addRemaining(output.disk, -bytes);
        addRemaining(output.disk, -bytes);
        if (shuffle.reportedBytes > 0 && shuffle.remainingBytes == 0) {
            changed(shuffle);
        } else if (shuffle.reportedBytes - shuffle.remainingBytes > stepBytes(shuffle)) {
            shrunk.add(shuffle);
        }
    }

    private long stepBytes(LocalShuffle shuffle) {
        return Math.min(reportStepMaxBytes, shuffle.reportedBytes / REPORT_STEP_DIVISOR);
    }

    /** A new leader has heard none of it. */
    public Chore reportAllAgain() {
        return Chore.round(shuffles::size, nowNanos -> {
            LocalShuffle shuffle = shuffles.getAndMoveToLast(shuffles.firstLongKey());
            shuffle.reportedBytes = 0;
            if (shuffle.remainingBytes > 0) {
                changed(shuffle);
            }
        });
    }

    public long remainingBytes() {
        return Arrays.stream(remainingBytesByDisk).sum();
    }

    public long remainingBytes(int disk) {
        return disk < remainingBytesByDisk.length ? remainingBytesByDisk[disk] : 0;
    }

    public boolean hasNews() {
        return !unreported.isEmpty();
    }

    public boolean hasShrunk() {
        return !shrunk.isEmpty();
    }

    public void report(Observation.Builder observation, boolean withShrunk, ToIntFunction<LocalShuffle> gangWidths) {
        while ((hasNews() || (withShrunk && hasShrunk())) && observation.getDemandsCount() < REPORT_SHUFFLES_MAX) {
            LocalShuffle shuffle = hasNews() ? unreported.removeFirst() : shrunk.first();
            shrunk.remove(shuffle);
            Demand.Builder demand =
                    Demand.newBuilder().setShuffle(shuffle.id.key()).setGangWidth(gangWidths.applyAsInt(shuffle));
            if (shuffle.reportedBytes == 0) {
                demand.setName(shuffle.id.name());
            }
            for (long bytes : shuffle.remainingBytesByDisk) {
                demand.addBytesByDisk(bytes);
            }
            observation.addDemands(demand.setSentBytes(shuffle.unreportedSentBytes));
            shuffle.unreportedSentBytes = 0;
            shuffle.reportedBytes = shuffle.remainingBytes;
        }
    }

    private void changed(LocalShuffle shuffle) {
        if (reporting) {
            unreported.add(shuffle);
        }
    }
}
