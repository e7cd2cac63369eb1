package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.foreflow.common.tls.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RememberedShutOutIT {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Test
    void anAgentThatRestartsWithAStaleFileStillRefusesWhomItHadShutOut(@TempDir Path directory) throws Exception {
        Authority authority = Authority.in(directory.resolve("certs"));
        authority.issue(new NodeId(NodeId.Role.AGENT, 0));
        TlsFiles rightful = authority.issue(new NodeId(NodeId.Role.OPERATOR, 1));
        TlsFiles stolen = authority.issue(NodeId.OPERATOR);
        String stale = Files.readString(stolen.authority());
        authority.shutOut(NodeId.OPERATOR);
        try (AgentProcess host = new AgentProcess(directory)) {
            Process first = host.start(HostFiles.TLS);
            await().atMost(PATIENCE).until(() -> Files.exists(directory.resolve("state/accepted-trust.json")));

            Files.writeString(stolen.authority(), stale);
            first.destroyForcibly().waitFor();
            host.start(HostFiles.TLS);

            await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> assertThat(
                            status(host, rightful).body())
                    .contains("\"active\""));
            assertThatThrownBy(() -> status(host, stolen)).isInstanceOf(CompletionException.class);
        }
    }

    private static Reply status(AgentProcess host, TlsFiles caller) {
        try (StatusClient client = new StatusClient(Network.of(Optional.of(caller)), PATIENCE)) {
            return client.get(Address.loopback(host.files.statusPort), "/api/status")
                    .join();
        }
    }
}
