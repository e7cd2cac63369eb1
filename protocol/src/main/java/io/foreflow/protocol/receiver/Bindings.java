package io.foreflow.protocol.receiver;

import io.foreflow.protocol.Protocol;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The destinations that an agent has given its blocks, and that are not durable yet. One that a logged reducer <i>implies</i>
 * needs no message: it is durable once the block and the reducer are both committed. Any other is <i>stated</i> in a report.
 */
final class Bindings {
    private static final int REPORT_MAX = 8192;

    /** @param serial counts them in the order in which they were made */
    private record Binding(long serial, int host, long loggedAt) {}

    /** By their blocks' sequence numbers, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Binding> pending = new Long2ObjectLinkedOpenHashMap<>();

    private final LongLinkedOpenHashSet implied = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet unsent = new LongLinkedOpenHashSet();
    private long nextSerial;

    /** @param loggedAt the position of the reducer that implies it, in the present leader's log, or else 0 */
    void add(long sequence, int host, long loggedAt) {
        if (pending.putIfAbsent(sequence, new Binding(nextSerial++, host, loggedAt)) == null) {
            (loggedAt == 0 ? unsent : implied).add(sequence);
        }
    }

    void end(Endings endings) {
        for (int i = 0; i < endings.getSequenceCount() && !pending.isEmpty(); i++) {
            pending.remove(endings.getSequence(i));
            implied.remove(endings.getSequence(i));
            unsent.remove(endings.getSequence(i));
        }
    }

    long nextSerial() {
        return nextSerial;
    }

    /** {@link #nextSerial} if none waits. */
    long oldestSerial() {
        return pending.isEmpty()
                ? nextSerial
                : pending.get(pending.firstLongKey()).serial();
    }

    boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    /** The next to be stated. The ledger would skip one that came before its block, so it stops at {@code offeredEnd}. */
    Destinations offer(long offeredEnd) {
        Destinations.Builder stated = Destinations.newBuilder();
        while (hasUnsent() && unsent.firstLong() < offeredEnd && stated.getSequenceCount() < REPORT_MAX) {
            long sequence = unsent.removeFirstLong();
            stated.addSequence(sequence).addHost(pending.get(sequence).host());
        }
        return stated.build();
    }

    /** Takes out those that are implied by what is committed: blocks below {@code acknowledgedEnd}, and the log up to a position. */
    Destinations takeImplied(long acknowledgedEnd, long committed) {
        if (implied.isEmpty()) {
            return Destinations.getDefaultInstance();
        }
        Destinations.Builder durable = Destinations.newBuilder();
        while (!implied.isEmpty() && implied.firstLong() < acknowledgedEnd) {
            Binding binding = pending.get(implied.firstLong());
            if (binding.loggedAt() > committed) {
                break;
            } else if (committed - binding.loggedAt() < Protocol.REDUCER_KEPT_ENTRIES) {
                durable.addSequence(implied.removeFirstLong()).addHost(binding.host());
            } else {
                // The ledger may have dropped the reducer before the block came.
                unsent.add(implied.removeFirstLong());
            }
        }
        return durable.build();
    }

    /** For one that was offered or implied, and is now durable. Returns false if its transfer has ended meanwhile. */
    boolean settle(long sequence) {
        return pending.remove(sequence) != null;
    }

    /** The session is over, and its leader may never commit what it has told of. {@link #rewind} must follow. */
    void stateAll() {
        implied.clear();
    }

    /** No report is in flight any more. */
    void rewind() {
        if (pending.size() > implied.size() + unsent.size()) {
            unsent.clear();
            pending.keySet()
                    .longStream()
                    .filter(sequence -> !implied.contains(sequence))
                    .forEach(unsent::add);
        }
    }
}
