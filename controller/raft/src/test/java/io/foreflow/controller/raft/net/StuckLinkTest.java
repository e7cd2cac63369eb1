package io.foreflow.controller.raft.net;

import static org.awaitility.Awaitility.await;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.wire.replica.PeerMessage;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class StuckLinkTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final ExecutorService copiers = Executors.newCachedThreadPool();
    private final FirstMessage replica = new FirstMessage();

    @Test
    void aLinkThatHearsKeepalivesButDeliversNothingIsDialledAgain() throws Exception {
        EventLoopGroup loop = Network.eventLoops("link", 1);
        Address address = Address.loopback(new Ports().next());
        try (PeerServer server = new PeerServer(1, 3, replica);
                ServerSocket path = new ServerSocket(0, 1, LOOPBACK)) {
            server.listen(Network.PLAIN, address);
            copiers.submit(() -> {
                for (boolean first = true; ; first = false) {
                    carry(path.accept(), new Socket(LOOPBACK, address.port()), first);
                }
            });
            Address front = Address.loopback(path.getLocalPort());
            PeerLink link =
                    new PeerLink(Network.PLAIN, loop.next(), Frames.hello(0, 3), 1, front, Duration.ofMillis(300));
            link.start(generation -> {});
            try {
                await().atMost(Duration.ofSeconds(30)).until(() -> {
                    link.send(PeerMessage.newBuilder()
                            .addAllGenerations(List.of(0L, 0L, 0L))
                            .setPing(1)
                            .build());
                    return replica.first.isDone();
                });
            } finally {
                link.close();
            }
        } finally {
            copiers.shutdownNow();
            Network.stop(loop);
        }
    }

    /** A stuck connection carries everything back, but only the greeting forth. */
    private void carry(Socket caller, Socket callee, boolean stuck) throws IOException {
        int greetingBytes = Integer.BYTES + Frames.hello(0, 3).getSerializedSize();
        callee.getOutputStream().write(caller.getInputStream().readNBytes(greetingBytes));
        copiers.submit(() -> {
            try (caller;
                    callee) {
                return callee.getInputStream().transferTo(caller.getOutputStream());
            }
        });
        if (!stuck) {
            copiers.submit(() -> caller.getInputStream().transferTo(callee.getOutputStream()));
        }
    }
}
