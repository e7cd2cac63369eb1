package io.foreflow.protocol.relay;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;
import java.util.function.Consumer;

/** One stream of a trunk, as a channel of the controller's. It takes TLS and the same handlers as an agent's own socket. */
public final class TrunkChannel extends SocketlessChannel implements Trunk.Stream {

    private final Trunk trunk;
    private final int number;
    private Consumer<byte[]> nonces = nonce -> {};

    TrunkChannel(Channel socket, Trunk trunk, int number) {
        super(socket);
        this.trunk = trunk;
        this.number = number;
    }

    /** Sends a frame of the feed beside this channel's own bytes, and after all that have been flushed. */
    public void feed(ByteString excerpt, byte[] stamp) {
        trunk.feed(number, excerpt, stamp);
    }

    /** They come beside this channel's own bytes, in order with them. */
    public void onSealedNonce(Consumer<byte[]> listener) {
        nonces = listener;
    }

    @Override
    public void receivedSealed(ByteBuf nonce, ByteBuf excerpt) {
        nonces.accept(ByteBufUtil.getBytes(nonce));
    }

    @Override
    public void received(ByteBuf bytes) {
        pipeline().fireChannelRead(bytes).fireChannelReadComplete();
    }

    @Override
    public void ended() {
        unsafe().close(voidPromise());
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer queued) {
        for (Object next = queued.current(); next != null; next = queued.current()) {
            if (next instanceof ByteBuf bytes && bytes.isReadable()) {
                trunk.send(number, bytes);
            }
            queued.remove();
        }
    }

    @Override
    protected void closed() {
        trunk.close(number);
    }

    @Override
    protected boolean isCompatible(EventLoop loop) {
        return loop.equals(parent().eventLoop());
    }

    @Override
    protected SocketAddress localAddress0() {
        return parent().localAddress();
    }

    @Override
    protected SocketAddress remoteAddress0() {
        return parent().remoteAddress();
    }
}
