package io.foreflow.agent.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoctorTest {
    private HostFiles host;
    private Instant now = Instant.now();
    private String fileSystem = "ext4";

    @BeforeEach
    void install(@TempDir Path directory) throws IOException {
        host = new HostFiles(directory);
        host.write("inotify/max_user_watches", "100000\n");
        host.write("inotify/max_queued_events", "16384\n");
    }

    @AfterEach
    void close() throws IOException {
        host.close();
    }

    @Test
    void aSoundHostHasNoProblems() throws IOException {
        assertThat(problems("")).isEmpty();
    }

    @Test
    void aHostThatHasNotJoinedIsToldWhatMayKeepItOut() throws IOException {
        host.write(
                "joins.yaml",
                "{join: {token: token.pem}, controllers: [%d], framework: {disks: [missing]}, state: state}"
                        .formatted(host.statusPort));
        assertThat(problemsOf(host.directory.resolve("joins.yaml")).toString())
                .contains("has not joined", "no controller answers at", "FAIL cannot read the disk");
    }

    @Test
    void namesATakenPort() throws IOException {
        try (ServerSocket taken = new ServerSocket(host.statusPort, 1, InetAddress.getLoopbackAddress())) {
            assertProblems("", "FAIL cannot listen on 127.0.0.1:" + taken.getLocalPort());
        }
    }

    @Test
    void failsForAnAgentThatHasRunAndIsDeadOrHung() throws IOException {
        host.write("state/shuffles", "");
        assertProblems("", "FAIL the agent is not running");
        try (ServerSocket hung = new ServerSocket(host.statusPort, 50, InetAddress.getLoopbackAddress())) {
            assertProblems("", "FAIL the agent does not answer at 127.0.0.1:" + hung.getLocalPort());
        }
    }

    @Test
    void namesMissingAndSharedDisksAndLowWatchLimits() throws IOException {
        host.write("inotify/max_user_watches", "8192\n");
        assertProblems(
                "framework: {disks: [disk, work, missing], logs: [work]}",
                "are on one device",
                "FAIL cannot read the disk",
                "sysctl fs.inotify.max_user_watches=12480",
                "NOTE tasks get no hook");
    }

    @ParameterizedTest
    @CsvSource({
        "zfs, cannot read ahead",
        "tmpfs, nothing to gain",
        "overlay, cannot judge",
        "btrfs, noticed late",
        "nfs4, not been tried"
    })
    void namesAFileSystemThatDefeatsTheAgent(String type, String drawback) throws IOException {
        fileSystem = type;
        assertProblems("", drawback);
    }

    @Test
    void namesATimeoutThatAHoldMayReach() throws IOException {
        host.write("conf/spark-defaults.conf", "spark.shuffle.service.enabled true\nspark.network.timeout 20");

        assertProblems("", "spark.network.timeout is close");
    }

    @Test
    void namesCertificatesThatAreAnothersOrForeignOrExpired() throws IOException {
        Authority authority = Authority.in(host.directory.resolve("certs"));
        authority.issue(new NodeId(NodeId.Role.AGENT, 0));
        authority.issue(new NodeId(NodeId.Role.AGENT, 1));
        Authority.in(host.directory.resolve("other"));
        String tls = "tls: {authority: %s/authority.pem, certificate: certs/agent%d.pem, key: certs/agent%<d.key}";

        assertThat(problems(tls.formatted("certs", 0))).isEmpty();
        assertProblems(tls.formatted("certs", 1), "is for CN=agent1");
        assertProblems(tls.formatted("certs", 2), "cannot use the files");
        assertProblems(tls.formatted("other", 0), "is not signed by");
        now = now.plus(Duration.ofDays(20 * 365));
        assertProblems(tls.formatted("certs", 0), "agent0.pem expired at");
    }

    @Test
    void doesNotBlameCertificatesForAPausedController() throws IOException {
        Authority.in(host.directory.resolve("certs")).issue(new NodeId(NodeId.Role.AGENT, 0));
        try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            assertThat(
                            problems(
                                    "controllers: [" + paused.getLocalPort() + "]\n"
                                            + "tls: {authority: certs/authority.pem, certificate: certs/agent0.pem, key: certs/agent0.key}"))
                    .singleElement()
                    .asString()
                    .startsWith("WARN controller0")
                    .contains("does not answer");
        }
    }

    @Test
    void knowsThatOnYarnHadoopsFilesChooseSparksPort() throws IOException {
        host.write("conf/spark-env.sh", "HADOOP_CONF_DIR=" + host.directory.resolve("hadoop"));
        host.write(
                "hadoop/yarn-site.xml",
                "<configuration><property name='spark.shuffle.service.port' value='%d'/></configuration>"
                        .formatted(host.server.getLocalPort()));
        host.write("hadoop/yarn-env.sh", "YARN_NODEMANAGER_OPTS=\"$(foreflow hook)\"");
        String defaults =
                "spark.master yarn\nspark.shuffle.service.enabled true\n%sspark.shuffle.service.port " + host.port;
        String framework = "framework: {name: spark, disks: [disk], logs: [work]}";
        host.write("conf/spark-defaults.conf", defaults.formatted(""));
        assertProblems(framework);
        host.write("conf/spark-defaults.conf", defaults.formatted("spark.hadoop."));
        assertProblems(framework, "FAIL Spark's executors fetch from port " + host.port);
    }

    @Test
    void failsForARunningAgentThatHasProblemsOrNoLease() throws IOException {
        try (StatusServer agent = new StatusServer()
                        .json("/api/status", Runnable::run, () -> Map.of("mode", "active", "host", 0))
                        .json("/api/problems", Runnable::run, () -> List.of("The disk is full"))
                        .listen(Optional.of(Address.loopback(host.statusPort)), Network.PLAIN, Optional.empty());
                ServerSocket controller = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            assertProblems(
                    "controllers: [" + controller.getLocalPort() + "]",
                    "FAIL The disk is full",
                    "FAIL no leader guides this host",
                    "FAIL the running agent takes no hooks");
        }
    }

    @Test
    void failsForARunningAgentWhoseServiceIsSilent() throws IOException {
        try (StatusServer agent = new StatusServer()
                .json(
                        "/api/status",
                        Runnable::run,
                        () -> Map.of("mode", "active", "host", 0, "problem", "the service is silent"))
                .get("/api/problems", Runnable::run, query -> Reply.text(503, "the node does not answer"))
                .listen(Optional.of(Address.loopback(host.statusPort)), Network.PLAIN, Optional.empty())) {
            assertProblems(
                    "",
                    "FAIL the agent has not said",
                    "FAIL the service is silent",
                    "FAIL the running agent takes no hooks");
        }
    }

    @Test
    void namesWhatFollowingTheServicesLogLacks() throws IOException {
        assertThat(problems("service_log: sent.log\nframework: {disks: [disk], logs: []}")
                        .toString())
                .contains("FAIL without the executors' logs", "sent.log, is not there");

        host.write("sent.log", "");
        assertProblems("service_log: sent.log");
    }

    @Test
    void namesASharedAddressAndFilesThatTheAgentCannotUse() throws IOException {
        host.write("topology.yaml", """
                uplink: 1Gbit/s
                hosts: [{name: a, address: 127.0.0.1, rack: 0}, {name: b, address: 127.0.0.1, rack: 0}]""");
        host.write("state/mode", "");
        assertProblems("history: agent.yaml/history", "a and b have one address", "state/mode", "cannot write to");
    }

    @ParameterizedTest
    @CsvSource({"'{logs: [work]}'", "'{logs: [work], disks: [disk]}'"})
    void theFixForUnknownLogsKeepsWhatYarnsFilesSay(String section) throws IOException {
        Files.delete(host.directory.resolve("conf/spark-env.sh"));
        Files.delete(host.directory.resolve("conf/spark-defaults.conf"));
        host.write(
                "conf/yarn-site.xml",
                "<configuration><property name='yarn.nodemanager.local-dirs' value='%s/disk'/></configuration>"
                        .formatted(host.directory));
        host.write("conf/yarn-env.sh", "YARN_NODEMANAGER_OPTS=\"$(foreflow hook)\"");
        assertProblems("", "set 'framework.logs'");

        assertProblems("framework: " + section);
        assertThat(SettingsFile.read(host.directory.resolve("agent.yaml"), AgentConfig.class)
                        .value()
                        .findFramework())
                .isEqualTo(new FrameworkSettings(
                        Framework.YARN,
                        List.of(host.directory.resolve("disk")),
                        List.of(host.directory.resolve("work"))));
    }

    @Test
    void goesByTheRightsOfTheRunningAgentAndNotByItsOwn() throws IOException {
        Path work = host.directory.resolve("work");
        // Not even root can list a file.
        Path blocks = host.write("blocks", "");
        host.write(
                "conf/hdfs-site.xml",
                "<configuration><property name='dfs.datanode.data.dir' value='%s'/></configuration>".formatted(blocks));
        host.write("conf/hadoop-env.sh", "HDFS_DATANODE_OPTS=\"$(foreflow hook)\"");
        assertProblems("", "cannot read the DataNode's directory");
        try (StatusServer agent = new StatusServer()
                .json("/api/status", Runnable::run, () -> Map.of("mode", "active", "host", 0))
                .json("/api/access", Runnable::run, () -> Map.of(blocks.toString(), "", work.toString(), work + "/app"))
                .listen(Optional.of(Address.loopback(host.statusPort)), Network.PLAIN, Optional.empty())) {
            assertProblems("", "WARN cannot read " + work + "/app", "takes no hooks");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, takes no hooks", "99, FAIL the agent does not answer"})
    void anAgentThatIsSlowToAnswerIsNoStrangerOnItsPort(int lateAnswers, String problem) throws IOException {
        AtomicInteger asked = new AtomicInteger();
        try (StatusServer agent = new StatusServer()
                .get(
                        "/api/status",
                        Runnable::run,
                        query -> asked.incrementAndGet() <= lateAnswers
                                ? Reply.text(503, "the node does not answer")
                                : Reply.json(Map.of("mode", "active", "host", 0)))
                .listen(Optional.of(Address.loopback(host.statusPort)), Network.PLAIN, Optional.empty())) {
            assertProblems("", problem);
        }
    }

    private void assertProblems(String moreKeys, String... expected) throws IOException {
        List<String> problems = problems(moreKeys);
        assertThat(problems).hasSameSizeAs(expected);
        for (int i = 0; i < expected.length; i++) {
            assertThat(problems.get(i))
                    .contains(expected[i])
                    .contains(expected[i].startsWith("NOTE") ? "Next: " : "Fix: ");
        }
    }

    private List<String> problems(String moreKeys) throws IOException {
        return problemsOf(host.agentConfig(moreKeys));
    }

    private List<String> problemsOf(Path file) {
        AgentConfig config = SettingsFile.read(file, AgentConfig.class).value();
        var kernel = new FileChecks.Kernel(host.directory.resolve("inotify"), path -> fileSystem);
        return DoctorCommand.examine(config, kernel, now).all().stream()
                .filter(finding -> finding.level() != Level.OK)
                .map(finding -> finding.level() + " " + finding.text())
                .toList();
    }
}
