package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.EncodedEndings;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.plan.SequenceTable;
import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.wire.Cause;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Every live transfer, charged to its reducer and its path the moment that it is placed. A transfer is one long: its
 * reducer's index (24 bits), its label (8), whether it is known to have started (1) and its size as a float without its
 * sign (31).
 */
public final class TransferLoad {
    static final int REDUCERS_MAX = 1 << 24;

    private static final int VISITS_PER_PULSE = 1024;
    private static final long STARTED = 1L << 31;
    private static final int LABEL_SHIFT = 32;
    private static final int REDUCER_SHIFT = 40;

    private final FlatTopology layout;
    private final List<SequenceTable> byHost = new ArrayList<>();
    private final List<@Nullable ReducerLoad> reducers = new ArrayList<>();
    private final IntArrayList freeIndexes = new IntArrayList();
    /** Live cross-rack bytes. */
    private long[] pairBytes = new long[0];
    /** By the rack that transfers leave, and by the rack that they enter. */
    final LinkLoad up;

    final LinkLoad down;
    private long transfers;

    TransferLoad(FlatTopology layout) {
        this.layout = layout;
        up = new LinkLoad(layout);
        down = new LinkLoad(layout);
        fitTopology();
    }

    void fitTopology() {
        while (byHost.size() < layout.hosts) {
            byHost.add(new SequenceTable(1));
        }
        pairBytes = Arrays.copyOf(pairBytes, layout.pairs());
        up.fitTopology();
        down.fitTopology();
    }

    /** Null when the ledger is full. */
    @Nullable
    ReducerLoad reducer(ShuffleLoad shuffle, int partition, int host, long nowNanos) {
        long id = ReducerState.idOf(partition, host);
        ReducerLoad reducer = listOf(shuffle, host).get(id);
        if (reducer != null || (freeIndexes.isEmpty() && reducers.size() == REDUCERS_MAX)) {
            return reducer;
        }
        if (freeIndexes.isEmpty()) {
            freeIndexes.add(reducers.size());
            reducers.add(null);
        }
        reducer = new ReducerLoad(shuffle, partition, host, freeIndexes.popInt());
        reducer.activeNanos = nowNanos;
        reducers.set(reducer.index, reducer);
        listOf(shuffle, host).put(id, reducer);
        shuffle.newReducers += host == Reports.UNBOUND ? 0 : 1;
        return reducer;
    }

    void add(int host, long sequence, ReducerLoad reducer, int label, long sizeBytes) {
        long row = (long) reducer.index << REDUCER_SHIFT
                | (long) label << LABEL_SHIFT
                | Float.floatToRawIntBits((float) sizeBytes);
        byHost.get(host).add(sequence, row);
        charge(host, reducer, row, 1);
    }

    public void end(int host, EncodedEndings endings, long nowNanos) {
        boolean completed = endings.cause() == Cause.COMPLETED;
        endings.forEachPiece((sequences, count) -> {
            // Nearly every row misses the processor's caches. In a loop that does nothing else, the misses overlap.
            int known = 0;
            for (int i = 0; i < count; i++) {
                sequences[known] = sequences[i];
                known += row(host, sequences[i]) == 0 ? 0 : 1;
            }
            for (int i = 0; i < known; i++) {
                end(host, sequences[i], completed, nowNanos);
            }
        });
    }

    void end(int host, long sequence, boolean completed, long nowNanos) {
        long row = byHost.get(host).remove(sequence);
        if (row == 0) {
            return;
        }
        ReducerLoad reducer = reducerOf(row);
        charge(host, reducer, row, -1);
        if (completed) {
            reducer.activeNanos = nowNanos;
            if (labelOf(row) != Steering.HASHED) {
                up.completed(layout.rackOf(host), row);
                down.completed(layout.rackOf(reducer.host), row);
            }
        }
        if (reducer.transfers == 0) {
            listOf(reducer.shuffle, reducer.host).remove(ReducerState.idOf(reducer.partition, reducer.host));
            reducers.set(reducer.index, null);
            freeIndexes.add(reducer.index);
        }
    }

    void relabel(int host, long sequence, int label) {
        rewrite(host, sequence, (long) label << LABEL_SHIFT);
    }

    /** The transfer counts as running on the links of whichever label it has, until it ends. */
    void start(int host, long sequence, int label) {
        rewrite(host, sequence, (long) label << LABEL_SHIFT | STARTED);
    }

    private void rewrite(int host, long sequence, long labelAndFlags) {
        long row = row(host, sequence);
        long moved = (row & ~(0xffL << LABEL_SHIFT)) | labelAndFlags;
        charge(host, reducerOf(row), row, -1);
        charge(host, reducerOf(row), moved, 1);
        byHost.get(host).set(sequence, 0, moved);
    }

    public void forget(int host, long nowNanos, Runnable pulse) {
        forEach(host, pulse, sequence -> end(host, sequence, false, nowNanos));
    }

    /** A host's live sequence numbers, ascending. */
    void forEach(int host, Runnable pulse, LongConsumer visitor) {
        int[] visits = {0};
        byHost.get(host).forEach(sequence -> {
            if (++visits[0] % VISITS_PER_PULSE == 0) {
                pulse.run();
            }
            visitor.accept(sequence);
        });
    }

    /** 0 unless it is live. */
    public long row(int host, long sequence) {
        return byHost.get(host).get(sequence, 0);
    }

    public long transfers() {
        return transfers;
    }

    /** Unbound blocks count too. */
    public int transfers(int host) {
        return byHost.get(host).size();
    }

    long bytes(int pair) {
        return pairBytes[pair];
    }

    ReducerLoad reducerOf(long row) {
        return Objects.requireNonNull(reducers.get((int) (row >>> REDUCER_SHIFT)));
    }

    static int labelOf(long row) {
        return (int) (row >>> LABEL_SHIFT) & 0xff;
    }

    static long sizeOf(long row) {
        return (long) Float.intBitsToFloat((int) (row & ~STARTED));
    }

    static boolean hasStarted(long row) {
        return (row & STARTED) != 0;
    }

    private static Long2ObjectMap<ReducerLoad> listOf(ShuffleLoad shuffle, int host) {
        return host == Reports.UNBOUND ? shuffle.awaited : shuffle.reducers;
    }

    private void charge(int host, ReducerLoad reducer, long row, int sign) {
        long bytes = sign * sizeOf(row);
        reducer.transfers += sign;
        if (reducer.host == Reports.UNBOUND) {
            return;
        }
        transfers += sign;
        reducer.remainingBytes += bytes;
        int source = layout.rackOf(host);
        int destination = layout.rackOf(reducer.host);
        if (source != destination) {
            pairBytes[layout.pair(source, destination)] += bytes;
        }
        if (labelOf(row) != Steering.HASHED) {
            up.charge(source, row, sign);
            down.charge(destination, row, sign);
        }
    }
}
