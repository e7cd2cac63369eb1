package io.foreflow.protocol.relay;

import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.settings.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.Future;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Waits for the fixed number of bytes that begin a connection, hands them over, and leaves the pipeline. */
final class Greeting extends ByteToMessageDecoder {
    /** Each way on a trunk. No TLS record and no message's length begins like this. */
    static final byte[] TRUNK = "FFRELAY2".getBytes(StandardCharsets.US_ASCII);

    /** From an agent, before the controller's number and {@link #digestOf digest}, and back from its relay once that controller is reached. */
    static final byte LINK = 'F';

    /** From a relay, at most once and before {@link #LINK}: it runs, and the controller is slow to answer it. */
    static final byte STILL_DIALLING = 'W';

    static final int LINK_BYTES = 2 + Integer.BYTES;

    private final int length;
    private final long patienceMillis;
    private final Consumer<ByteBuf> onGreeting;
    private @Nullable Future<?> timeout;

    /** {@code onGreeting} reads what it keeps from the handlers that it adds. The connection closes if it is late. */
    Greeting(int length, long patienceMillis, Consumer<ByteBuf> onGreeting) {
        this.length = length;
        this.patienceMillis = patienceMillis;
        this.onGreeting = onGreeting;
    }

    /** Of the machine that an agent's own settings name. Its relay's host may still have the address of one that has been replaced. */
    static int digestOf(Address controller) {
        return controller.host().toLowerCase(Locale.ROOT).hashCode();
    }

    /** Reads {@link #TRUNK}, if that is what comes next. */
    static boolean readTrunk(ByteBuf in) {
        return read(in, TRUNK);
    }

    static boolean read(ByteBuf in, byte[] greeting) {
        boolean found = in.slice(in.readerIndex(), greeting.length).equals(Unpooled.wrappedBuffer(greeting));
        in.skipBytes(found ? greeting.length : 0);
        return found;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        timeout = context.executor().schedule(() -> context.channel().close(), patienceMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        Objects.requireNonNull(timeout).cancel(false);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() >= length && context.channel().isActive()) {
            onGreeting.accept(in);
            context.pipeline().remove(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        CloseOnError.INSTANCE.exceptionCaught(context, cause);
    }
}
