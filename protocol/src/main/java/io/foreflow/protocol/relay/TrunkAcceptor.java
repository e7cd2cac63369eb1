package io.foreflow.protocol.relay;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Lets a controller's one port take both receivers and relays, which it tells apart by their first bytes. */
public final class TrunkAcceptor {
    private static final long GREETING_PATIENCE_MILLIS = 10_000;

    private final Consumer<Channel> setUp;
    private final AtomicInteger trunks = new AtomicInteger();

    /** {@code setUp} adds TLS and the handlers to a receiver's connection, whether it is a socket or a relay's stream. */
    public TrunkAcceptor(Consumer<Channel> setUp) {
        this.setUp = setUp;
    }

    public static boolean isRelayed(Channel channel) {
        return channel instanceof TrunkChannel;
    }

    /** How many relays are connected. */
    public int trunks() {
        return trunks.get();
    }

    public void accept(Channel socket) {
        socket.pipeline().addLast(new Greeting(Greeting.TRUNK.length, GREETING_PATIENCE_MILLIS, first -> {
            if (Greeting.readTrunk(first)) {
                acceptTrunk(socket);
            } else {
                setUp.accept(socket);
            }
        }));
    }

    /** The relay proves nothing, and need not: each stream must, as if it had come by itself. */
    private void acceptTrunk(Channel socket) {
        trunks.incrementAndGet();
        socket.closeFuture().addListener(closed -> trunks.decrementAndGet());
        socket.writeAndFlush(Unpooled.wrappedBuffer(Greeting.TRUNK));
        new Trunk(socket, (trunk, number) -> {
            TrunkChannel stream = new TrunkChannel(socket, trunk, number);
            trunk.attach(number, stream);
            socket.eventLoop().register(stream);
            setUp.accept(stream);
        });
    }
}
