package io.foreflow.control;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Protobuf messages, each after its length. An oversized one is refused on sight of its length. */
public final class FrameCodec extends ByteToMessageDecoder {
    /** A peer that lets this much pile up unread has stopped, and is cut off. */
    private static final long UNSENT_MAX_BYTES = 32L << 20;

    private final Parser<? extends MessageLite> parser;
    private final int frameMaxBytes;

    public FrameCodec(Parser<? extends MessageLite> parser, int frameMaxBytes) {
        this.parser = parser;
        this.frameMaxBytes = frameMaxBytes;
    }

    /** Writes without flushing. Call it on the channel's event loop. */
    public static void write(Channel channel, MessageLite message) {
        if (channel.isActive() && channel.bytesBeforeWritable() > UNSENT_MAX_BYTES) {
            channel.eventLoop().execute(channel::close);
            return;
        }
        byte[] bytes = message.toByteArray();
        ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + bytes.length);
        channel.write(frame.writeInt(bytes.length).writeBytes(bytes));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
            throws InvalidProtocolBufferException {
        if (!context.channel().isActive()) {
            in.skipBytes(in.readableBytes());
        }
        if (in.readableBytes() < Integer.BYTES) {
            return;
        }
        long length = in.getUnsignedInt(in.readerIndex());
        if (length > frameMaxBytes) {
            throw new TooLongFrameException("a frame of " + length + " bytes; the limit is " + frameMaxBytes);
        }
        if (in.readableBytes() >= Integer.BYTES + length) {
            byte[] bytes = new byte[(int) length];
            in.skipBytes(Integer.BYTES).readBytes(bytes);
            out.add(parser.parseFrom(bytes));
        }
    }
}
