package io.foreflow.agent.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import picocli.CommandLine;

/** The operator's commands, against a status port that says what each test likes. */
class CommandsTest {
    private final StatusServer agent = new StatusServer();
    private final List<Map<String, String>> orders = new CopyOnWriteArrayList<>();
    private HostFiles host;
    private Path config;
    private volatile int number;

    @BeforeEach
    void install(@TempDir Path directory) throws IOException {
        host = new HostFiles(directory);
        config = host.agentConfig("");
        agent.json("/api/status", Runnable::run, () -> Map.of("host", number))
                .json("/api/problems", Runnable::run, List::of)
                .action("/api/mode", Runnable::run, query -> {
                    orders.add(query);
                    return Reply.text(Reply.OK, "observe");
                });
    }

    @AfterEach
    void close() throws IOException {
        agent.close();
        host.close();
    }

    @Test
    void noAnswerIsNotTakenForNoProblem() throws InterruptedException {
        listen();
        assertThat(status()).isTrue();
        agent.json("/api/problems", never -> {}, List::of);
        assertThat(status()).isFalse();
    }

    @Test
    void anotherHostsAgentIsLeftAlone() throws InterruptedException {
        listen();
        number = 1;
        assertThat(status()).isFalse();
        setMode();
        assertThat(orders).as("the order says whom it is for").singleElement().matches(query -> "0"
                .equals(query.get("host")));
    }

    @Test
    void aNameInAnyLetterCaseMeansTheEntryThatIsInService() throws IOException {
        listen();
        host.write("topology.yaml", """
                uplink: 1Gbit/s
                hosts: [{name: a, address: 127.0.0.1, rack: 0}, {name: a, address: 127.0.0.1, rack: 1, retired: true}]""");

        setMode("--host", "A");

        assertThat(orders).map(query -> query.get("host")).containsExactly("0");
    }

    @Test
    void allIsRefusedWithNoHostInService() throws IOException {
        host.write(
                "topology.yaml", "{uplink: 1Gbit/s, hosts: [{name: a, address: 127.0.0.1, rack: 0, retired: true}]}");

        assertThat(setMode("--all")).isNotZero();
    }

    @Test
    void setModeRefusesAnAgentWithAnotherHostsCertificate() throws IOException {
        Path certificates = Files.createDirectory(host.directory.resolve("certs"));
        Authority authority = Authority.in(certificates);
        authority.issue(NodeId.OPERATOR);
        Network network = Network.of(Optional.of(authority.issue(new NodeId(NodeId.Role.AGENT, 1))));
        agent.listen(Optional.of(Address.loopback(host.statusPort)), network, Optional.empty());
        host.agentConfig("tls: {authority: certs/authority.pem, certificate: certs/agent0.pem, key: certs/agent0.key}");
        assertThat(setMode("--certs", certificates.toString())).isOne();
        assertThat(orders).isEmpty();
    }

    @Test
    @StdIo
    void aVerdictTellsAnAgentThatMeasuresNothingFromOneThatDoesNotAnswer(StdErr said) {
        assertThat(verdict()).isOne();
        assertThat(said.capturedString()).containsOnlyOnce("no answer");
        listen();
        assertThat(verdict()).isOne();
        assertThat(said.capturedString()).containsOnlyOnce("no answer").containsOnlyOnce("measures nothing");
    }

    @Test
    @StdIo
    void longCellsStayUnderTheirHeadings(StdOut said) throws InterruptedException {
        agent.json(
                "/api/status",
                Runnable::run,
                () -> Map.of(
                        "host",
                        0,
                        "mode",
                        "pass-through",
                        "trial",
                        List.of("app"),
                        "traffic",
                        Map.of("observed_bytes", 500, "unlabelled_bytes", 500)));
        listen();

        assertThat(status()).isTrue();
        String[] lines = said.capturedLines();
        assertThat(lines[1].substring(lines[0].indexOf("UNMANAGED"))).startsWith("50% observed, 50% not matched");
        assertThat(lines[1].substring(lines[0].indexOf("HEALTH"))).isEqualTo("ok");
    }

    private int verdict() {
        return new CommandLine(new VerdictCommand()).execute("--config", config.toString());
    }

    private void listen() {
        agent.listen(
                Optional.of(Address.loopback(host.statusPort)),
                Network.PLAIN,
                Optional.of(host.directory.resolve("state/admin.token")));
    }

    private boolean status() throws InterruptedException {
        return FleetStatus.show(CommandLine.populateCommand(new Targets(), "--config", config.toString()));
    }

    private int setMode(String... more) {
        return new CommandLine(new ModeCommand())
                .execute(Stream.concat(Stream.of("observe", "--config", config.toString()), Stream.of(more))
                        .toArray(String[]::new));
    }
}
