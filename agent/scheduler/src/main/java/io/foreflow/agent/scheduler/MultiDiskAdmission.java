package io.foreflow.agent.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjLongConsumer;

/**
 * Gates the requests that span disks and cannot go through the cache as {@link Bundles} do. Each takes a place on every
 * disk that it has yet to read, in order of arrival. That leaves disks idle at times, but lets none collapse.
 */
final class MultiDiskAdmission {
    private record Walk(List<Read> unread, long readyNanos) {
        boolean needs(int disk) {
            return unread.stream().anyMatch(read -> read.output.disk == disk);
        }
    }

    private final IntUnaryOperator limitOfDisk;
    private final ObjLongConsumer<Read> admission;
    private final ArrayDeque<Walk> waiting = new ArrayDeque<>();
    private final List<Walk> running = new ArrayList<>();
    private boolean changed;

    /** @param admission passes a request's first read to its gate, with the time since when it has been ready */
    MultiDiskAdmission(IntUnaryOperator limitOfDisk, ObjLongConsumer<Read> admission) {
        this.limitOfDisk = limitOfDisk;
        this.admission = admission;
    }

    void offer(List<Read> request, long nowNanos) {
        request.forEach(read -> read.walks = true);
        request.get(0).stage = Read.Stage.STAGING;
        waiting.add(new Walk(new ArrayList<>(request), nowNanos));
        changed = true;
    }

    void fetchEnded(Read read) {
        if (read.walks) {
            waiting.removeIf(walk -> walk.unread().contains(read));
            running.removeIf(walk -> walk.unread().remove(read) && walk.unread().isEmpty());
            changed = true;
        }
    }

    void admit() {
        while (changed && !waiting.isEmpty() && fits(waiting.getFirst())) {
            Walk walk = waiting.removeFirst();
            running.add(walk);
            admission.accept(walk.unread().get(0), walk.readyNanos());
        }
        changed = false;
    }

    /** Lets requests go ungated before their reducers would time out. */
    void releaseOverdue(Consumer<Read> release, long nowNanos) {
        while (!waiting.isEmpty() && nowNanos - waiting.getFirst().readyNanos() >= DiskGate.HOLD_MAX_NANOS) {
            running.add(waiting.getFirst());
            release.accept(waiting.removeFirst().unread().get(0));
        }
    }

    private boolean fits(Walk next) {
        return next.unread().stream()
                .mapToInt(read -> read.output.disk)
                .distinct()
                .allMatch(disk ->
                        running.stream().filter(walk -> walk.needs(disk)).count() < limitOfDisk.applyAsInt(disk));
    }
}
