package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Any user of a machine can take a port or a socket's name while it is free. */
class OtherUserTest {
    private final List<Process> neighbours = new ArrayList<>();

    @TempDir
    Path directory;

    @BeforeEach
    void needRoot() {
        assumeTrue("root".equals(System.getProperty("user.name")), "needs root, to run a process as another user");
    }

    @AfterEach
    void stop() {
        neighbours.forEach(Process::destroyForcibly);
    }

    @Test
    void theHolderOfAStatusPortIsSentNothing() throws IOException {
        Optional<Path> token = Optional.of(Files.writeString(directory.resolve("admin.token"), "secret"));
        BufferedReader told = asNobody("""
                $port = IO::Socket::INET->new(LocalAddr => '127.0.0.1', Listen => 1); print $port->sockport, "\\n";
                $link = $port->accept; sysread($link, $request, 4096);
                print $link "HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"; print length($request), "\\n";
                """);
        Address status = Address.loopback(Integer.parseInt(told.readLine()));

        try (StatusClient client = new StatusClient(Network.PLAIN, Duration.ofSeconds(60))) {
            assertThatThrownBy(client.post(status, "/api/mode", token)::join)
                    .hasMessageContaining("is held by user 65534");
        }
        assertThat(told.readLine()).isEqualTo("0");
    }

    @Test
    void anAgentClaimsItsHostAndStillKeepsOutASecond() throws IOException {
        HostFiles host = new HostFiles(directory);
        AgentConfig settings = SettingsFile.read(
                        host.agentConfig("controllers: [" + host.port + "]"), AgentConfig.class)
                .value();
        hold(HostClaim.stemOf(settings) + UUID.randomUUID());

        HostClaim.take(settings);
        assertThatThrownBy(() -> HostClaim.take(settings)).hasMessageContaining("already host 0");
    }

    private void hold(String name) throws IOException {
        assertThat(asNobody("""
                        socket(HELD, AF_UNIX, SOCK_STREAM, 0);
                        bind(HELD, pack('S', AF_UNIX) . "\\0%s") && listen(HELD, 8) or die $!; print "held\\n"; <STDIN>;
                        """.formatted(name)).readLine()).isEqualTo("held");
    }

    private BufferedReader asNobody(String perl) throws IOException {
        Process process = new ProcessBuilder(
                        "setpriv",
                        "--reuid=65534",
                        "--regid=65534",
                        "--clear-groups",
                        "perl",
                        "-MIO::Socket",
                        "-e",
                        "$| = 1; " + perl)
                .redirectErrorStream(true)
                .start();
        neighbours.add(process);
        return process.inputReader();
    }
}
