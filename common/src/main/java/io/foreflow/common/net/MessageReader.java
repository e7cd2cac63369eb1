package io.foreflow.common.net;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Reads Protobuf messages, each after its length. An oversized one is refused on sight of its length. */
public final class MessageReader extends ByteToMessageDecoder {
    private final int frameMaxBytes;
    private Parser<? extends MessageLite> parser;

    public MessageReader(Parser<? extends MessageLite> parser, int frameMaxBytes) {
        this.parser = parser;
        this.frameMaxBytes = frameMaxBytes;
    }

    /** Called by the handler of one message, it applies from the next. */
    public void expect(Parser<? extends MessageLite> next) {
        parser = next;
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
            // Most messages are a few bytes, and views of the buffer would make several times as much garbage.
            byte[] frame = new byte[(int) length];
            in.skipBytes(Integer.BYTES).readBytes(frame);
            out.add(parser.parseFrom(frame));
        }
    }
}
