package io.foreflow.controller.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.settings.Address;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Token;
import io.foreflow.protocol.roster.RosterClient;
import io.foreflow.wire.roster.Order;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Joining with what people really give it. */
class AwkwardJoiningTest {
    @Test
    void aTokenWorksHoweverItWasSaved() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(1).start("")) {
            Path file = cluster.root.resolve("token.pem");
            String token = Files.readString(file);
            String ofWindows = "\uFEFF" + token.replace("\n", "\r\n");
            List<byte[]> forms = List.of(
                    ofWindows.getBytes(UTF_8),
                    token.indent(4).stripTrailing().getBytes(UTF_8),
                    ("# für alle\n" + token).getBytes(ISO_8859_1),
                    ofWindows.getBytes(UTF_16LE));

            for (int form = 0; form < forms.size(); form++) {
                Certificates read = Token.read(Files.write(file, forms.get(form)));
                assertThat(cluster.refusalOf(read, cluster.claim("a", "a")))
                        .as("form %d", form)
                        .isEmpty();
            }
        }
    }

    @Test
    void aSilentPortAndAStatusPortAreGivenUpAndNamed() throws Exception {
        try (JoinedCluster cluster = new JoinedCluster(1).start("");
                ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            List<Address> wrong = List.of(cluster.statuses.get(0), Address.loopback(silent.getLocalPort()));

            assertThatThrownBy(
                            () -> RosterClient.askAsOperator(wrong, cluster.certificates, Order.getDefaultInstance()))
                    .hasMessageContainingAll("no leader answers", wrong.get(0) + ": ", wrong.get(1) + ": ");
        }
    }
}
