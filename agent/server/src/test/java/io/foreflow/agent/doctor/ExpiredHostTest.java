package io.foreflow.agent.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.ClusterPolicy;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.RosterAnswer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiredHostTest {
    @Test
    void aHostOfATopologyFileIsToldTheWholeCommand(@TempDir Path directory) throws IOException {
        NodeId node = new NodeId(NodeId.Role.AGENT, 0);
        Findings findings = new Findings();

        new CertificateChecks(false)
                .run(
                        Authority.in(directory).issue(node),
                        node,
                        List.of(),
                        Instant.now().plus(Duration.ofDays(800)),
                        findings);

        assertThat(findings.all().toString()).contains("'foreflow certs --out . --renew agent0'");
    }

    @Test
    void aJoinedHostIsToldToGetATokenAndItsAgentsPortIsNotBlamed(@TempDir Path directory) throws IOException {
        try (HostFiles host = new HostFiles(directory);
                ServerSocket agent = new ServerSocket(host.statusPort, 1, InetAddress.getLoopbackAddress())) {
            Path state = directory.resolve("joined");
            TlsFiles issued = Authority.in(state).issue(new NodeId(NodeId.Role.AGENT, 0));
            Files.move(issued.certificate(), state.resolve("host-a.pem"));
            Files.move(issued.key(), state.resolve("host-a.key"));
            Roster roster = new Roster(
                    1,
                    List.of(Member.newBuilder()
                            .setName("a")
                            .setAddress("127.0.0.1")
                            .setVersion(1)
                            .build()),
                    ClusterPolicy.newBuilder()
                            .setNicBytesPerSecond(1)
                            .setUplinkBytesPerSecond(1)
                            .setVersion(1)
                            .build());
            Files.write(
                    state.resolve("roster"),
                    RosterAnswer.newBuilder()
                            .setChange(roster.since(0))
                            .setChecksum(roster.checksum())
                            .build()
                            .toByteArray());
            host.write(
                    "joins.yaml",
                    "{join: {token: token.pem, name: a}, controllers: [%d], status: %<d, framework: {disks: [disk]}, state: joined, hook: hook}"
                            .formatted(agent.getLocalPort()));

            Findings findings = DoctorCommand.examine(
                    SettingsFile.read(directory.resolve("joins.yaml"), AgentConfig.class)
                            .value(),
                    FileChecks.Kernel.RUNNING,
                    Instant.now().plus(Duration.ofDays(800)));

            assertThat(findings.all().toString())
                    .contains("expired at", "foreflow token")
                    .doesNotContain("--renew", "cannot listen");
        }
    }
}
