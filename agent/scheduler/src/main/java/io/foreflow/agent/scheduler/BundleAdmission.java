package io.foreflow.agent.scheduler;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Admits requests for several blocks. Left alone, the server would walk from disk to disk, and such requests would pile
 * up on whichever disk is slowest. So a request that fits is first read into the cache, and then needs no disk at all.
 * Any other takes a place on every disk that it has yet to read, which leaves disks idle at times but lets none collapse.
 */
final class BundleAdmission {
    private final BlockCache cache;
    private final Gates gates;
    private final boolean loads;
    private final long smallBytes;
    private final Consumer<Bundle> admitted;

    // In order of arrival.
    private final List<Bundle> waitingForMemory = new ArrayList<>();
    private final List<Bundle> waitingForDisks = new ArrayList<>();

    private final List<Bundle> inMemory = new ArrayList<>();
    private final List<Bundle> onDisks = new ArrayList<>();
    private boolean changed;

    BundleAdmission(SchedulerSettings settings, BlockCache cache, Gates gates, Consumer<Bundle> admitted) {
        this.cache = cache;
        this.gates = gates;
        this.loads = settings.readAhead();
        this.smallBytes = 6 * settings.largeFetch().bytes();
        this.admitted = admitted;
    }

    void offer(Bundle bundle) {
        boolean spans = bundle.spansDisks();
        // With less than two in memory, one would have to be sent before the next could be read.
        boolean fits = loads && 2 * bundle.sizeBytes <= cache.capacityBytes();
        if (fits && (spans || bundle.reads.stream().anyMatch(read -> read.sizeBytes < smallBytes))) {
            waitingForMemory.add(bundle);
        } else if (spans) {
            waitingForDisks.add(bundle);
        } else {
            // Each block leaves its place at the gate to the next.
            bundle.stage = Bundle.Stage.ADMITTED;
        }
        changed = true;
    }

    /** One of the bundle's fetches has started or ended. */
    void changed() {
        changed = true;
    }

    void admit(long nowNanos) {
        if (!changed) {
            return;
        }
        changed = false;
        waitingForMemory.removeIf(bundle -> !bundle.first().isHeld());
        waitingForDisks.removeIf(bundle -> !bundle.first().isHeld());
        inMemory.removeIf(Bundle::hasEnded);
        onDisks.removeIf(Bundle::hasEnded);
        while (!waitingForMemory.isEmpty()) {
            Bundle next = mostUrgent(nowNanos);
            long promisedBytes =
                    inMemory.stream().mapToLong(bundle -> bundle.sizeBytes).sum();
            if (!inMemory.isEmpty() && promisedBytes + next.sizeBytes > cache.capacityBytes()) {
                break;
            }
            waitingForMemory.remove(next);
            begin(next, Bundle.Stage.LOADING, inMemory);
        }
        while (!waitingForDisks.isEmpty() && hasPlaces(waitingForDisks.get(0))) {
            begin(waitingForDisks.remove(0), Bundle.Stage.ADMITTED, onDisks);
        }
    }

    private Bundle mostUrgent(long nowNanos) {
        Bundle oldest = waitingForMemory.get(0);
        return nowNanos - oldest.first().arrivedNanos > Deadlines.OVERDUE_NANOS / 2
                ? oldest
                : Collections.min(waitingForMemory, Comparator.comparingLong(bundle -> bundle.first().rank));
    }

    private boolean hasPlaces(Bundle next) {
        return next.reads.stream()
                .mapToInt(read -> read.output.disk)
                .distinct()
                .allMatch(disk ->
                        onDisks.stream().filter(bundle -> bundle.needs(disk)).count()
                                < gates.of(disk).profile.limit());
    }

    private void begin(Bundle bundle, Bundle.Stage stage, List<Bundle> running) {
        bundle.stage = stage;
        running.add(bundle);
        admitted.accept(bundle);
    }
}
