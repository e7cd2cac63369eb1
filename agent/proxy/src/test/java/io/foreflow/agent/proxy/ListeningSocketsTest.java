package io.foreflow.agent.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ListeningSocketsTest {
    @Test
    void anAddressThatMayOnlyBeLateIsToldFromAPortThatIsTaken() throws IOException {
        try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(exitStatusFor(Address.loopback(taken.getLocalPort()))).isEqualTo(2);
            assertThat(exitStatusFor(new Address("192.0.2.1", 7337))).isEqualTo(ListenException.TRY_AGAIN);
        }
    }

    @Test
    void aSocketThatIsNotReadStaysUnreadWhenItsPeerCloses() throws Exception {
        EventLoop loop = Network.nativeLoop("test");
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        Channel listener = Network.bind(
                Network.server(loop)
                        .childOption(ChannelOption.AUTO_READ, false)
                        .childHandler(Network.initializer(accepted::complete)),
                Address.loopback(0));
        try (Socket client = new Socket()) {
            client.connect(listener.localAddress());
            client.getOutputStream().write(new byte[] {1, 2, 3});
            client.shutdownOutput();
            Channel unread = accepted.get();

            // Netty alone would read the socket to its end, and close it.
            assertThat(unread.closeFuture().await(200)).isFalse();
            unread.config().setAutoRead(true);
            unread.closeFuture().sync();
        } finally {
            Network.stop(loop);
        }
    }

    private static int exitStatusFor(Address address) {
        return catchThrowableOfType(ListenException.class, () -> ListeningSockets.bind(address))
                .exitStatus();
    }
}
