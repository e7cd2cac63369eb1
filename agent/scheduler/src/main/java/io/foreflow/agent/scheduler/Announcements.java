package io.foreflow.agent.scheduler;

import io.foreflow.common.plan.Reports;
import io.foreflow.common.plan.SequenceTable;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** This host's live transfers, and the batches that announce, start and end them. */
final class Announcements {
    static final int UNCHOSEN = -1;

    /** A slow transfer's completion changes no decision of the leader's at once, so it waits this long for company. */
    private static final long ENDINGS_WAIT_NANOS = 1_000_000_000;

    // The words of a transfer's row. The first is: live (1 bit), partitions (31), destination (32).
    private static final int SHAPE = 0;
    private static final int ANNOUNCED_NANOS = 1;

    private static final long LIVE = Long.MIN_VALUE;
    private static final int BATCH_ROWS_MAX = 16_384;

    private final Reports reports;
    private final SequenceTable rows = new SequenceTable(2);
    /** The fast transfers that have started, and the leader's choice for each. */
    private final Long2IntLinkedOpenHashMap chosenLabels = new Long2IntLinkedOpenHashMap();

    private final Map<Cause, Endings.Builder> endings = new EnumMap<>(Cause.class);
    private Transfers.@Nullable Builder batch;
    private Observation.@Nullable Builder starts;
    private long nextSequence;
    private boolean hasUrgentEnding;
    private OptionalLong endingsSinceNanos = OptionalLong.empty();

    Announcements(Reports reports) {
        this.reports = reports;
    }

    long announce(LocalOutput output, int firstPartition, int endPartition, int destination, long nowNanos) {
        if (batch == null) {
            batch = Transfers.newBuilder().setFirstSequence(nextSequence);
        }
        batch.addShuffle(indexOf(batch, output.shuffle.id.key()))
                .addPartition(firstPartition)
                .addDestination(destination)
                .addDisk(output.file.disk())
                .addSizeBytes(output.file.sizeBytes(firstPartition, endPartition));
        long sequence = nextSequence++;
        rows.add(sequence, shape(endPartition - firstPartition, destination));
        rows.set(sequence, ANNOUNCED_NANOS, nowNanos);
        if (batch.getSizeBytesCount() == BATCH_ROWS_MAX) {
            sendBatch();
        }
        return sequence;
    }

    int liveCount() {
        return rows.size();
    }

    boolean matches(long sequence, int partitions, int destination) {
        return rows.get(sequence, SHAPE) == shape(partitions, destination);
    }

    int partitions(long sequence) {
        return (int) (rows.get(sequence, SHAPE) >>> 32) & Integer.MAX_VALUE;
    }

    boolean isSent(long sequence) {
        return batch == null || sequence < batch.getFirstSequence();
    }

    long announcedNanos(long sequence) {
        return rows.get(sequence, ANNOUNCED_NANOS);
    }

    void start(long sequence) {
        chosenLabels.putIfAbsent(sequence, UNCHOSEN);
        if (starts == null) {
            starts = Observation.newBuilder();
        }
        starts.addStarted(sequence);
    }

    void end(long sequence, Cause cause) {
        rows.remove(sequence);
        hasUrgentEnding |= chosenLabels.keySet().remove(sequence) || cause != Cause.COMPLETED;
        endings.computeIfAbsent(cause, key -> Endings.newBuilder().setCause(key))
                .addSequence(sequence);
    }

    /** Ignored unless the transfer is live and has started. */
    void choose(long sequence, int label) {
        chosenLabels.replace(sequence, label & 0xff);
    }

    int chosenLabel(long sequence) {
        return chosenLabels.getOrDefault(sequence, UNCHOSEN);
    }

    /** A new session's leader knows of no start, and has made no choice. */
    void startAgain() {
        starts = null;
        for (long sequence : chosenLabels.keySet().toLongArray()) {
            chosenLabels.remove(sequence);
            start(sequence);
        }
    }

    /**
     * Announcements go first, so that no transfer ends before it is announced. Starts find the ended ones gone. Returns the
     * time until more is due.
     */
    long flush(long nowNanos) {
        long waitNanos = batch != null || hasUrgentEnding || rows.size() == 0
                ? 0
                : ENDINGS_WAIT_NANOS - (nowNanos - endingsSinceNanos.orElse(nowNanos));
        sendBatch();
        if (waitNanos <= 0) {
            endings.values().forEach(ended -> reports.ended(ended.build()));
            endings.clear();
            hasUrgentEnding = false;
            endingsSinceNanos = OptionalLong.empty();
        } else if (!endings.isEmpty() && endingsSinceNanos.isEmpty()) {
            endingsSinceNanos = OptionalLong.of(nowNanos);
        }
        if (starts != null) {
            reports.observed(starts.build());
            starts = null;
        }
        return endings.isEmpty() ? Long.MAX_VALUE : waitNanos;
    }

    private void sendBatch() {
        if (batch != null) {
            reports.announce(batch.build());
            batch = null;
        }
    }

    private static long shape(int partitions, int destination) {
        return LIVE | (long) partitions << 32 | Integer.toUnsignedLong(destination);
    }

    private static int indexOf(Transfers.Builder batch, long shuffle) {
        // Rows come in runs of one shuffle, so the last is nearly always the one.
        for (int i = batch.getShufflesCount() - 1; i >= 0; i--) {
            if (batch.getShuffles(i) == shuffle) {
                return i;
            }
        }
        return batch.addShuffles(shuffle).getShufflesCount() - 1;
    }
}
