package io.foreflow.lab.simulator.policy;

import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Transfers;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What the replicated log would hold of one agent: its announced batches, with holes where transfers have ended. */
final class LiveTransfers {
    private final TreeMap<Long, Batch> batches = new TreeMap<>();

    private static final class Batch {
        final Transfers.Builder rows;
        int live;

        Batch(Transfers transfers) {
            rows = transfers.toBuilder();
            live = countLive(transfers);
        }
    }

    static int countLive(Transfers transfers) {
        int live = 0;
        for (int row = 0; row < transfers.getSizeBytesCount(); row++) {
            live += transfers.getSizeBytes(row) > 0 ? 1 : 0;
        }
        return live;
    }

    void add(Transfers transfers) {
        batches.put(transfers.getFirstSequence(), new Batch(transfers));
    }

    void bind(Destinations destinations) {
        for (int i = 0; i < destinations.getSequenceCount(); i++) {
            long sequence = destinations.getSequence(i);
            Transfers.Builder rows =
                    Objects.requireNonNull(batches.floorEntry(sequence)).getValue().rows;
            rows.setDestination((int) (sequence - rows.getFirstSequence()), destinations.getHost(i));
        }
    }

    void end(Endings endings) {
        for (long sequence : endings.getSequenceList()) {
            Map.Entry<Long, Batch> entry = batches.floorEntry(sequence);
            if (entry == null) {
                continue;
            }
            Batch batch = entry.getValue();
            long row = sequence - entry.getKey();
            if (row < batch.rows.getSizeBytesCount() && batch.rows.getSizeBytes((int) row) > 0) {
                batch.rows.setSizeBytes((int) row, 0);
                if (--batch.live == 0) {
                    batches.remove(entry.getKey());
                }
            }
        }
    }

    List<Transfers> batches() {
        return batches.values().stream().map(batch -> batch.rows.build()).toList();
    }
}
