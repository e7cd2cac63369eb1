package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.lab.FileTrees;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The authority's directory, under commands that meet or are cut off. */
class CertsIT {
    private static final int HOSTS = 4;

    @TempDir
    Path directory;

    private Path certs;

    @BeforeEach
    void writeTopology() throws IOException {
        certs = directory.resolve("certs");
        Files.writeString(
                directory.resolve("topology.yaml"),
                "{spines: 1, uplink: 1Gbit/s, hosts: "
                        + IntStream.range(0, HOSTS)
                                .mapToObj(host -> "{name: h%d, address: 127.0.1.%<d, rack: 0}".formatted(host + 1))
                                .toList()
                        + "}");
    }

    @Test
    void everyShutOutHoldsWhenSeveralRunAtOnce() throws Exception {
        run("topology.yaml");
        List<Process> commands = new ArrayList<>();
        for (int host = 0; host < HOSTS; host++) {
            commands.add(start(List.of(), "--shut-out agent" + host));
        }
        for (Process command : commands) {
            assertThat(exitOf(command)).isZero();
        }
        for (int host = 0; host < HOSTS; host++) {
            assertThat(faultOf("agent" + host).orElse("")).contains("shut out");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"topology.yaml", "--new-authority", "--renew agent1", "--shut-out agent2", "--drop-old-authority"
            })
    void aKillAtAnyWriteLeavesADirectoryThatWorks(String words) throws Exception {
        assumeTrue(Programs.find("strace").isPresent() || System.getenv("CI") != null, "needs strace");
        boolean founds = words.equals("topology.yaml");
        Path before = Files.createDirectory(directory.resolve("before"));
        if (!founds) {
            run("topology.yaml");
            run("--shut-out agent0");
            FileTrees.copy(certs, before);
        }
        // Every file appears by a rename. Each thread's renames are counted by themselves.
        int write = 1;
        while (exitOf(start(killedAtRename(write), words)) != 0) {
            assertThat(write++).isLessThan(10);
            run(founds ? words : "--renew agent3");
            run(words);
            for (String node : List.of("agent1", "agent3", "operator0")) {
                assertThat(faultOf(node)).isEmpty();
            }
            assertThat(faultOf("agent0").isEmpty()).isEqualTo(founds);
            FileTrees.delete(certs);
            FileTrees.copy(before, certs);
        }
        assertThat(write).isGreaterThan(1);
    }

    /** A renewal in a copy from before the shut-out gives what commit 9b87c53a gives after it. */
    @Test
    void aRenewalThatKnewOfNoShutOutIsRefusedWithTheRemedy() throws Exception {
        run("topology.yaml");
        Path copy = directory.resolve("copy");
        FileTrees.copy(certs, copy);
        run("--shut-out agent1");
        assertThat(faultOf("agent1").orElse("")).contains("shut out").doesNotContain("--renew");
        Authority.existing(copy).renew(new NodeId(NodeId.Role.AGENT, 1), List.of());
        for (String file : List.of("agent1.pem", "agent1.key")) {
            Files.copy(copy.resolve(file), certs.resolve(file), StandardCopyOption.REPLACE_EXISTING);
        }

        run("--renew all");
        assertThat(faultOf("agent1").orElse("")).contains("shut out", "earlier release", "--renew");
        assertThat(directory.resolve("said")).content().contains("Still shut out: agent1. --renew NODE");
        run("--renew agent1");
        assertThat(faultOf("agent1")).isEmpty();
    }

    @Test
    void anAuthoritysKeyThatDoesNotFitSignsNothing() throws Exception {
        run("topology.yaml");
        Files.copy(certs.resolve("agent0.key"), certs.resolve("authority.key"), StandardCopyOption.REPLACE_EXISTING);

        assertThat(exitOf(start(List.of(), "--renew agent1"))).isEqualTo(2);
        assertThat(directory.resolve("said")).content().contains("authority.key is not the key of");
        run("--new-authority");
        run("--renew agent1");
        assertThat(faultOf("agent1")).isEmpty();
    }

