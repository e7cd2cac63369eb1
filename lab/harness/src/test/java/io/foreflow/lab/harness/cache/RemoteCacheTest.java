package io.foreflow.lab.harness.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.server.Cache;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RemoteCacheTest {
    @Test
    void aRemoteCacheThatBabblesOrDiesFailsItsReadsAndIsDialledAgain() throws IOException {
        EventLoop loop = Network.eventLoops("test", 1).next();
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Cache cache = new RemoteCache(loop, Address.loopback(server.getLocalPort()), 0);
            String[] answers = {"nonsense\n", "x".repeat(100), "", "refused 4\n", "done 5\n"};
            for (int id = 1; id <= answers.length; id++) {
                CompletableFuture<Long> read = CompletableFuture.supplyAsync(
                                () -> cache.load(new Cache.Range(0, Path.of("/a b"), 7, 9)), loop)
                        .join();
                try (Socket link = server.accept()) {
                    assertThat(new BufferedReader(new InputStreamReader(link.getInputStream(), UTF_8)).readLine())
                            .isEqualTo("read " + id + " 7 9 /a b");
                    link.getOutputStream().write(answers[id - 1].getBytes(UTF_8));
                    link.shutdownOutput();
                    assertThat(link.getInputStream().read()).isEqualTo(-1);
                }
                assertThat(read.join()).isEqualTo(id == answers.length ? 9 : -1);
            }
        } finally {
            Network.stop(loop);
        }
    }
}
