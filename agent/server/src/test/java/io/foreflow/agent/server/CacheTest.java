package io.foreflow.agent.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CacheTest {
    @Test
    void thePageCacheSaysWhetherTheWholeRangeWasThere(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("data"), new byte[3_000_000]);
        Cache cache = new PageCache();
        assertThat(cache.read(file, 1, 2_999_999).join()).isTrue();
        assertThat(cache.read(file, 2, 2_999_999).join()).isFalse();
        assertThat(cache.read(directory.resolve("deleted"), 0, 1).join()).isFalse();
    }

    @Test
    void aRemoteCacheThatBabblesOrDiesFailsItsReadsAndIsDialledAgain() throws IOException {
        EventLoop loop = Network.eventLoops("test", 1).next();
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Cache cache = new RemoteCache(loop, Address.loopback(server.getLocalPort()));
            String[] answers = {"nonsense\n", "x".repeat(100), "", "refused 4\n", "done 5\n"};
            for (int id = 1; id <= answers.length; id++) {
                CompletableFuture<Boolean> read = CompletableFuture.supplyAsync(
                                () -> cache.read(Path.of("/a b"), 7, 9), loop)
                        .join();
                try (Socket link = server.accept()) {
                    assertThat(new BufferedReader(new InputStreamReader(link.getInputStream(), UTF_8)).readLine())
                            .isEqualTo("read " + id + " 7 9 /a b");
                    link.getOutputStream().write(answers[id - 1].getBytes(UTF_8));
                    link.shutdownOutput();
                    assertThat(link.getInputStream().read()).isEqualTo(-1);
                }
                assertThat(read.join()).isEqualTo(id == answers.length);
            }
        } finally {
            Network.stop(loop);
        }
    }
}
