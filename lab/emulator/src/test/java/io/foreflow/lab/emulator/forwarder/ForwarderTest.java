package io.foreflow.lab.emulator.forwarder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.history.History;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.MarkRenewal;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.foreflow.lab.fixtures.Ports;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.StandardProtocolFamily;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two hosts in two racks, on real sockets. The test's own sockets stand for the leaves. */
@Timeout(60)
class ForwarderTest {
    private static final int SPINES = 4;

    @AutoClose
    private final Ports ports = new Ports();

    private final EventLoopGroup leaves = Network.eventLoops("leaves", 1);
    private final Map<Integer, Channel> links = new HashMap<>();
    private final List<Forwarder> forwarders = new ArrayList<>();
    private final int port = ports.next();

    @AutoClose
    private final ServerSocket server =
            ServerSocketChannel.open(StandardProtocolFamily.INET).socket();

    /** The label and class of the last chunk that host 1 sent. */
    private volatile List<Integer> route = List.of();

    ForwarderTest() throws IOException {
        Address leaf = Address.loopback(ports.next());
        Network.PLAIN.listen(
                leaves, leaf, link -> link.pipeline().addLast(Packet.decoder(), new Leaves(), CloseOnError.INSTANCE));
        List<Topology.Host> hosts =
                List.of(new Topology.Host("h0", address(0, 0), 0), new Topology.Host("h1", address(0, 1), 1));
        Topology topology = new Topology(SPINES, new Rate(1), new Rate(1), 1, hosts, Topology.Marks.PATHS_AND_CLASSES);
        for (int host = 0; host < 2; host++) {
            ForwarderConfig config = new ForwarderConfig(
                    leaf,
                    List.of(port),
                    List.of(address(1 + host, 0), address(1 + host, 1)),
                    new Size(10_000),
                    new Size(20_000),
                    new Size(16_000),
                    new Size(1),
                    false);
            forwarders.add(new Forwarder(config, topology, host, Network.PLAIN, History.NONE));
        }
        server.bind(new InetSocketAddress(address(0, 1), port));
    }

    @AfterEach
    void stop() {
        forwarders.forEach(Forwarder::close);
        Network.stop(leaves);
    }

    @Test
    void aServerSeesItsClientsHostAndEveryByteOutlastsItsClose() throws Exception {
        byte[] block = new byte[3_000_000];
        new Random(1).nextBytes(block);
        try (Socket client = dial();
                Socket served = server.accept()) {
            assertThat(served.getInetAddress().getHostAddress()).isEqualTo(address(0, 0));
            client.getOutputStream().write(7);
            client.shutdownOutput();
            assertThat(served.getInputStream().readAllBytes()).containsExactly(7);

            FutureTask<byte[]> received = new FutureTask<>(client.getInputStream()::readAllBytes);
            new Thread(received).start();
            served.getOutputStream().write(block);
            served.getOutputStream().close();
            assertThat(received.get()).isEqualTo(block);
        }
    }

    @Test
    void chunksFollowTheMarkOnTheServersSocket() throws IOException {
        try (Socket client = dial();
                Socket served = server.accept()) {
            assertThat(routeWith(new CodePoints(SPINES, 5).of(2, 3), served, client))
                    .containsExactly(3, 3);
            assertThat(routeWith(new CodePoints(SPINES, 5).of(0, 0), served, client))
                    .containsExactly(1, 0);
            assertThat(routeWith(CodePoints.UNMARKED, served, client)).containsExactly(Steering.HASHED, 0);
        }
    }

    @Test
    void aMarkThatItsAgentNoLongerRenewsSteersNothing() throws IOException {
        try (Socket client = dial();
                Socket served = server.accept();
                DatagramChannel agent = DatagramChannel.open()) {
            MarkRenewal old = new MarkRenewal(port, 100, 1, System.nanoTime() - 100_000_000);
            agent.send(ByteBuffer.wrap(old.bytes()), server.getLocalSocketAddress());
            assertThat(routeWith(1, served, client)).containsExactly(Steering.HASHED, 0);

            MarkRenewal fresh = new MarkRenewal(port, 60_000, 1, System.nanoTime());
            agent.send(ByteBuffer.wrap(fresh.bytes()), server.getLocalSocketAddress());
            assertThat(routeWith(1, served, client)).containsExactly(1, 0);
        }
    }

    @Test
    void aServersResetIsNotTheEndOfItsData() throws IOException {
        try (Socket client = dial()) {
            try (Socket served = server.accept()) {
                served.setSoLinger(true, 0);
            }
            assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void aServerThatIsDownResetsItsClient() throws IOException {
        server.close();
        assertThatThrownBy(() -> {
                    try (Socket client = dial()) {
                        client.getInputStream().readAllBytes();
                    }
                })
                .isInstanceOf(SocketException.class);
    }

    private List<Integer> routeWith(int dscp, Socket served, Socket client) throws IOException {
        served.setTrafficClass(dscp << 2);
        served.getOutputStream().write(new byte[1000]);
        assertThat(client.getInputStream().readNBytes(1000)).hasSize(1000);
        return route;
    }

    private Socket dial() throws IOException {
        return new Socket(address(1, 1), port);
    }

    private String address(int view, int host) {
        return "127." + (100 + ports.slot()) + "." + view + "." + (1 + host);
    }

    private final class Leaves extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
            links.put(Packet.source(packet), context.channel());
            if (packet.readableBytes() > 1000) {
                route = List.of(Packet.label(packet), Packet.priority(packet));
            }
            Channel onward = links.get(Packet.destination(packet));
            if (onward != null && Packet.source(packet) != Packet.destination(packet)) {
                onward.writeAndFlush(packet.retain());
            }
        }
    }
}
