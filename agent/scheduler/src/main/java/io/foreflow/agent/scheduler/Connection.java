package io.foreflow.agent.scheduler;

import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * One socket to the shuffle server, which answers its requests one at a time. The caller makes one for each socket, and
 * the scheduler keeps its state here.
 */
public class Connection {
    /** Of each stream, the fetches that have not been released, in order of arrival. */
    private final Long2ObjectMap<Deque<Read>> heldByStream = new Long2ObjectArrayMap<>();

    /** What the server has yet to send of released fetches. */
    long owedBytes;

    void add(Read read) {
        heldByStream
                .computeIfAbsent(read.fetch.stream(), stream -> new ArrayDeque<>(1))
                .add(read);
    }

    void remove(Read read) {
        Deque<Read> held = heldByStream.get(read.fetch.stream());
        if (held != null && held.remove(read) && held.isEmpty()) {
            heldByStream.remove(read.fetch.stream());
        }
    }

    /**
     * Whether the fetch is the next of its stream. While the connection's oldest is overdue, no other may go, or those
     * for idler disks would take the connection from it every time.
     */
    boolean mayGo(Read read, long nowNanos) {
        Deque<Read> own = heldByStream.get(read.fetch.stream());
        return own != null
                && own.getFirst() == read
                && (heldByStream.size() == 1 || !holdsOverdue(read.arrivedNanos, nowNanos));
    }

    /** Whether some fetch that came before this moment is overdue. */
    boolean holdsOverdue(long beforeNanos, long nowNanos) {
        if (!heldByStream.isEmpty()) {
            for (Deque<Read> held : heldByStream.values()) {
                long arrivedNanos = held.getFirst().arrivedNanos;
                if (nowNanos - arrivedNanos > Deadlines.OVERDUE_NANOS && beforeNanos - arrivedNanos > 0) {
                    return true;
                }
            }
        }
        return false;
    }

    void forEachNextInStream(Consumer<Read> action) {
        if (!heldByStream.isEmpty()) {
            heldByStream.values().forEach(held -> action.accept(held.getFirst()));
        }
    }
}
