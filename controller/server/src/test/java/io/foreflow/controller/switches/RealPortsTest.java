package io.foreflow.controller.switches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.foreflow.common.Processes;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.switches.PortSource.Port;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads this machine's loopback interface through iproute2 and through Net-SNMP's {@code snmpd}, both on the PATH. */
@Tag("long")
@Timeout(60)
class RealPortsTest {
    private static final String SECRET = "a-long-secret";
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    @TempDir
    Path directory;

    private Address address;
    private Process snmpd;

    @BeforeEach
    void startServer() throws IOException, InterruptedException {
        try (DatagramSocket probe = new DatagramSocket(0, LOOPBACK)) {
            address = Address.loopback(probe.getLocalPort());
        }
        Path settings = Files.writeString(directory.resolve("test.conf"), """
                rocommunity %1$s 127.0.0.1
                createUser foreflow SHA-256 %1$s AES %1$s
                rouser foreflow priv
                createUser umlaut SHA-256 geheim-größe9 AES geheim-größe9
                rouser umlaut priv
                """.formatted(SECRET));
        Path log = directory.resolve("log");
        ProcessBuilder builder = new ProcessBuilder(
                        "snmpd", "-f", "-Lo", "-I", "-smux", "-C", "-c", settings.toString(), "udp:" + address)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("SNMP_PERSISTENT_DIR", directory.toString());
        snmpd = builder.start();
        while (!Files.readString(log).contains("NET-SNMP version")) {
            assertThat(snmpd.isAlive()).as(Files.readString(log)).isTrue();
            Thread.sleep(50);
        }
    }

    @AfterEach
    void stopServer() {
        Processes.awaitEnd(snmpd.destroyForcibly());
    }

    @Test
    void everySourceSeesTheBytesThatAPortSends() throws IOException, InterruptedException {
        for (PortSource source : List.of(
                new LinuxPorts(List.of("lo"), Optional.empty()),
                snmp(Optional.empty(), SECRET, "lo"),
                snmp(Optional.of("foreflow"), SECRET, "lo"))) {
            Port before = source.read().get(0);
            assertThat(before.up()).isTrue();
            try (DatagramSocket socket = new DatagramSocket(0, LOOPBACK)) {
                for (int i = 0; i < 100; i++) {
                    socket.send(new DatagramPacket(new byte[50_000], 50_000, socket.getLocalSocketAddress()));
                }
            }
            // The server refreshes its counters every few seconds.
            while (source.read().get(0).sentBytes() - before.sentBytes() < 5_000_000) {
                Thread.sleep(250);
            }
        }
    }

    @Test
    void aPassphraseNeedNotBeAscii() throws IOException {
        assertThat(snmp(Optional.of("umlaut"), "geheim-größe9", "lo").read()).hasSize(1);
    }

    @Test
    void aSecretMayBeSavedOnWindows() throws IOException {
        assertThat(snmp(Optional.of("foreflow"), "\uFEFF" + SECRET + "\r", "lo").read())
                .hasSize(1);
    }

    @Test
    void aWrongNameOrSecretIsNamed() throws IOException {
        assertThatIOException()
                .isThrownBy(snmp(Optional.empty(), SECRET, "swp9")::read)
                .withMessageContainingAll("has no port 'swp9'", "lo");
        assertThatIOException()
                .isThrownBy(new LinuxPorts(List.of("swp9"), Optional.empty())::read)
                .withMessageContaining("no interface 'swp9'");
        for (Optional<String> user : List.of(Optional.<String>empty(), Optional.of("foreflow"), Optional.of("other"))) {
            assertThatIOException()
                    .isThrownBy(snmp(user, "another-secret", "lo")::read)
                    .withMessageContaining("refuses the user or the secret");
        }
    }

    private PortSource snmp(Optional<String> user, String secret, String port) throws IOException {
        Path file = Files.writeString(directory.resolve("secret"), secret + "\n");
        return new SnmpPorts(new ReporterConfig.Snmp(address, user, file), List.of(port));
    }
}
