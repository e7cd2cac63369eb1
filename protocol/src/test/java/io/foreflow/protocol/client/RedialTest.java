package io.foreflow.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.receiver.ControllerLinks;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.ReceiverIo;
import io.foreflow.protocol.receiver.Safeguards;
import io.foreflow.protocol.receiver.SwitchReceiver;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Standing;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A controller that was cut off may lead a moment after the cut ends, so a receiver must not be long in dialling it. The test
 * reads the timers that are set, and no clock.
 */
class RedialTest implements ControllerLinks {
    private final BlockingQueue<Long> timersMillis = new LinkedBlockingQueue<>();
    private final List<Socket> queued = new ArrayList<>();
    private final EventLoop loop =
            new SingleThreadIoEventLoop(null, new DefaultThreadFactory("redial", true), NioIoHandler.newFactory()) {
                @Override
                public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                    timersMillis.add(unit.toMillis(delay));
                    return super.schedule(task, delay, unit);
                }
            };

    @Override
    public void send(int controller, ToController message) {}

    @Override
    public void reconnect(int controller) {}

    @AfterEach
    void stop() throws IOException {
        Network.stop(loop);
        for (Socket socket : queued) {
            socket.close();
        }
    }

    @Test
    void aControllerThatIsCutOffIsDialledTwiceASecond() throws Exception {
        try (ServerSocket controller = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            fillQueue(controller);
            dial(controller.getLocalPort());

            for (int attempt = 0; attempt < 6; attempt++) {
                assertThat(timersMillis.take() + timersMillis.take())
                        .as("the wait for an answer, and the pause after it")
                        .isLessThanOrEqualTo(500);
            }
        }
    }

    @Test
    void aControllerThatRefusesIsNotDialledWithoutPause() throws Exception {
        try (Socket notListening = new Socket()) {
            notListening.bind(Address.loopback(0).resolve());
            dial(notListening.getLocalPort());

            for (int timer = 0; timer < 6; timer++) {
                assertThat(timersMillis.take()).isGreaterThanOrEqualTo(25);
            }
        }
    }

    @Test
    void aDifferingTopologyThatIsNoRefusalDoesNotLengthenThePause() throws Exception {
        Standing.Builder standing = Standing.newBuilder()
                .setVersion(Protocol.VERSION)
                .setReplicas(1)
                .setObjection("it differs");
        FromController answer =
                FromController.newBuilder().setStanding(standing).build();
        Channel controller = Network.PLAIN.listen(
                loop, Address.loopback(0), channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        MessageWriter.send(channel, answer).addListener(ChannelFutureListener.CLOSE);
                    }
                }));
        dial(((InetSocketAddress) controller.localAddress()).getPort());

        int shortPauses = 0;
        for (int timer = 0; timer < 20; timer++) {
            long millis = timersMillis.take();
            shortPauses += millis >= 25 && millis <= 50 ? 1 : 0;
        }
        assertThat(shortPauses).isGreaterThanOrEqualTo(5);
    }

    /** The kernel then drops every new connection's first packet, as a cut does. */
    private void fillQueue(ServerSocket server) throws IOException {
        try {
            while (true) {
                Socket socket = new Socket();
                queued.add(socket);
                socket.connect(server.getLocalSocketAddress(), 1000);
            }
        } catch (SocketTimeoutException full) {
            assertThat(queued).hasSizeGreaterThan(1);
        }
    }

    private void dial(int port) {
        ControllerAccess access = new ControllerAccess(
                Network.PLAIN, List.of(Address.loopback(port)), List.of(), TopologySummary.getDefaultInstance());
        Receiver receiver = new SwitchReceiver(
                NodeId.parse("spine0").orElseThrow(),
                rules -> {},
                new ReceiverIo(
                        1, this, new Random(1), History.NONE, Safeguards.STANDARD, access.topology(), access.ciphers()),
                0);
        loop.execute(new ControllerConnection(loop, access, 0, 0, receiver)::start);
    }
}
