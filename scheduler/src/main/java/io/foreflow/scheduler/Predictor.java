package io.foreflow.scheduler;

import io.foreflow.core.history.History;
import io.foreflow.core.model.Block;
import io.foreflow.core.model.MapOutput;
import io.foreflow.scheduler.SchedulerSettings.Announce;
import io.foreflow.wire.Accuracy;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Reducer;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Joins map outputs, which give sizes, with reducers, which give destinations, into announced transfers. Reducers are
 * hints and requests are the truth: a request cancels whatever was predicted otherwise for its partitions.
 */
final class Predictor {
    /** Spark splits a partition of five times the median. One host sees only a sample of the sizes. */
    private static final int HOT_TIMES_MEDIAN = 4;

    private static final int CONTRADICTIONS_MAX = 2;

    private final Announcements announcements;
    private final History history;
    private final Announce announce;
    private final long largeBytes;
    private final int host;
    /** Spark reads its own host's blocks straight from the disk, so they are predicted only once one is fetched. */
    private boolean servesOwnHost;

    private long newestArrival = Read.UNANNOUNCED;
    private long arrivedBytes;
    private long predictedBytes;
    private long announcedBytes;
    private long fetchedBytes;
    private long cancelledBytes;
    private final long[] fetchesByLead = new long[LeadTimes.BUCKETS];
    private double leadNanos;

    Predictor(SchedulerSettings settings, int host, Announcements announcements, History history) {
        this.history = history;
        this.announcements = announcements;
        this.announce = settings.announce();
        this.largeBytes = settings.largeFetch().bytes();
        this.host = host;
    }

    void outputWritten(LocalOutput output, long nowNanos) {
        if (announce != Announce.PREDICTIONS) {
            return;
        }
        servesOwnHost |= output.file.isFetchedByOwnHost();
        LocalShuffle shuffle = output.shuffle;
        shuffle.partitionMaxBytes = Math.max(shuffle.partitionMaxBytes, partitionMaxBytes(output));
        for (Int2LongMap.Entry reducer : shuffle.reducers.int2LongEntrySet()) {
            long where = reducer.getLongValue();
            predict(output, reducer.getIntKey(), (int) (where >>> 32), (int) where, nowNanos);
        }
    }

    void outputRemoved(LocalOutput output) {
        for (int first : output.awaitedPartitions()) {
            cancel(output, first, first + 1, Cause.OUTPUT_REMOVED);
        }
    }

    /** A reducer reads these partitions, by the planner's word. */
    void reducerKnown(LocalShuffle shuffle, Reducer reducer, long nowNanos) {
        int first = reducer.getFirstPartition();
        if (!isWorthPredicting(shuffle, first, reducer.getEndPartition())) {
            return;
        }
        SplitPartition split = splitOf(shuffle, first, reducer.getEndPartition(), reducer.getHost(), nowNanos);
        if (split == null) {
            predictWhole(shuffle, first, reducer.getEndPartition(), reducer.getHost(), nowNanos);
        } else if (split.askedFor(
                reducer.hasAskedMap() ? reducer.getAskedMap() : MapOutput.NO_PLACE, reducer.getHost(), nowNanos)) {
            predictByMap(shuffle, first, split, nowNanos);
        }
    }

    void reducerGone(LocalShuffle shuffle, int firstPartition) {
        shuffle.reducers.remove(firstPartition);
        shuffle.split.remove(firstPartition);
        for (LocalOutput output : shuffle.outputs) {
            cancel(output, firstPartition, firstPartition + 1, Cause.REDUCER_GONE);
        }
    }

