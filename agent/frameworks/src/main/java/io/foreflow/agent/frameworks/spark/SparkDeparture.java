package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Departure;
import io.netty.buffer.ByteBuf;
import java.util.function.Function;

/** Overhears the calls with which local reducers open their streams. */
final class SparkDeparture implements Departure, FrameReader.Sink {
    private static final long CALL_BYTES_MAX = 1 << 20;

    private final FrameReader reader = new FrameReader(true, new Allowance(CALL_BYTES_MAX), this);
    private final Function<String, Reducers> reducersOf;

    SparkDeparture(Function<String, Reducers> reducersOf) {
        this.reducersOf = reducersOf;
    }

    @Override
    public void overhear(ByteBuf bytes) {
        reader.read(bytes.duplicate());
    }

    @Override
    public void head(ByteBuf frame, long bodyBytes) {
        if (Frame.type(frame) != Frame.RPC_REQUEST
                || !(Messages.call(Frame.from(frame, Frame.BODY)) instanceof Call.Open open)) {
            return;
        }
        int first = Integer.MAX_VALUE;
        int end = 0;
        boolean batched = false;
        for (Call.Chunk chunk : open.chunks()) {
            first = Math.min(first, chunk.firstPartition());
            end = Math.max(end, chunk.endPartition());
            batched |= chunk.endPartition() - chunk.firstPartition() > 1;
        }
        Reducers reducers = reducersOf.apply(open.writer().application());
        int shuffle = open.chunks().get(0).output().shuffle();
        long nowNanos = System.nanoTime();
        if (batched || !open.spansPartitions()) {
            // A batch leaves out a map's empty partitions at either end, so the widest is the task's range.
            reducers.requested(shuffle, first, end, batched, nowNanos);
        } else {
            for (Call.Chunk chunk : open.chunks()) {
                reducers.requested(shuffle, chunk.firstPartition(), chunk.endPartition(), true, nowNanos);
            }
        }
    }

    @Override
    public void body(ByteBuf bytes, boolean last) {}

    @Override
    public void unparsed(ByteBuf bytes) {}
}
