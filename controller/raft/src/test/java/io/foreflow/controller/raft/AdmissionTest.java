package io.foreflow.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.net.OperatorClient;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets in at a replica's port. */
class AdmissionTest {
    @TempDir
    Path root;

    private Network as(String node) {
        try {
            return Network.of(Optional.of(
                    Authority.in(root.resolve("certs")).issue(NodeId.parse(node).orElseThrow())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void replicatesOverMutualTlsAndAnswersOnlyOperators() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> as("controller" + id)).startAll();
                OperatorClient operator = new OperatorClient(as("operator0"));
                OperatorClient agent = new OperatorClient(as("agent0"))) {
            cluster.commit(1, 1 << 20);
            Address first = cluster.addresses().get(0);

            assertThat(operator.ask(first)).isPresent();
            assertThat(agent.ask(first)).isEmpty();
            assertThat(agent.tellOfMove(first, 1, first)).isEmpty();
            assertThat(cluster.directory(0)).isDirectoryNotContaining("glob:**moved*");
        }
    }

    @Test
    void anAgentsCertificateDoesNotMakeAReplica() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> as(id == 2 ? "agent2" : "controller" + id))) {
            cluster.startAll();

            LocalCluster.soon()
                    .during(Duration.ofSeconds(1))
                    .until(() -> cluster.member(0).replica().status().awaited().equals(List.of(2)));
            assertThat(cluster.member(2).replica().status().awaited()).containsExactly(0, 1);
        }
    }

    @Test
    void aMalformedFrameClosesOnlyItsConnection() throws IOException {
        try (LocalCluster cluster = new LocalCluster(root, 1, id -> Network.PLAIN).startAll()) {
            Address address = cluster.addresses().get(0);
            Random random = new Random(1);
            for (int attempt = 0; attempt < 50; attempt++) {
                byte[] body = new byte[1 + random.nextInt(64)];
                random.nextBytes(body);
                try (Socket socket = new Socket(address.host(), address.port())) {
                    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
                    out.writeInt(attempt % 5 == 0 ? Integer.MAX_VALUE : body.length);
                    out.write(body);
                    socket.setSoTimeout(5000);
                    socket.getInputStream().readAllBytes();
                } catch (SocketException reset) {
                    // Closed with our bytes unread.
                }
            }

            cluster.commit(1, 4);
            assertThat(cluster.member(0).failure()).isNotDone();
        }
    }
}
