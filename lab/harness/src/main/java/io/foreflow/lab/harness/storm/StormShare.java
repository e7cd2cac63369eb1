package io.foreflow.lab.harness.storm;

import io.foreflow.wire.Assignments;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One agent's part of one storm, and what the controller has answered so far. */
final class StormShare {
    final long firstSequence;
    final int size;
    final int[] destinations;
    final long[] sizesBytes;
    final byte[] labels;

    /** What the host has to send for each shuffle once all its maps are done. */
    final List<Demand> demands;

    /** Rows that are announced, and hold no assignment of the present lease. */
    final BitSet unplaced = new BitSet();

    private final long[] dueNanos;
    private final long[] announcedNanos;
    private final long[] assignedNanos;
    private final long[] acknowledgedNanos;
    private final BitSet everAssigned = new BitSet();
    private int announced;
    private int acknowledged;

    StormShare(long firstSequence, List<Storm.Output> outputs) {
        this.firstSequence = firstSequence;
        this.size = outputs.stream()
                .mapToInt(output -> output.transfers().getSizeBytesCount())
                .sum();
        this.destinations = new int[size];
        this.sizesBytes = new long[size];
        this.labels = new byte[size];
        this.dueNanos = new long[size];
        this.announcedNanos = new long[size];
        this.assignedNanos = new long[size];
        this.acknowledgedNanos = new long[size];
        this.demands = demandsOf(outputs);
        int row = 0;
        for (Storm.Output output : outputs) {
            Transfers batch = output.transfers();
            for (int i = 0; i < batch.getSizeBytesCount(); i++, row++) {
                destinations[row] = batch.getDestination(i);
                sizesBytes[row] = batch.getSizeBytes(i);
            }
        }
    }

    static List<Demand> demandsOf(List<Storm.Output> outputs) {
        Map<Long, Demand.Builder> byShuffle = new LinkedHashMap<>();
        for (Storm.Output output : outputs) {
            Demand.Builder demand = byShuffle.computeIfAbsent(output.shuffle().key(), key -> Demand.newBuilder()
                    .setShuffle(key)
                    .setName(output.shuffle().name())
                    .addAllBytesByDisk(Collections.nCopies(Storm.DISKS, 0L)));
            Transfers batch = output.transfers();
            for (int row = 0; row < batch.getSizeBytesCount(); row++) {
                int disk = batch.getDisk(row);
                demand.setBytesByDisk(disk, demand.getBytesByDisk(disk) + batch.getSizeBytes(row));
            }
        }
        List<Demand> demands = new ArrayList<>();
        byShuffle.values().forEach(demand -> demands.add(demand.build()));
        return demands;
    }

    long endSequence() {
        return firstSequence + size;
    }

    void announced(int rows, long wasDueNanos, long nowNanos) {
        Arrays.fill(announcedNanos, announced, announced + rows, nowNanos);
        Arrays.fill(dueNanos, announced, announced + rows, wasDueNanos);
        unplaced.set(announced, announced + rows);
        announced += rows;
    }

    void acknowledgedBelow(long sequence, long nowNanos) {
        for (; acknowledged < Math.min(announced, sequence - firstSequence); acknowledged++) {
            acknowledgedNanos[acknowledged] = nowNanos;
        }
    }

    /** Takes the rows that fall in this wave. */
    void assigned(Assignments assignments, long nowNanos) {
        long offset = assignments.getFirstSequence() - firstSequence;
        int from = (int) Math.max(0, Math.min(announced, offset));
        int to = (int) Math.max(from, Math.min(announced, offset + assignments.getLabelCount()));
        for (int row = from; row < to; row++) {
            labels[row] = (byte) assignments.getLabel((int) (row - offset));
            if (!everAssigned.get(row)) {
                assignedNanos[row] = nowNanos;
            }
        }
        everAssigned.set(from, to);
        unplaced.clear(from, to);
    }

    void lapsed() {
        unplaced.set(0, announced);
    }

    int acknowledged() {
        return acknowledged;
    }

    boolean isAnswered() {
        return acknowledged == size && unplaced.isEmpty();
    }

    /** A fetch that still lacks either answer counts with the time that it has waited so far. */
    void recordDelays(Delays delays, long nowNanos) {
        for (int row = 0; row < announced; row++) {
            long assigned = (everAssigned.get(row) ? assignedNanos[row] : nowNanos) - dueNanos[row];
            long durable = (row < acknowledged ? acknowledgedNanos[row] : nowNanos) - dueNanos[row];
            delays.record(announcedNanos[row] - dueNanos[row], assigned, durable);
        }
    }

    boolean isPlaced(int row) {
        return row < announced && !unplaced.get(row);
    }
}
