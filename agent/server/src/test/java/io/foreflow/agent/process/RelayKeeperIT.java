package io.foreflow.agent.process;

import static org.awaitility.Awaitility.await;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.protocol.relay.RackRelay;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayKeeperIT {
    private static final Topology TOPOLOGY =
            SettingsFile.parse("{uplink: 10Gbit/s, hosts: [{name: h0, address: 127.0.0.1, rack: 0}]}", Topology.class);

    private static final Ports PORTS = new Ports();

    private final RelayKeeper keeper = new RelayKeeper();

    @Test
    void aRelayIsStartedReplacedWhenItDiesAndEndedWhenTheSettingsDropIt() throws IOException {
        int port = PORTS.next();
        AgentConfig relaying = settings("{via: [%d], listen: %<d}".formatted(port));
        try {
            keeper.follow(relaying, TOPOLOGY);
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> isListening(port));
            ProcessHandle first = relays().get(0);

            keeper.follow(relaying, TOPOLOGY);
            await().during(Duration.ofMillis(300)).until(first::isAlive);

            first.destroyForcibly();
            first.onExit().join();
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> isListening(port));
        } finally {
            keeper.follow(settings("{}"), TOPOLOGY);
        }
        await().until(() -> relays().isEmpty());
    }

    private static AgentConfig settings(String relay) {
        return SettingsFile.parse(
                "{host: 0, topology: t, framework: {disks: [disk]}, controllers: [7600], relay: " + relay + "}",
                AgentConfig.class);
    }

    private static boolean isListening(int port) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return socket.isConnected();
        }
    }

    private static List<ProcessHandle> relays() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains(RackRelay.PROCESS_MARK))
                .toList();
    }
}
