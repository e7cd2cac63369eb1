package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.fetch.Deadlines;
import io.foreflow.agent.scheduler.fetch.Read;
import it.unimi.dsi.fastutil.objects.Reference2LongLinkedOpenHashMap;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The fetches that one gate serves out of turn, mostly for {@code QuietConnections}. They get a share of the disk's time,
 * and divide it as the disk would with no gate: each gets as many bytes, so short blocks end first.
 * journal/quiet-connections.md has what other shares cost.
 */
public final class KeepAlives {
    /** Their share while other fetches are overdue. It is about what a disk gives that has too many streams. */
    private static final double SHARE_BESIDE_OVERDUE = 0.25;

    private static final double SHARE_WITH_NO_SLACK = 0.03;

    /** This much is saved up while none waits, so that a few short blocks go at once. */
    private static final long SAVINGS_NANOS = 100_000_000;

    private static final long UNPAID_MAX_NANOS = 1_000_000_000;

    private final Backlog.Cost cost;
    private final long seekBytes;

    /** The {@link #bytesForEach} at which each would end, in the order in which they were added. */
    private final Reference2LongLinkedOpenHashMap<Read> ends = new Reference2LongLinkedOpenHashMap<>(0);

    private final NavigableSet<Read> byEnd =
            new TreeSet<>(Comparator.<Read>comparingLong(ends::getLong).thenComparing(Read.BY_ARRIVAL));

    /** What a fetch that had always been here would have had, if the disk were divided evenly. */
    private long bytesForEach;

    /** What their share has earned of the disk's time. Each is paid for first, so a long block delays no short one. */
    private double savedNanos = SAVINGS_NANOS;

    private long lookedNanos;

    /** When one last went unpaid. */
    private long unpaidNanos;

    /** The disk can only just end every hold within a minute. */
    public boolean hasNoSlack;

    KeepAlives(Backlog.Cost cost, long seekBytes) {
        this.cost = cost;
        this.seekBytes = seekBytes;
    }

    public void add(Read read) {
        add(read, read.sizeBytes + seekBytes);
    }

    void addFirst(Read read) {
        add(read, 0);
    }

    private void add(Read read, long bytes) {
        if (!ends.containsKey(read)) {
            ends.put(read, bytesForEach + bytes);
            byEnd.add(read);
        }
    }

    /** It has left the gate, whether out of turn or not. */
    void served(Read read) {
        if (remove(read)) {
            savedNanos = Math.max(Math.min(0, savedNanos), savedNanos - (read.turn.keepsAlive ? nanosFor(read) : 0));
            bytesForEach += (read.sizeBytes + seekBytes) / (ends.size() + 1);
        }
    }

    /** So much else is read in the turn of one. */
    public void readWith(long bytes) {
        savedNanos -= cost.nanosFor(bytes, 0);
    }

    public boolean remove(Read read) {
        if (!ends.containsKey(read)) {
            return false;
        }
        byEnd.remove(read);
        ends.removeLong(read);
        return true;
    }

    /** The one whose turn it is, if it is the turn of any. */
    @Nullable
    Read next(boolean othersAreOverdue, long nowNanos) {
        double earnedNanos = share(othersAreOverdue, nowNanos) * (double) (nowNanos - lookedNanos);
        lookedNanos = nowNanos;
        // The overdue go first come, first served, which is as soon as long blocks can all be had.
        while (othersAreOverdue && !ends.isEmpty() && byEnd.first().large && nanosFor(byEnd.first()) > SAVINGS_NANOS) {
            remove(byEnd.first());
        }
        double neededNanos = ends.isEmpty() ? 0 : nanosFor(byEnd.first());
        savedNanos = Math.max(savedNanos, Math.min(savedNanos + earnedNanos, SAVINGS_NANOS + neededNanos));
        if (!othersAreOverdue && !ends.isEmpty() && savedNanos < neededNanos && mayGoUnpaid(byEnd.first(), nowNanos)) {
            savedNanos = neededNanos;
            unpaidNanos = nowNanos;
        }
        return ends.isEmpty() || savedNanos < neededNanos ? null : byEnd.first();
    }

    /** A long block would take half a minute to pay for. One that is here alone is let off now and then. */
    public boolean mayGoUnpaid(Read read, long nowNanos) {
        return nowNanos - unpaidNanos >= Deadlines.QUIET_NANOS
                && nanosFor(read) < UNPAID_MAX_NANOS
                && ends.size() == (ends.containsKey(read) ? 1 : 0);
    }

    private double nanosFor(Read read) {
        return cost.nanosFor(read.sizeBytes, 1);
    }

    /** It is 3% after 10 s of silence and a quarter after 30 s. Each turn costs a seek, and puts off a more urgent job. */
    private double share(boolean othersAreOverdue, long nowNanos) {
        if (othersAreOverdue || ends.isEmpty()) {
            return hasNoSlack ? SHARE_WITH_NO_SLACK : SHARE_BESIDE_OVERDUE;
        }
        double silence = (double) ends.firstKey().connection.quietNanos(nowNanos) / Deadlines.HOLD_NANOS;
        return Math.min(1, silence * silence);
    }
}
