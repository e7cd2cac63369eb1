package io.foreflow.agent.proxy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketDuplexTest {
    private static final ByteBufAllocator EXHAUSTED = new PooledByteBufAllocator(true) {
        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            throw new OutOfMemoryError("Cannot reserve direct buffer memory");
        }
    };

    @Test
    void aWriteThatFailsResetsTheSocketAndLeavesNoHole() throws IOException, InterruptedException {
        EventLoop loop = Network.nativeLoop("test");
        Sockets sockets = new Sockets(SettingsFile.parse("{}", GatewayConfig.class), BytesInTransit.unlimited(), loop);
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Channel channel = sockets.connector()
                    .connect(server.getLocalSocketAddress())
                    .sync()
                    .channel();
            try (Socket peer = server.accept()) {
                loop.execute(() -> {
                    Duplex duplex = sockets.on(channel);
                    for (ByteBufAllocator allocator :
                            new ByteBufAllocator[] {channel.alloc(), EXHAUSTED, channel.alloc()}) {
                        channel.config().setAllocator(allocator);
                        duplex.write(Unpooled.wrappedBuffer(new byte[100]));
                    }
                    duplex.endOutput();
                });
                assertThatThrownBy(() -> peer.getInputStream().readAllBytes()).isInstanceOf(SocketException.class);
            }
        } finally {
            Network.stop(loop);
        }
    }
}
