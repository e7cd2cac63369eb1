package io.foreflow.agent.scheduler;

import io.foreflow.common.model.MapOutput;
import io.foreflow.wire.Reducer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out from sightings and requests which host will read each block. */
final class Readers {
    /** Spark splits a partition of five times the median. One host sees only a sample of the sizes. */
    private static final int HOT_TIMES_MEDIAN = 4;

    private static final int CONTRADICTIONS_MAX = 2;

    /** Hears of a block again whenever its reader may have changed. */
    interface Sink {
        /** The destination is {@link Fetch#UNKNOWN_HOST} if it can no longer be told. */
        void expect(LocalOutput output, int firstPartition, int endPartition, int destination, long nowNanos);
    }

    private record Widened(LocalShuffle shuffle, int firstPartition) {}

    private final Sink sink;
    private final List<Widened> widened = new ArrayList<>();

    Readers(Sink sink) {
        this.sink = sink;
    }

    void outputWritten(LocalOutput output, long nowNanos) {
        output.shuffle.reducers.forEach(
                (first, where) -> sink.expect(output, first, endOf(where), hostOf(where), nowNanos));
    }

    void sighted(LocalShuffle shuffle, Reducer reducer, long nowNanos) {
        int first = reducer.getFirstPartition();
        int map = reducer.hasAskedMap() ? reducer.getAskedMap() : MapOutput.NO_PLACE;
        SplitPartition split = splitOf(shuffle, first, reducer.getEndPartition(), reducer.getHost(), nowNanos);
        if (split == null) {
            readWhole(shuffle, first, reducer.getEndPartition(), reducer.getHost(), nowNanos);
        } else if (split.askedFor(map, reducer.getHost(), nowNanos)) {
            expectByMap(shuffle, first, split, nowNanos);
        }
    }

    /** Returns whether the other hosts should hear of the request, because it shows how a partition is split. */
    boolean requested(LocalOutput output, int first, int end, int host, long nowNanos) {
        LocalShuffle shuffle = output.shuffle;
        SplitPartition split = splitOf(shuffle, first, end, host, nowNanos);
        if (split == null) {
            // Two attempts at one task would otherwise take its blocks from each other at every request.
            if (!hasOtherReader(shuffle, first, host) || shuffle.contradictions.addTo(first, 1) < CONTRADICTIONS_MAX) {
                readWhole(shuffle, first, end, host, nowNanos);
            }
            return false;
        }
        boolean news = split.askedFor(output.file.place(), host, nowNanos);
        if (news) {
            expectByMap(shuffle, first, split, nowNanos);
        }
        return news && output.file.place() != MapOutput.NO_PLACE;
    }

    /** Call after each batch of events. */
    void settle(long nowNanos) {
        for (int i = 0; i < widened.size(); i++) {
            Widened range = widened.get(i);
            if (range.shuffle().reducers.containsKey(range.firstPartition())) {
                expectAll(range.shuffle(), range.firstPartition(), nowNanos);
            }
        }
        widened.clear();
    }

    private void readWhole(LocalShuffle shuffle, int first, int end, int host, long nowNanos) {
        long where = where(end, host);
        if (shuffle.isAdaptive()) {
            widen(shuffle, first, end, host);
        } else if (shuffle.reducers.put(first, where) != where) {
            expectAll(shuffle, first, nowNanos);
        }
    }

    /**
     * A request may name only a piece of its task's range, so one host's overlapping ranges are joined. They are
     * expected only once the rest of the batch, which usually shows the whole range, has been heard.
     */
    private void widen(LocalShuffle shuffle, int firstPartition, int endPartition, int host) {
        if (endPartition > shuffle.partitions()) {
            return;
        }
        int first = firstPartition;
        int end = endPartition;
        for (int other = Math.max(0, first - shuffle.rangeMaxPartitions + 1); other < endPartition; other++) {
            long where = shuffle.reducers.get(other);
            if (hostOf(where) == host && endOf(where) > firstPartition) {
                if (other <= first && endOf(where) >= end) {
                    return;
                }
                first = Math.min(first, other);
                end = Math.max(end, endOf(where));
                shuffle.reducers.remove(other);
            }
        }
        shuffle.reducers.put(first, where(end, host));
        shuffle.rangeMaxPartitions = Math.max(shuffle.rangeMaxPartitions, end - first);
        widened.add(new Widened(shuffle, first));
    }

    private void expectAll(LocalShuffle shuffle, int first, long nowNanos) {
        long where = shuffle.reducers.get(first);
        for (LocalOutput output : shuffle.outputs) {
            sink.expect(output, first, endOf(where), hostOf(where), nowNanos);
        }
    }

    private void expectByMap(LocalShuffle shuffle, int partition, SplitPartition split, long nowNanos) {
        for (LocalOutput output : shuffle.outputs) {
            sink.expect(output, partition, partition + 1, split.readerOf(output.file.place()), nowNanos);
        }
    }

    /** A partition counts as split from its first reader if it is hot, and otherwise from its second. */
    private static @Nullable SplitPartition splitOf(LocalShuffle shuffle, int first, int end, int host, long nowNanos) {
        if (end != first + 1 || !shuffle.isAdaptive()) {
            return null;
        }
        SplitPartition split = shuffle.split.get(first);
        boolean known = shuffle.reducers.containsKey(first);
        if (split == null
                && (known ? hasOtherReader(shuffle, first, host) : shuffle.timesMedian(first) > HOT_TIMES_MEDIAN)) {
            int firstHost = known ? hostOf(shuffle.reducers.remove(first)) : host;
            split = new SplitPartition(shuffle.maps, shuffle.timesMedian(first), firstHost, nowNanos);
            shuffle.split.put(first, split);
        }
        return split;
    }

    private static boolean hasOtherReader(LocalShuffle shuffle, int first, int host) {
        return shuffle.reducers.containsKey(first) && hostOf(shuffle.reducers.get(first)) != host;
    }

    private static long where(int endPartition, int host) {
        return (long) endPartition << Integer.SIZE | host;
    }

    private static int endOf(long where) {
        return (int) (where >>> Integer.SIZE);
    }

    private static int hostOf(long where) {
        return (int) where;
    }
}
