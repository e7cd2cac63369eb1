package io.foreflow.protocol.relay;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import java.net.SocketAddress;
import java.util.function.Consumer;

/** One stream of a trunk, as a channel of the controller's. It takes TLS and the same handlers as an agent's own socket. */
public final class TrunkChannel extends AbstractChannel implements Trunk.Stream {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    private final ChannelConfig config = new DefaultChannelConfig(this);
    private final Trunk trunk;
    private final int number;
    private Consumer<byte[]> nonces = nonce -> {};
    private volatile boolean open = true;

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
    protected void doClose() {
        open = false;
        trunk.close(number);
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isActive() {
        return open;
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public ChannelMetadata metadata() {
        return METADATA;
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

    @Override
    protected void doBeginRead() {}

    @Override
    protected void doDisconnect() {
        doClose();
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException();
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                promise.setFailure(new UnsupportedOperationException());
            }
        };
    }
}
