package io.foreflow.scheduler;

import io.foreflow.core.history.History;
import io.foreflow.core.model.Block;
import io.foreflow.scheduler.SchedulerSettings.Announce;
import io.foreflow.wire.Accuracy;
import io.foreflow.wire.Cause;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;

/**
 * Joins map outputs, which give sizes, with reducers, which give destinations, into announced transfers. Reducers are
 * hints and requests are the truth: a request cancels whatever was predicted otherwise for its partitions.
 */
final class Predictor {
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

    /** A reducer on {@code destination} reads these partitions, by the planner's word or by its own request. */
    void reducerKnown(LocalShuffle shuffle, int firstPartition, int endPartition, int destination, long nowNanos) {
        long where = (long) endPartition << 32 | destination;
        if (announce != Announce.PREDICTIONS
                || firstPartition < 0
                || (double) shuffle.partitionMaxBytes * (endPartition - firstPartition) < largeBytes
                || shuffle.reducers.put(firstPartition, where) == where) {
            return;
        }
        for (LocalOutput output : shuffle.outputs) {
            predict(output, firstPartition, endPartition, destination, nowNanos);
        }
    }

    void reducerGone(LocalShuffle shuffle, int firstPartition) {
        shuffle.reducers.remove(firstPartition);
        for (LocalOutput output : shuffle.outputs) {
            cancel(output, firstPartition, firstPartition + 1, Cause.REDUCER_GONE);
        }
    }

    /** Gives a large read its transfer, announcing one if it was not predicted. */
    void requested(Read read, long nowNanos) {
        Block block = read.block();
        int destination = read.fetch.destination();
        if (read.large) {
            arrivedBytes += read.sizeBytes;
        }
        if (announce == Announce.NOTHING || destination == Fetch.UNKNOWN_HOST) {
            return;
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
        reducerKnown(read.output.shuffle, block.firstPartition(), block.endPartition(), destination, nowNanos);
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

    private void predict(LocalOutput output, int first, int end, int destination, long nowNanos) {
        if (end > output.file.partitions() || output.wasFetched(first) || (destination == host && !servesOwnHost)) {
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
