package io.foreflow.agent.scheduler;

import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one disk's places away from readers that have stopped, as when an executor freezes or its host loses power.
 *
 * <p>The network can starve a stream too, and a starved stream still counts against the disk's limit. So while a disk
 * has waiters and nothing on it moves, its streams are first lifted to the top class. Only one that stays still even
 * then has stalled. It gets its place back when it moves again.
 */
final class Stalls {
    private static final long STILL_NANOS = 900_000_000;

    private final long moveBytes;
    private final Set<Read> stalled = new ReferenceLinkedOpenHashSet<>();
    /** Whether, at the last look, fetches waited and every stream had been still for a while. */
    private boolean locked;

    private long lockedNanos;

    /** A stream that sends less than {@code moveBytes} in a second or two is still. */
    Stalls(long moveBytes) {
        this.moveBytes = moveBytes;
    }

    static void moved(Read read, long nowNanos) {
        read.movedNanos = nowNanos;
        read.movedBytes = read.sentBytes;
    }

    /** Returns whether a stalled stream is moving again. */
    boolean progressed(Read read, long nowNanos) {
        if (read.sentBytes - read.movedBytes < moveBytes) {
            return false;
        }
        boolean briskly = nowNanos - read.movedNanos < STILL_NANOS;
        moved(read, nowNanos);
        return briskly && !stalled.isEmpty() && stalled.remove(read);
    }

    void ended(Read read) {
        stalled.remove(read);
    }

    /** Call it about once a second. */
    void takeFrom(List<DiskStream> running, boolean hasWaiters, long nowNanos) {
        if (locked && nowNanos - lockedNanos >= STILL_NANOS) {
            running.removeIf(stream -> stream instanceof Read read && isSuspect(read, nowNanos) && stalled.add(read));
        }
        boolean wasLocked = locked;
        locked = hasWaiters
                && running.stream().allMatch(stream -> stream.heldBack)
                && running.stream().anyMatch(stream -> isStill((Read) stream, nowNanos));
        lockedNanos = wasLocked && locked ? lockedNanos : nowNanos;
    }

    boolean isSuspect(Read read, long nowNanos) {
        return locked && read.heldBack && isStill(read, lockedNanos) && isStill(read, nowNanos);
    }

    /**
     * The oldest waiter of a shuffle that has no stalled reader, if others have one. It goes first, since many more of
     * theirs may have stopped too, and each would take seconds to show it.
     */
    @Nullable
    Read firstBystander(List<Read> waiting) {
        if (stalled.isEmpty()) {
            return null;
        }
        Set<LocalShuffle> stricken = new ReferenceOpenHashSet<>();
        stalled.forEach(read -> stricken.add(read.output.shuffle));
        return waiting.stream()
                .filter(read -> !stricken.contains(read.output.shuffle))
                .findFirst()
                .orElse(null);
    }

    void forEach(Consumer<Read> action) {
        stalled.forEach(action);
    }

    private static boolean isStill(Read read, long nowNanos) {
        return nowNanos - read.movedNanos >= STILL_NANOS;
    }
}