    /**
     * Gives a large read its transfer, announcing one if it was not predicted. Returns whether the other hosts should hear
     * of the request, because it shows how a partition is split.
     */
    boolean requested(Read read, long nowNanos) {
        Block block = read.block();
        int destination = read.fetch.destination();
        if (read.large) {
            arrivedBytes += read.sizeBytes;
        }
        if (announce == Announce.NOTHING || destination == Fetch.UNKNOWN_HOST) {
            return false;
        }
        if (read.large) {
            read.requestedNanos = nowNanos;
            read.sequence = claim(read, nowNanos);
            newestArrival = Math.max(newestArrival, read.sequence);
            fetchedBytes += read.sizeBytes;
            read.output.markFetched(block.firstPartition(), block.endPartition());
        }
        servesOwnHost |= destination == host;
        cancel(read.output, block.firstPartition(), block.endPartition(), Cause.MISPREDICTED);
        return learnFrom(read.output, block.firstPartition(), block.endPartition(), destination, nowNanos);
    }

    void ended(Read read, boolean complete, long nowNanos) {
        if (read.sequence == Read.UNANNOUNCED) {
            return;
        }
        announcements.end(read.sequence, complete ? Cause.COMPLETED : Cause.REDUCER_GONE);
        if (history.isKept()) {
            history.record(
                    "served",
                    "shuffle",
                    read.output.shuffle.id.name(),
                    "first_partition",
                    read.block().firstPartition(),
                    "end_partition",
                    read.block().endPartition(),
                    "destination",
                    read.fetch.destination(),
                    "size_bytes",
                    read.sizeBytes,
                    "sent_bytes",
                    read.sentBytes,
                    "complete",
                    complete,
                    "predicted",
                    read.predicted,
                    "lasted_us",
                    (nowNanos - read.requestedNanos) / 1000);
        }
    }

    /** Its reducer has given the fetch up, and is expected back for it. */
    void abandoned(Read read, long nowNanos) {
        Block block = read.block();
        if (announce == Announce.PREDICTIONS && read.sequence != Read.UNANNOUNCED) {
            read.output.markUnfetched(block.firstPartition(), block.endPartition());
            predict(read.output, block.firstPartition(), block.endPartition(), read.fetch.destination(), nowNanos);
        }
    }

    boolean servesOwnHost() {
        return servesOwnHost;
    }

    /** No transfer after this one has had its request yet. */
    long newestArrival() {
        return newestArrival;
    }

    Accuracy accuracy() {
        return Accuracy.newBuilder()
                .setArrivedBytes(arrivedBytes)
                .setPredictedBytes(predictedBytes)
                .setCancelledBytes(cancelledBytes)
                .build();
    }

    SchedulerCounts counts(long moves, long holdMaxNanos) {
        return new SchedulerCounts(
                arrivedBytes,
                predictedBytes,
                announcedBytes,
                announcedBytes - fetchedBytes,
                new LeadTimes(Arrays.stream(fetchesByLead).boxed().toList(), leadNanos),
                moves,
                holdMaxNanos);
    }

    private boolean learnFrom(LocalOutput output, int first, int end, int destination, long nowNanos) {
        LocalShuffle shuffle = output.shuffle;
        if (!isWorthPredicting(shuffle, first, end)) {
            return false;
        }
        SplitPartition split = splitOf(shuffle, first, end, destination, nowNanos);
        if (split == null) {
            // Two attempts at one task would otherwise take its blocks from each other at every request.
            if (!hasOtherReader(shuffle, first, destination)
                    || shuffle.contradictions.addTo(first, 1) < CONTRADICTIONS_MAX) {
                predictWhole(shuffle, first, end, destination, nowNanos);
            }
            return false;
        }
        boolean news = split.askedFor(output.file.place(), destination, nowNanos);
        if (news) {
            predictByMap(shuffle, first, split, nowNanos);
        }
        return news && output.file.place() != MapOutput.NO_PLACE;
    }

    private boolean isWorthPredicting(LocalShuffle shuffle, int first, int end) {
        return announce == Announce.PREDICTIONS
                && first >= 0
                && (double) shuffle.partitionMaxBytes * (end - first) >= largeBytes;
    }

    private static boolean hasOtherReader(LocalShuffle shuffle, int first, int destination) {
        return shuffle.reducers.containsKey(first) && (int) shuffle.reducers.get(first) != destination;
    }

