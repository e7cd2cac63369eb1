package io.foreflow.protocol.receiver;

import java.util.ArrayDeque;
import java.util.Deque;

/** Since when an agent's oldest live announcement has waited for its acknowledgement. A refusal does not end the wait. */
final class Waiting {
    private record Batch(long endSequence, long sinceNanos) {}

    private final Deque<Batch> batches = new ArrayDeque<>();
    private final long patienceNanos;

    Waiting(long patienceNanos) {
        this.patienceNanos = patienceNanos;
    }

    /** The transfers below {@code endSequence} wait from now, unless they already do. */
    void announced(long endSequence, long nowNanos) {
        // Of those that are overdue the newest stands for all, which bounds the queue.
        Batch overdue = null;
        while (!batches.isEmpty() && nowNanos - batches.getFirst().sinceNanos() >= patienceNanos) {
            overdue = batches.removeFirst();
        }
        if (overdue != null) {
            batches.addFirst(overdue);
        }
        batches.addLast(new Batch(endSequence, nowNanos));
    }

    /** 0 if nothing waits. All below {@code oldestUnacknowledged} have been acknowledged, or have ended. */
    long longestNanos(long oldestUnacknowledged, long nowNanos) {
        while (!batches.isEmpty() && batches.getFirst().endSequence() <= oldestUnacknowledged) {
            batches.removeFirst();
        }
        return batches.isEmpty() ? 0 : nowNanos - batches.getFirst().sinceNanos();
    }

    void clear() {
        batches.clear();
    }
}
