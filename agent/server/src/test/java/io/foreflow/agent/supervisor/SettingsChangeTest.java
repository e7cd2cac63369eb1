package io.foreflow.agent.supervisor;

import static io.foreflow.agent.server.HostFiles.answering;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Authority;
import io.foreflow.common.net.Ports;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the tables, {@code A B SPARK} is a service's {@code port}, {@code listen} and {@code server}. A to D are free ports. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SettingsChangeTest {
    private final Ports free = new Ports();
    private final Socket closed = new Socket();
    private final Map<String, ServerSocket> servers = new HashMap<>();
    private final Map<String, Integer> ports = new HashMap<>();
    private final SupervisorClient noSupervisor = new SupervisorClient();
    private Path directory;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        directory = temporary;
        NodeId node = new NodeId(NodeId.Role.AGENT, 0);
        Authority.in(directory.resolve("sound")).issue(node);
        Authority.in(directory.resolve("expired"))
                .signingFor(Duration.ofSeconds(-2))
                .issue(node);
        servers.put("SPARK", answering(""));
        servers.put("SPARK2", answering(""));
        servers.put("HADOOP", answering("HTTP/1.1 400 Bad Request"));
        servers.put("PAGE", answering("HTTP/1.1 200 OK"));
        servers.put("HUNG", new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        servers.forEach((name, server) -> ports.put(name, server.getLocalPort()));
        closed.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        ports.put("DOWN", closed.getLocalPort());
        Stream.of("A", "B", "C", "D", "S").forEach(name -> ports.put(name, free.next()));
    }

    @AfterAll
    void stop() throws IOException {
        for (ServerSocket server : servers.values()) {
            server.close();
        }
        closed.close();
        free.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # before                     | after                        | refusal
            A A SPARK                    | A A SPARK                    |
            A A SPARK                    | A A SPARK2                   |
            A A SPARK                    | B B SPARK                    |
            A A SPARK                    | B B HADOOP, A A SPARK        |
            A A SPARK                    | A A DOWN                     | takes no connections
            A A SPARK                    | A A HUNG                     | answers nothing
            A A SPARK                    | A A HADOOP                   | another kind
            A A SPARK                    | A A A                        | the agent itself
            A A SPARK                    | A B SPARK                    | nothing would listen
            A A SPARK                    | A A SPARK, B PAGE HADOOP     | cannot listen
            A A SPARK                    | A A HADOOP, B B SPARK        | another kind
            A A SPARK                    | B 0.0.0.0:A HADOOP           | another kind
            A A SPARK                    | B B HADOOP                   |
            A A SPARK                    | B B DOWN                     | takes no connections
            A A SPARK                    | C C DOWN, B B SPARK          |
            A A SPARK, B B HADOOP        | B B HADOOP, A A SPARK        |
            A A SPARK, B B HADOOP        | B B HADOOP                   |
            A A SPARK, B B HADOOP        | A A HADOOP, B B HADOOP       | another kind
            7337 A SPARK, 13562 B HADOOP | 7337 A HADOOP, 13562 B SPARK | another kind
            7337 A HADOOP, 13562 B SPARK | 7337 A SPARK, 13562 B HADOOP |
            A 0.0.0.0:A SPARK            | A A SPARK                    | no reducer would reach
            A 0.0.0.0:A SPARK            | B B SPARK2                   | no reducer would reach
            A 0.0.0.0:A SPARK            | B 0.0.0.0:B SPARK            |
            A 0.0.0.0:A B                | A B A                        |
            A A SPARK                    | A 0.0.0.0:A SPARK            |
            A A SPARK                    | A ~ SPARK                    | nothing would listen
            A A SPARK                    | ''                           | no service
            A A DOWN                     | A A SPARK                    |
            A A DOWN                     | A A C                        |
            A A DOWN                     | A A PAGE                     | another kind
            A A PAGE                     | A A SPARK                    |
            A A SPARK                    | A A SPARK, B A HADOOP        | listens twice
            A A SPARK                    | A 0.0.0.0:A SPARK, B A DOWN  | listens twice
            A A SPARK, C B HADOOP        | A B SPARK, C A HADOOP        | another kind
            A A SPARK, B B SPARK2        | A B SPARK, B A SPARK2        | another service's
            A A DOWN, B B C              | A B DOWN, B A C              | another service's
            A B SPARK, B A HADOOP        | A A SPARK, B B HADOOP        |
            A B SPARK                    | A C SPARK                    |
            A B SPARK                    | A ~ SPARK                    | needs its 'listen'
            A 127.0.9.15:A A             | A 127.0.9.15:B A             | nothing would listen
            A 127.0.9.15:A A             | A 0.0.0.0:A A                | the agent itself
            """)
    void clientsAreNeverGivenUp(String before, String after, @Nullable String refusal) throws IOException {
        for (Occasion occasion : Occasion.values()) {
            expect(config(before, "status: S"), config(after, "status: S"), occasion, refusal);
        }
    }

    /** The last settings have {@code A A SPARK, 13562 B HADOOP}, with no front and {@code C} as the proxy's listen. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # services                | proxy                       | refused from    | refusal
            A A SPARK, 13562 B HADOOP | listen: C, front: D         |                 |
            A A SPARK, 13562 B HADOOP | listen: D, front: C         |                 |
            A A SPARK, 13562 B HADOOP | listen: C, front: B         | START           | listens twice
            A A SPARK, 13562 B HADOOP | listen: C, front: 0.0.0.0:A | START           | listens twice
            A A SPARK, 13562 B HADOOP | listen: C, front: C         | START           | listens twice
            A A SPARK, 13562 B HADOOP | listen: A                   | START           | listens twice
            A A SPARK, 13562 B HADOOP | listen: C, front: HADOOP    | START           | a service's 'server'
            A A SPARK, 13562 B HADOOP | listen: C, front: S         | OPERATORS_DRAIN | a port of its own
            A A SPARK, 13562 B HADOOP | listen: S                   | OPERATORS_DRAIN | a port of its own
            A A SPARK, 13562 C HADOOP | listen: B                   | START           | nothing would listen
            A A SPARK, 13562 B HADOOP | listen: 0, front: D         | START           | a port of its own
            """)
    void theProxyTakesNoOtherPort(
            String services, String proxy, @Nullable Occasion refusedFrom, @Nullable String refusal)
            throws IOException {
        String more = ", proxy: {%s, ports: [13562], agent_port: B}";
        AgentConfig before = config("A A SPARK, 13562 B HADOOP", more.formatted("listen: C"), "status: S");
        AgentConfig after = config(services, more.formatted(proxy), "status: S");
        expectFrom(before, after, refusedFrom, refusal);
    }

    /** Each side has its services, and then the proxy's {@code agent_port}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # before                  |   | after                                 |   | refusal
            A A SPARK, 13562 B HADOOP | B | B B SPARK, 13562 A HADOOP             | A | another kind
            A A SPARK, 13562 B SPARK2 | B | B B SPARK, 13562 A SPARK2             | A | another service's
            A A DOWN, 13562 B C       | B | B B DOWN, 13562 A C                   | A | another service's
            A B DOWN, 13562 A C       | A | A A DOWN, 13562 B C                   | B |
            A A SPARK, 13562 B HADOOP | B | C C SPARK, 13562 D HADOOP             | D |
            A A SPARK, 13562 B HADOOP | B | A A SPARK, 13562 C HADOOP, D B HADOOP | C |
            """)
    void listensDoNotChangePlacesThoughTheirKeysDo(
            String before, String portBefore, String after, String portAfter, @Nullable String refusal)
            throws IOException {
        String proxy = ", proxy: {listen: 0, ports: [13562], agent_port: %s}";
        expectFrom(
                config(before, proxy.formatted(portBefore), "status: S"),
                config(after, proxy.formatted(portAfter), "status: S"),
                refusal == null ? null : Occasion.START,
                refusal);
    }

    /** The last settings have {@code A A SPARK, B B DOWN}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # services            | tls before | after   | status | refused from     | refusal
            A A SPARK, B B DOWN   | sound      | sound   | C      |                  |
            A A SPARK, B B DOWN   | expired    | sound   | S      |                  |
            A A SPARK, B B DOWN   | sound      | expired | S      | START            | expired
            A A SPARK, B B DOWN   | sound      | sound   | PAGE   | START            | cannot listen
            A A SPARK, B B DOWN   | sound      | sound   | A      | START            | a port of its own
            B B DOWN, A A SPARK   | sound      | sound   | PAGE   | START            | cannot listen
            A A SPARK, B B DOWN   | expired    | expired | S      | UNATTENDED_DRAIN | expired
            A A SPARK, B B DOWN   | sound      | sound   |        | UNATTENDED_DRAIN | no command could
            C C SPARK, B B DOWN   | expired    | expired | S      | OPERATORS_DRAIN  | expired
            A A SPARK, B B C      | expired    | expired | S      | OPERATORS_DRAIN  | expired
            A A SPARK2, B B DOWN  | expired    | expired | S      | OPERATORS_DRAIN  | expired
            A A SPARK, B B HADOOP | sound      | sound   | PAGE   | OPERATORS_DRAIN  | cannot listen
            C C SPARK, B B DOWN   | sound      | sound   | PAGE   | OPERATORS_DRAIN  | cannot listen
            C C SPARK, B B DOWN   | sound      | sound   |        | OPERATORS_DRAIN  | no command could
            """)
    void commandsAreGivenUpOnlyForClients(
            String services,
            String tlsBefore,
            String tlsAfter,
            @Nullable String status,
            @Nullable Occasion refusedFrom,
            @Nullable String refusal)
            throws IOException {
        String tls = "tls: {authority: %s/authority.pem, certificate: %<s/agent0.pem, key: %<s/agent0.key}\n";
        AgentConfig before = config("A A SPARK, B B DOWN", tls.formatted(tlsBefore) + "status: S");
        AgentConfig after = config(services, tls.formatted(tlsAfter) + (status == null ? "" : "status: " + status));
        expectFrom(before, after, refusedFrom, refusal);
    }

    private void expectFrom(
            AgentConfig before, AgentConfig after, @Nullable Occasion refusedFrom, @Nullable String refusal) {
        for (Occasion occasion : Occasion.values()) {
            expect(
                    before,
                    after,
                    occasion,
                    refusedFrom != null && occasion.compareTo(refusedFrom) >= 0 ? refusal : null);
        }
    }

    private void expect(AgentConfig before, AgentConfig after, Occasion occasion, @Nullable String refusal) {
        // No machine has this address, and nothing connects to it.
        Topology topology = SettingsFile.parse(
                "{uplink: 1Gbit/s, hosts: [{name: w0, address: 192.0.2.99, rack: 0}]}", Topology.class);
        HostSettings settings = new HostSettings(after, topology, Optional.empty());
        ThrowingCallable check = () -> new SettingsChange(Optional.of(before), noSupervisor).check(settings, occasion);
        if (refusal == null) {
            assertThatNoException().as("%s", occasion).isThrownBy(check);
        } else {
            assertThatThrownBy(check, "%s", occasion).hasMessageContaining(refusal);
        }
    }

    private AgentConfig config(String services, String more) throws IOException {
        return config(services, "", more);
    }

    private AgentConfig config(String services, String proxy, String more) throws IOException {
        String text = "host: 0\ntopology: topology.yaml\nframework_conf: conf\n%s\ngateway: {services: [%s]%s}"
                .formatted(
                        more,
                        Stream.of(services.split(", ", 0))
                                .filter(service -> !service.isEmpty())
                                .map(service -> "{port: %s, listen: %s, server: %s}"
                                        .formatted((Object[]) service.split(" ", 0)))
                                .collect(Collectors.joining(", ")),
                        proxy);
        Path file = Files.writeString(
                directory.resolve("agent.yaml"),
                Pattern.compile("[A-Z]+2?").matcher(text).replaceAll(name -> String.valueOf(ports.get(name.group()))));
        return SettingsFile.read(file, AgentConfig.class).value();
    }
}
