package io.foreflow.controller.node;

import static org.awaitility.Awaitility.await;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.raft.Replica;
import io.foreflow.lab.fixtures.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Three whole controllers in this process, with no agents. Their admin token is the file {@code token}. */
public final class ThreeControllers implements AutoCloseable {
    private static final Ports PORTS = new Ports();
    private static final int REPLICAS = 3;

    public final List<Integer> statusPorts =
            Stream.generate(PORTS::next).limit(REPLICAS).toList();
    private final List<String> peers = Stream.generate(() -> "'127.0.0.1:" + PORTS.next() + "'")
            .limit(REPLICAS)
            .toList();
    private final Map<Integer, ControllerNode> nodes = new HashMap<>();

    /** They open whatever they stored in that directory before. */
    public void start(Path directory, String moreSettings) throws IOException, InterruptedException {
        Files.writeString(
                directory.resolve("topology.yaml"),
                "{spines: 1, nic: 1Gbit/s, uplink: 1Gbit/s, hosts: [{name: a, address: 127.0.0.1, rack: 0}]}");
        for (int id = 0; id < REPLICAS; id++) {
            Path file = Files.writeString(
                    directory.resolve("controller.yaml"), """
                    listen: 127.0.0.1:0
                    status: 127.0.0.1:%d
                    replica: {id: %d, peers: %s, directory: replica%2$d}
                    topology: topology.yaml
                    admin_token: token
                    """.formatted(statusPorts.get(id), id, peers) + moreSettings);
            nodes.put(
                    id,
                    new ControllerNode(
                            SettingsFile.read(file, ControllerConfig.class).value(), Replica::start));
        }
    }

    /** Waits for the id of the only one that leads. */
    public int leader() {
        return await().atMost(Duration.ofMinutes(1))
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(
                        () -> nodes.keySet().stream()
                                .filter(id -> node(id).status().leads())
                                .toList(),
                        leaders -> leaders.size() == 1)
                .get(0);
    }

    public URI leadersApi(String page) {
        return URI.create("http://127.0.0.1:" + statusPorts.get(leader()) + "/api/" + page);
    }

    ControllerNode node(int id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    public void stop(int id) {
        Objects.requireNonNull(nodes.remove(id)).close();
    }

    @Override
    public void close() {
        nodes.values().forEach(ControllerNode::close);
        nodes.clear();
    }
}
