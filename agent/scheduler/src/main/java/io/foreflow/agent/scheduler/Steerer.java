package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Steering;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Tells the caller each released fetch's path, class and cap, whenever one of them changes. */
final class Steerer {
    private final HostScheduler.Actions actions;
    private final Gates gates;
    private final ReadAhead readAhead;

    /** Large fetches that are being sent from the cache, and so are at no gate. */
    private final Set<Read> sending = new ReferenceLinkedOpenHashSet<>();

    long moves;

    Steerer(HostScheduler.Actions actions, Gates gates, ReadAhead readAhead) {
        this.actions = actions;
        this.gates = gates;
        this.readAhead = readAhead;
    }

    void sendingFromCache(Read read) {
        if (read.large) {
            sending.add(read);
            adjust(read);
        }
    }

    void ended(Read read) {
        sending.remove(read);
    }

    void tick(long nowNanos) {
        for (Read read : sending) {
            read.effectivePriority = Pacing.priorityOf(read, nowNanos);
            adjust(read);
        }
    }

    /** For the fetches whose sequence numbers lie in {@code [first, end)}. */
    void revise(Consumer<Read> revision, long first, long end) {
        Consumer<Read> inRange = read -> {
            if (read.sequence >= first && read.sequence < end) {
                revision.accept(read);
                if (read.stage == Read.Stage.RUNNING || read.stage == Read.Stage.WAITING) {
                    gates.touch(read.output.disk);
                }
            }
        };
        gates.forEachRead(inRange);
        readAhead.queued.forEach(inRange);
        sending.forEach(inRange.andThen(this::adjust));
    }

    void adjust(Read read) {
        Steering told = read.steering;
        int priority = read.basis == Steering.Basis.DEFAULT ? 0 : read.effectivePriority;
        long cap = read.yielding && !readAhead.isQueued(read.output) ? read.capBytesPerSecond : 0;
        if (told.basis() == read.basis
                && told.label() == read.label
                && told.priority() == priority
                && told.rateCapBytesPerSecond() == cap) {
            return;
        }
        moves += told.label() != read.label && read.sentBytes > 0 ? 1 : 0;
        read.steering = new Steering(read.basis, read.label, priority, cap);
        actions.steer(read.fetch, read.steering);
    }
}