    /** A partition counts as split from its first reader if it is hot, and otherwise from its second. */
    private static @Nullable SplitPartition splitOf(
            LocalShuffle shuffle, int first, int end, int destination, long nowNanos) {
        if (end != first + 1 || !shuffle.mayHaveSplitPartitions()) {
            return null;
        }
        SplitPartition split = shuffle.split.get(first);
        if (split == null
                && (shuffle.reducers.containsKey(first)
                        ? hasOtherReader(shuffle, first, destination)
                        : shuffle.timesMedian(first) > HOT_TIMES_MEDIAN)) {
            split = new SplitPartition(
                    shuffle.maps,
                    shuffle.timesMedian(first),
                    (int) shuffle.reducers.getOrDefault(first, destination),
                    nowNanos);
            shuffle.reducers.remove(first);
            shuffle.split.put(first, split);
        }
        return split;
    }

    private void predictWhole(LocalShuffle shuffle, int first, int end, int destination, long nowNanos) {
        long where = (long) end << 32 | destination;
        if (shuffle.reducers.put(first, where) != where) {
            for (LocalOutput output : shuffle.outputs) {
                predict(output, first, end, destination, nowNanos);
            }
        }
    }

    private void predictByMap(LocalShuffle shuffle, int partition, SplitPartition split, long nowNanos) {
        for (LocalOutput output : shuffle.outputs) {
            int reader = split.readerOf(output.file.place());
            if (reader == Fetch.UNKNOWN_HOST) {
                cancel(output, partition, partition + 1, Cause.MISPREDICTED);
            } else {
                predict(output, partition, partition + 1, reader, nowNanos);
            }
        }
    }

    private long claim(Read read, long nowNanos) {
        int first = read.block().firstPartition();
        int end = read.block().endPartition();
        long sequence = read.output.awaitedAt(first);
        if (sequence == Read.UNANNOUNCED || !announcements.matches(sequence, end - first, read.fetch.destination())) {
            announcedBytes += read.sizeBytes;
            return announcements.announce(read.output, first, end, read.fetch.destination(), nowNanos);
        }
        read.output.stopAwaiting(first);
        if (announcements.isSent(sequence)) {
            read.predicted = true;
            predictedBytes += read.sizeBytes;
            long lead = nowNanos - announcements.announcedNanos(sequence);
            fetchesByLead[LeadTimes.bucketOf(lead)]++;
            leadNanos += (double) lead;
        }
        return sequence;
    }

    private void predict(LocalOutput output, int firstPartition, int endPartition, int destination, long nowNanos) {
        if (endPartition > output.file.partitions() || (destination == host && !servesOwnHost)) {
            return;
        }
        // A request for several partitions leaves out the empty ones at either end.
        int first = firstPartition;
        int end = endPartition;
        while (end - first > 1 && output.file.sizeBytes(first, first + 1) == 0) {
            first++;
        }
        while (end - first > 1 && output.file.sizeBytes(end - 1, end) == 0) {
            end--;
        }
        if (output.wasFetched(first)) {
            return;
        }
        long sizeBytes = output.file.sizeBytes(first, end);
        long earlier = output.awaitedAt(first);
        if (sizeBytes < largeBytes
                || (earlier != Read.UNANNOUNCED && announcements.matches(earlier, end - first, destination))) {
            return;
        }
        cancel(output, first, end, Cause.MISPREDICTED);
        output.await(first, announcements.announce(output, first, end, destination, nowNanos));
        announcedBytes += sizeBytes;
    }

    private void cancel(LocalOutput output, int first, int end, Cause cause) {
        for (int partition = first; partition < end; partition++) {
            long sequence = output.stopAwaiting(partition);
            if (sequence != Read.UNANNOUNCED) {
                cancelledBytes += output.file.sizeBytes(partition, partition + announcements.partitions(sequence));
                announcements.end(sequence, cause);
            }
        }
    }

    private long partitionMaxBytes(LocalOutput output) {
        return output.remainingBytes >= largeBytes ? output.file.partitionMaxBytes() : 0;
    }
}
