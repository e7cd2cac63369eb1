package io.foreflow.lab.emulator.switches;

import io.foreflow.common.Json;
import io.foreflow.common.net.CloseOnError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The protocol by which a flow scheduler, such as the Hedera baseline, drives a leaf: lines of JSON, {@link Sample}s one
 * way and {@link Pins} the other. The product does not use it.
 */
public final class FlowPort {
    private static final int LINE_MAX_BYTES = 16 << 20;

    /** A flow that has lately left the rack, with its bytes since it began and the spine that it last took. */
    public record Flow(long key, int source, int destination, int spine, long bytes) {}

    /** A leaf's flows, and whether its link to each spine is up, as they were {@code stats_delay} ago. */
    public record Sample(List<Flow> flows, List<Boolean> uplinksUp) {}

    /** An exact rule. */
    public record Pin(long key, int spine) {}

    /** All of a leaf's exact rules. They replace the last, and go when the connection does. */
    public record Pins(List<Pin> pins) {}

    private FlowPort() {}

    public static <T> void receive(Channel channel, Class<T> type, Consumer<T> receiver) {
        SimpleChannelInboundHandler<ByteBuf> lines = new SimpleChannelInboundHandler<>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf line) throws IOException {
                receiver.accept(Objects.requireNonNull(Json.MAPPER.readValue(ByteBufUtil.getBytes(line), type)));
            }
        };
        channel.pipeline().addLast(new LineBasedFrameDecoder(LINE_MAX_BYTES, true, true), lines, CloseOnError.INSTANCE);
    }

    /** Each message replaces the last, so one that the other end has no room for is dropped. */
    public static void send(Channel channel, Record message) {
        try {
            if (channel.isWritable()) {
                channel.writeAndFlush(
                        Unpooled.wrappedBuffer(Json.MAPPER.writeValueAsBytes(message), new byte[] {'\n'}));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
