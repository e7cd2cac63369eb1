package io.foreflow.agent.scheduler;

import io.foreflow.common.model.MapOutput;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Observation;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import org.jspecify.annotations.Nullable;

/** The map outputs on this host, and how much of each shuffle is still to be fetched from each disk. */
final class Inventory {
    /** Demand is reported again once it has shrunk by this part, so reports grow with the logarithm of the fetches. */
    private static final int REPORT_STEP_DIVISOR = 8;

    private final Reference2ObjectOpenHashMap<MapOutput, LocalOutput> outputs = new Reference2ObjectOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<LocalShuffle> shuffles = new Long2ObjectLinkedOpenHashMap<>();
    private final ReferenceLinkedOpenHashSet<LocalShuffle> unreported = new ReferenceLinkedOpenHashSet<>();
    private final boolean reporting;

    Inventory(boolean reporting) {
        this.reporting = reporting;
    }

    @Nullable
    LocalOutput find(MapOutput file) {
        return outputs.get(file);
    }

    @Nullable
    LocalShuffle shuffle(long key) {
        return shuffles.get(key);
    }

    LocalOutput add(MapOutput file) {
        LocalShuffle shuffle = shuffles.computeIfAbsent(file.shuffle().key(), key -> new LocalShuffle(file.shuffle()));
        LocalOutput output = new LocalOutput(file, shuffle);
        outputs.put(file, output);
        shuffle.add(output);
        changed(shuffle);
        return output;
    }

    void remove(LocalOutput output) {
        served(output, output.remainingBytes);
        outputs.remove(output.file);
        LocalShuffle shuffle = output.shuffle;
        shuffle.outputs.remove(output);
        if (shuffle.outputs.isEmpty()) {
            shuffles.remove(shuffle.id.key());
        }
    }

    void served(LocalOutput output, long bytes) {
        // A block may be fetched more than once.
        long fresh = Math.min(bytes, output.remainingBytes);
        LocalShuffle shuffle = output.shuffle;
        output.remainingBytes -= fresh;
        shuffle.addRemaining(output.file.disk(), -fresh);
        if (shuffle.reportedBytes - shuffle.remainingBytes > shuffle.reportedBytes / REPORT_STEP_DIVISOR) {
            changed(shuffle);
        }
    }

    /** A new leader has heard none of it. */
    void reportAllAgain() {
        for (LocalShuffle shuffle : shuffles.values()) {
            shuffle.reportedBytes = 0;
            if (shuffle.remainingBytes > 0) {
                changed(shuffle);
            }
        }
    }

    long remainingBytes(int disk) {
        long bytes = 0;
        for (LocalShuffle shuffle : shuffles.values()) {
            bytes += disk < shuffle.remainingBytesByDisk.length ? shuffle.remainingBytesByDisk[disk] : 0;
        }
        return bytes;
    }

    boolean hasNews() {
        return !unreported.isEmpty();
    }

    void report(Observation.Builder observation) {
        while (!unreported.isEmpty()) {
            LocalShuffle shuffle = unreported.removeFirst();
            Demand.Builder demand = Demand.newBuilder().setShuffle(shuffle.id.key());
            if (shuffle.reportedBytes == 0) {
                demand.setName(shuffle.id.name());
            }
            for (long bytes : shuffle.remainingBytesByDisk) {
                demand.addBytesByDisk(bytes);
            }
            observation.addDemands(demand);
            shuffle.reportedBytes = shuffle.remainingBytes;
        }
    }

    private void changed(LocalShuffle shuffle) {
        if (reporting) {
            unreported.add(shuffle);
        }
    }
}
