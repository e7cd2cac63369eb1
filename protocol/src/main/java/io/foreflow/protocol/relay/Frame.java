package io.foreflow.protocol.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.jspecify.annotations.Nullable;

/**
 * What a relay passes on unread. On the wire it is a tag and a length, of four big-endian bytes each, and then the bytes.
 *
 * @param tag a stream's number for bytes of that agent's connection, and minus that number for the agent's stamp or nonce. On a trunk a
 *     stamp goes with the last {@link #EXCERPT}, and on the way to the agent that excerpt's bytes follow it in the same frame
 * @param bytes none means that the stream has closed. Whoever takes the frame releases them
 */
record Frame(int tag, ByteBuf bytes) {
    static final int EXCERPT = Integer.MIN_VALUE;
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Of a stream. The feed's frames may be as long as a controller's messages. */
    static final int BYTES_MAX = 64 << 10;

    /** Appends a stream's bytes as one frame or several. */
    static void write(ByteBuf out, int tag, ByteBuf bytes) {
        int at = bytes.readerIndex();
        do {
            int length = Math.min(BYTES_MAX, bytes.writerIndex() - at);
            out.writeInt(tag).writeInt(length).writeBytes(bytes, at, length);
            at += length;
        } while (at < bytes.writerIndex());
    }

    /** The same in a buffer of their own. It releases the bytes. */
    static ByteBuf wrap(ByteBufAllocator allocator, int tag, ByteBuf bytes) {
        ByteBuf frames = allocator.ioBuffer(HEADER_BYTES + bytes.readableBytes());
        write(frames, tag, bytes);
        bytes.release();
        return frames;
    }

    /** Cuts a connection's bytes into frames. */
    static final class Reader extends LengthFieldBasedFrameDecoder {
        Reader(int bytesMax) {
            super(HEADER_BYTES + bytesMax, Integer.BYTES, Integer.BYTES);
        }

        @Override
        protected @Nullable Frame decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
            return super.decode(context, in) instanceof ByteBuf whole
                    ? new Frame(whole.readInt(), whole.skipBytes(Integer.BYTES))
                    : null;
        }
    }
}
