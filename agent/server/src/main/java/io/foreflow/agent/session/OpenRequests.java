package io.foreflow.agent.session;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The book of one connection's open requests: those that are held, and those that the server has. It keeps each stream's
 * order whatever is released first, because a wrong order would give a task another's block.
 */
final class OpenRequests {
    /** In order of arrival. */
    private final ReferenceLinkedOpenHashSet<OpenRequest> held = new ReferenceLinkedOpenHashSet<>(2);

    private final Long2ObjectMap<ArrayDeque<OpenRequest>> heldByStream = new Long2ObjectOpenHashMap<>(2);
    private final ArrayDeque<OpenRequest> due = new ArrayDeque<>(2);
    private final ReferenceLinkedOpenHashSet<OpenRequest> sent = new ReferenceLinkedOpenHashSet<>(2);

    void hold(OpenRequest open) {
        held.add(open);
        heldByStream.computeIfAbsent(open.stream, stream -> new ArrayDeque<>(2)).add(open);
    }

    @Nullable
    OpenRequest oldestHeld() {
        return held.isEmpty() ? null : held.first();
    }

    void release(OpenRequest open) {
        open.released = true;
        ArrayDeque<OpenRequest> stream = heldByStream.get(open.stream);
        while (stream != null && !stream.isEmpty() && stream.getFirst().released) {
            held.remove(stream.getFirst());
            due.add(stream.removeFirst());
        }
        if (stream != null && stream.isEmpty()) {
            heldByStream.remove(open.stream);
        }
    }

    /** Also those before it in its stream. */
    void releaseUpTo(OpenRequest last) {
        while (held.contains(last)) {
            release(heldByStream.get(last.stream).getFirst());
        }
    }

    void releaseAll() {
        while (!held.isEmpty()) {
            release(held.first());
        }
    }

    /** The next request to go to the server. It is forgotten unless it is then said to be {@link #sent}. */
    @Nullable
    OpenRequest takeDue() {
        return due.poll();
    }

    void sent(OpenRequest open) {
        sent.add(open);
    }

    boolean isSent(OpenRequest open) {
        return sent.contains(open);
    }

    @Nullable
    OpenRequest firstSent() {
        return sent.isEmpty() ? null : sent.first();
    }

    Stream<ServedFetch> sentFetches() {
        return sent.stream().flatMap(open -> open.fetches.stream());
    }

    /** Returns whether the server had it. */
    boolean answered(OpenRequest open) {
        return sent.remove(open);
    }

    int countHeld() {
        return held.size();
    }

    int count() {
        return held.size() + due.size() + sent.size();
    }

    Stream<ServedFetch> fetches() {
        return Stream.of(sent, due, held).flatMap(some -> some.stream()).flatMap(open -> open.fetches.stream());
    }
}
