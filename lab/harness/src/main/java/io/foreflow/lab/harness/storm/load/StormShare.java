package io.foreflow.lab.harness.storm.load;

import io.foreflow.lab.harness.storm.outcome.Delays;
import io.foreflow.lab.harness.storm.workload.Storm;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One agent's part of one storm. */
final class StormShare {
    private static final Demand NO_DEMAND = Demand.newBuilder()
            .addAllBytesByDisk(Collections.nCopies(Storm.DISKS, 0L))
            .build();

    final int size;
    final long[] sizesBytes;

    /** What the host has to send for each shuffle once all its maps are done. */
    final List<Demand> demands;

    private final LiveTransfers transfers;
    /** Not consecutive, since a night's transfers come between them. */
    private final long[] sequences;

    private final long[] dueNanos;
    private final long[] announcedNanos;

    private final StormNews news;

    private int announced;
    private int answered;

    StormShare(List<Storm.Output> outputs, LiveTransfers transfers, StormNews news) {
        this.news = news;
        this.transfers = transfers;
        this.sizesBytes = outputs.stream()
                .flatMap(output -> output.transfers().getSizeBytesList().stream())
                .mapToLong(Long::longValue)
                .toArray();
        this.size = sizesBytes.length;
        this.sequences = new long[size];
        this.dueNanos = new long[size];
        this.announcedNanos = new long[size];
        this.demands = demandsOf(outputs);
        outputs.forEach(news::positionsOf);
    }

    static List<Demand> demandsOf(List<Storm.Output> outputs) {
        Map<Long, Demand.Builder> byShuffle = new LinkedHashMap<>();
        for (Storm.Output output : outputs) {
            Demand.Builder demand = byShuffle.computeIfAbsent(output.shuffle().key(), key -> NO_DEMAND.toBuilder()
                    .setShuffle(key)
                    .setName(output.shuffle().name()));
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

    /** Takes the outputs in their order. */
    void announce(Storm.Output output, long wasDueNanos, long nowNanos) {
        long sequence = transfers.announce(output.transfers());
        long[] logged = news.positionsOf(output);
        Destinations.Builder destinations = Destinations.newBuilder();
        for (int row = 0; row < output.transfers().getSizeBytesCount(); row++, announced++) {
            sequences[announced] = sequence + row;
            dueNanos[announced] = wasDueNanos;
            announcedNanos[announced] = nowNanos;
            destinations
                    .addSequence(sequence + row)
                    .addHost(output.reducerHosts().getInt(row))
                    .addLoggedAt(logged[row]);
        }
        transfers.bind(destinations.build(), row -> 0, nowNanos);
    }

    int announced() {
        return announced;
    }

    long sequenceOf(int row) {
        return sequences[row];
    }

    boolean isAnswered() {
        while (answered < announced
                && transfers.acknowledgedNanos(sequences[answered]).isPresent()) {
            answered++;
        }
        return answered == size && transfers.haveAllBeenPlaced();
    }

    /** A fetch that still lacks either answer counts with the time that it has waited so far. */
    void recordDelays(Delays delays, long nowNanos) {
        for (int row = 0; row < announced; row++) {
            delays.record(
                    announcedNanos[row] - dueNanos[row],
                    transfers.placedNanos(sequences[row]).orElse(nowNanos) - dueNanos[row],
                    transfers.acknowledgedNanos(sequences[row]).orElse(nowNanos) - dueNanos[row]);
        }
    }
}
