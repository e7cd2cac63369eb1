package io.foreflow.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.Network;
import io.foreflow.controller.raft.net.OperatorClient;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BusyOperatorTest {
    @Test
    void aReplicaIsNotBlamedForTheTimeThatTheCommandItselfTakes(@TempDir Path root) {
        EventLoopGroup loop = Network.eventLoops("operator", 1);
        try (LocalCluster cluster = new LocalCluster(root, 1, id -> Network.PLAIN).startAll();
                OperatorClient client = new OperatorClient(Network.PLAIN, loop)) {
            cluster.leader();
            var unused = loop.submit(() -> {
                Thread.sleep(3500);
                return 0;
            });

            assertThat(client.ask(cluster.addresses().get(0))).isPresent();
        }
    }
}
