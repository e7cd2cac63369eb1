package io.foreflow.lab.contract;

import io.foreflow.common.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.MessageToMessageCodec;
import java.io.IOException;
import java.util.List;

/** One {@link Message} to a line of JSON. */
public final class MessageCodec extends MessageToMessageCodec<ByteBuf, Message> {
    private static final int LINE_MAX_BYTES = 1024;
    private static final byte[] LINE_END = {'\n'};

    private MessageCodec() {}

    public static ChannelPipeline addTo(ChannelPipeline pipeline) {
        return pipeline.addLast(new LineBasedFrameDecoder(LINE_MAX_BYTES, true, true), new MessageCodec());
    }

    @Override
    protected void encode(ChannelHandlerContext context, Message message, List<Object> out) throws IOException {
        out.add(Unpooled.copiedBuffer(Json.MAPPER.writeValueAsBytes(message), LINE_END));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf line, List<Object> out) throws IOException {
        out.add(Json.MAPPER.readValue(ByteBufUtil.getBytes(line), Message.class));
    }
}
