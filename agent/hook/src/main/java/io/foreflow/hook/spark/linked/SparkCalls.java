package io.foreflow.hook.spark.linked;

import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.protocol.Events;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.spark.network.buffer.ManagedBuffer;

/** Picks the calls that an agent may hear of. No other leaves the server, so neither does a login or a block. */
final class SparkCalls {
    private static final byte OPEN_BLOCKS = 0;
    private static final byte REGISTER_EXECUTOR = 2;
    private static final byte STREAM_HANDLE = 3;
    private static final byte REMOVE_BLOCKS = 7;
    private static final byte FETCH_SHUFFLE_BLOCKS = 9;
    private static final byte FINALIZE_SHUFFLE_MERGE = 13;
    private static final byte FETCH_SHUFFLE_BLOCK_CHUNKS = 15;
    private static final byte REMOVE_SHUFFLE_MERGE = 19;

    private static final int HANDLE_BYTES = 1 + Long.BYTES + Integer.BYTES;

    /** Hears of each stream that the gate does. */
    interface Streams {
        void opened(long key, int chunks) throws IllegalAccessException;
    }

    private SparkCalls() {}

    static void accepted(ManagedBuffer call, ManagedBuffer answer, Gate gate, Streams streams)
            throws IOException, IllegalAccessException {
        if (call.size() > 0 && call.size() <= Events.CALL_BYTES_MAX) {
            // This is a view. A call that came in pieces would be copied to make one of Java's buffers.
            ByteBuf view = (ByteBuf) call.convertToNetty();
            try {
                pick(view, answer, gate, streams);
            } finally {
                view.release();
            }
        }
    }

    private static void pick(ByteBuf call, ManagedBuffer answer, Gate gate, Streams streams)
            throws IOException, IllegalAccessException {
        byte type = call.getByte(call.readerIndex());
        switch (type) {
            case OPEN_BLOCKS:
            case FETCH_SHUFFLE_BLOCKS:
            case FETCH_SHUFFLE_BLOCK_CHUNKS:
                if (answer.size() == HANDLE_BYTES) {
                    ByteBuffer handle = answer.nioByteBuffer().duplicate();
                    if (handle.get() == STREAM_HANDLE) {
                        long key = handle.getLong();
                        int chunks = handle.getInt();
                        streams.opened(key, chunks);
                        gate.opened(key, chunks, ByteBufUtil.getBytes(call));
                    }
                }
                break;
            case REGISTER_EXECUTOR:
            case REMOVE_BLOCKS:
            case FINALIZE_SHUFFLE_MERGE:
            case REMOVE_SHUFFLE_MERGE:
                gate.accepted(ByteBufUtil.getBytes(call), type == REGISTER_EXECUTOR);
                break;
            default:
                break;
        }
    }
}
