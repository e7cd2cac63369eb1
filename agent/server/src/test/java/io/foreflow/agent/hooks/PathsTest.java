package io.foreflow.agent.hooks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.Fetch;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PathsTest {
    @Test
    void aClientFromLoopbackIsOnThisHost() {
        Paths paths = new Paths(3, Optional::empty, nowNanos -> 0);

        assertThat(paths.hostOf(new InetSocketAddress("127.0.0.1", 1))).isEqualTo(3);
        assertThat(paths.hostOf(new InetSocketAddress("::1", 1))).isEqualTo(3);
        assertThat(paths.hostOf(new InetSocketAddress("192.0.2.1", 1))).isEqualTo(Fetch.UNKNOWN_HOST);
    }
}
