package io.foreflow.controller.core;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.protocol.transfers.BatchWriter;
import io.foreflow.protocol.transfers.Packing;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.Transfers;
import java.util.Arrays;
import java.util.stream.IntStream;

public final class Fixtures {
    public static final Topology TOPOLOGY =
            Topology.uniform(2, 2, 2, Rate.parse("10Gbit/s"), Rate.parse("10Gbit/s"), 4000);

    private Fixtures() {}

    public static Planner planner() {
        return new ClusterPlanner(PlannerSettings.DEFAULT, TOPOLOGY);
    }

    public static Transfers batch(long first, int rows) {
        BatchWriter out = new BatchWriter();
        for (long sequence = first; sequence < first + rows; sequence++) {
            out.add(sequence, -7, (int) sequence, 3, 1, 50_000_000 + sequence);
        }
        return out.finish().get(0);
    }

    /** That batch once it has been packed, which rounds its sizes. */
    static Transfers rounded(long first, int rows) {
        return assertDoesNotThrow(() -> Packing.unpack(Packing.pack(batch(first, rows))));
    }

    public static Endings completed(Long... sequences) {
        return Endings.newBuilder().addAllSequence(Arrays.asList(sequences)).build();
    }

    /** Reducers of one shuffle that have started on host 0. */
    public static Observation reducers(int firstPartition, int count) {
        Observation.Builder observation = Observation.newBuilder();
        IntStream.range(firstPartition, firstPartition + count)
                .forEach(partition -> observation.addReducers(Reducer.newBuilder()
                        .setShuffle(1)
                        .setFirstPartition(partition)
                        .setEndPartition(partition + 1)));
        return observation.build();
    }
}