    @Test
    void aNodeWhoseFilesWereMovedIsStillKnown() throws Exception {
        run("topology.yaml");
        run("--new-authority");
        Files.delete(certs.resolve("agent1.pem"));
        Files.delete(certs.resolve("agent1.key"));
        assertThat(Authority.existing(certs).nodes()).contains(new NodeId(NodeId.Role.AGENT, 1));

        run("--renew all");
        run("--drop-old-authority");
        assertThat(faultOf("agent1")).isEmpty();
    }

    @Test
    void addingHostsLetsNobodyBackInWhoseFilesWereMoved() throws Exception {
        run("topology.yaml --controller-names ctl0.example.com");
        for (String file : List.of("agent1.pem", "agent1.key", "controller0.pem", "controller0.key")) {
            Files.delete(certs.resolve(file));
        }
        run("--shut-out agent1");
        run("--shut-out agent2");
        for (String file : List.of("agent2.pem", "agent2.key", "issued/agent2.pem")) {
            Files.delete(certs.resolve(file));
        }

        run("topology.yaml");
        assertThat(directory.resolve("said")).content().contains("Still shut out: agent1, agent2");
        run("--renew all");

        assertThat(certs.resolve("agent1.pem")).doesNotExist();
        assertThat(certs.resolve("agent2.pem")).doesNotExist();
        try (InputStream file = Files.newInputStream(certs.resolve("controller0.pem"))) {
            assertThat(CertificateFactory.getInstance("X.509").generateCertificate(file))
                    .asString()
                    .contains("ctl0.example.com");
        }
        run("--renew agent1,agent2");
        assertThat(faultOf("agent1")).isEmpty();
        assertThat(faultOf("agent2")).isEmpty();
    }

    /** Commit 9b87c53a listed only the serial number, and kept no {@code issued} folder. */
    @Test
    void aNodeThatAnEarlierReleaseShutOutIsNotTakenForANewHost() throws Exception {
        Certificates lost = Certificates.read(Authority.in(certs).issue(new NodeId(NodeId.Role.AGENT, 1)));
        Date now = Date.from(Instant.now());
        try (JcaPEMWriter file =
                new JcaPEMWriter(Files.newBufferedWriter(lost.files().authority(), StandardOpenOption.APPEND))) {
            file.writeObject(new X509v2CRLBuilder(new X500Name("CN=earlier"), now)
                    .addCRLEntry(lost.own().getSerialNumber(), now, CRLReason.unspecified)
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(lost.key())));
        }
        for (String gone : List.of("agent1.pem", "agent1.key", "issued/agent1.pem")) {
            Files.delete(certs.resolve(gone));
        }

        assertThat(exitOf(start(List.of(), "topology.yaml"))).isEqualTo(2);
        assertThat(directory.resolve("said")).content().contains("agent1", "--were-shut-out");
        assertThat(exitOf(start(List.of(), "topology.yaml --were-shut-out agent11")))
                .isEqualTo(2);
        run("topology.yaml --were-shut-out agent1");
        run("topology.yaml --controllers 5");

        assertThat(directory.resolve("said")).content().contains("Still shut out: agent1.");
        assertThat(certs.resolve("agent1.pem")).doesNotExist();
        assertThat(Authority.existing(certs).nodes()).contains(new NodeId(NodeId.Role.CONTROLLER, 4));
    }

    private static int exitOf(Process command) throws InterruptedException {
        try {
            assertThat(command.waitFor(2, TimeUnit.MINUTES)).as("it has ended").isTrue();
            return command.exitValue();
        } finally {
            command.destroyForcibly();
        }
    }

    private Optional<String> faultOf(String node) {
        return Certificates.read(TlsFiles.in(certs, node)).findFault(Instant.now());
    }

    private static List<String> killedAtRename(int number) {
        return List.of(
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-e",
                "trace=/^rename",
                "-e",
                "inject=/^rename:signal=KILL:when=" + number);
    }

    private void run(String words) throws Exception {
        assertThat(exitOf(start(List.of(), words)))
                .as("%s said: %s", words, Files.readString(directory.resolve("said")))
                .isZero();
    }

    private Process start(List<String> wrapper, String words) throws IOException {
        List<String> command = new ArrayList<>(wrapper);
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                Main.class.getName(),
                "certs",
                "--out",
                "certs"));
        command.addAll(List.of(words.split(" ")));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("said").toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }
}
