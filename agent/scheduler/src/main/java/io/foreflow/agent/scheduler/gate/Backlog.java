package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.fetch.Read;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What one disk has yet to read for some held fetches. It is summed by the second in which they arrived, so that judging
 * it takes as long for a million fetches as for a hundred.
 */
public final class Backlog {
    private static final long SECOND_NANOS = 1_000_000_000;

    /** How long the disk needs. */
    interface Cost {
        double nanosFor(long bytes, long seeks);
    }

    private static final class Work {
        long bytes;
        long seeks;
        int count;

        void add(Read read, int sign) {
            count += sign;
            bytes += sign * read.sizeBytes;
            seeks += sign * read.turn.seeks;
        }
    }

    public final NavigableSet<Read> reads = new TreeSet<>(Read.BY_ARRIVAL);
    private final Cost cost;
    private final Long2ObjectSortedMap<Work> bySecond = new Long2ObjectAVLTreeMap<>();
    private final Work all = new Work();

    Backlog(Cost cost) {
        this.cost = cost;
    }

    public void add(Read read) {
        Work work = bySecond.computeIfAbsent(secondOf(read), second -> new Work());
        reads.add(read);
        work.add(read, 1);
        all.add(read, 1);
    }

    public void remove(Read read) {
        all.add(read, -1);
        Work work = bySecond.get(secondOf(read));
        work.add(read, -1);
        reads.remove(read);
        if (work.count == 0) {
            bySecond.remove(secondOf(read));
        }
    }

    /** The first few to have arrived. */
    public Stream<Read> oldest() {
        return reads.stream().limit(DiskQueue.CHOICES_MAX);
    }

    /** The time that all of it needs. */
    public double nanos() {
        return nanos(cost);
    }

    /** Its size, with each seek counted as so many bytes. */
    long bytes(long seekBytes) {
        return all.bytes + all.seeks * seekBytes;
    }

    double nanos(Cost other) {
        return other.nanosFor(all.bytes, all.seeks);
    }

    /**
     * Whether, served in order of arrival, any fetch from this one up to that moment would wait for longer than the limit.
     * Older ones are left out: they wait for their readers, and not for the disk.
     */
    public boolean keepsWaiting(Read oldest, long untilNanos, double limitNanos, long nowNanos) {
        if ((double) (nowNanos - oldest.arrivedNanos) + nanos() <= limitNanos) {
            return false;
        }
        long bytes = -oldest.sizeBytes;
        long seeks = 0;
        for (Long2ObjectMap.Entry<Work> second : bySecond.subMap(
                        secondOf(oldest), Math.floorDiv(untilNanos, SECOND_NANOS) + 1)
                .long2ObjectEntrySet()) {
            bytes += second.getValue().bytes;
            seeks += second.getValue().seeks;
            long ageNanos = nowNanos - Math.max(oldest.arrivedNanos, second.getLongKey() * SECOND_NANOS);
            if ((double) ageNanos + cost.nanosFor(bytes, seeks) > limitNanos) {
                return true;
            }
        }
        return false;
    }

    private static long secondOf(Read read) {
        return Math.floorDiv(read.arrivedNanos, SECOND_NANOS);
    }
}
