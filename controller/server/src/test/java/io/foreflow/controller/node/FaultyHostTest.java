package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.BadInputException;
import io.foreflow.common.tls.Certificates;
import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Order;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts whose disks and rack scripts fail, and machines that were copied. */
class FaultyHostTest {
    @AutoClose
    private final JoinedCluster cluster = new JoinedCluster(1).start("");

    FaultyHostTest() throws Exception {}

    @Test
    void aHostThatCannotSaveItsNewCertificateHeedsAShutOutAndSavesLater() throws Exception {
        Host lost = cluster.join("lost");
        Host full = cluster.join("full");
        patiently().until(() -> full.admits(lost.files.tls()));
        X509Certificate before = full.certificates().own();
        Path copy = cluster.failDisk(full);

        cluster.order(Order.newBuilder().setShutOut("lost"));

        patiently()
                .until(() ->
                        !full.admits(lost.files.tls()) && full.watch.refusal().isPresent());
        assertThat(full.watch.refusal().orElseThrow()).contains("cannot write");
        Files.delete(copy);
        patiently()
                .until(() -> !full.certificates().own().equals(before)
                        && full.watch.refusal().isEmpty());
    }

    @Test
    void aHostWhoseRackScriptFailsKeepsItsPlaceAndHearsTheRoster() throws Exception {
        cluster.racks = (name, address) -> Optional.of("/r1");
        Host other = cluster.join("other");
        cluster.join("a").vanish();
        cluster.racks = (name, address) -> {
            throw new BadInputException("the script has failed");
        };
        Host host = cluster.join("a");

        patiently()
                .until(() ->
                        host.admits(other.files.tls()) && host.watch.refusal().isPresent());
        assertThat(cluster.roster().members()).map(Member::getRackName).containsExactly("/r1", "/r1");
    }

    @Test
    void aRackScriptThatComesLateIsFound() throws Exception {
        AtomicBoolean mounted = new AtomicBoolean();
        cluster.racks = (name, address) -> Optional.of("/r1").filter(rack -> mounted.get());
        Host host = cluster.join("a");
        mounted.set(true);

        patiently().until(() -> host.restarts.get() > 0);
        assertThat(cluster.roster().members().get(host.files.number()).getRackName())
                .isEqualTo("/r1");
    }

    @Test
    void aFirstStartOutlastsAnEmptyKeyAFailingScriptAndAFailingDisk() throws Exception {
        Path copy = Files.createDirectories(cluster.root.resolve("a/roster"));
        Files.createFile(cluster.root.resolve("a/host-a.key"));
        AtomicInteger looks = new AtomicInteger();
        cluster.racks = (name, address) -> {
            if (looks.incrementAndGet() == 1) {
                throw new BadInputException("the script has failed");
            } else if (looks.get() == 3) {
                assertThat(copy.toFile().delete()).isTrue();
            }
            return Optional.empty();
        };

        assertThat(cluster.join("a").leased().number).isZero();
    }

    @Test
    void aCopyThatKeepsTheNameMovesNothingAndBothMachinesNameIt() throws Exception {
        Host original = cluster.join("a").leased();
        List<Member> before = cluster.roster().members();
        cluster.copy(original, "copy");
        Host copy = cluster.join("copy", "token: token.pem, name: a, rack: /other");

        for (Host each : List.of(original, copy)) {
            patiently().until(() -> each.watch.refusal().orElse(""), text -> text.contains("127.1.0.1 and 127.1.0.2"));
        }
        assertThat(cluster.roster().members()).isEqualTo(before);
        assertThat(copy.sessions).hasValue(0);
    }

    @Test
    void aRenamedMachineRestartsOnlyIfItHasMovedAndCouldJoinAgain() throws Exception {
        Host unmoved = cluster.join("unmoved");
        cluster.join("tokenless").vanish();
        Files.move(cluster.root.resolve("token.pem"), cluster.root.resolve("void.pem"));
        cluster.order(Order.newBuilder().setVoidTokens(true));
        cluster.newToken("token.pem", Duration.ZERO);
        Host tokenless = cluster.join("tokenless", "token: void.pem, name: tokenless");
        Host original = cluster.join("a");
        original.vanish();
        cluster.copy(original, "copy");
        Host copy = cluster.join("copy", "token: token.pem, name: a").leased();

        List.of(unmoved, tokenless, copy).forEach(host -> host.machineName = "renamed");

        patiently().until(() -> copy.restarts.get() > 0);
        cluster.join("later");
        for (Host each : List.of(unmoved, tokenless)) {
            patiently().until(() -> each.topology.hosts().size() == 5);
            assertThat(each.restarts).hasValue(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeyThatTheOperatorRemovesStaysAway(boolean withItsDirectory) throws Exception {
        Host host = cluster.join("a").leased();
        if (withItsDirectory) {
            Files.move(host.files.directory(), cluster.root.resolve("removed"));
        } else {
            Files.delete(host.files.tls().key());
            Files.delete(host.files.tls().certificate());
        }

        cluster.join("later");

        patiently()
                .ignoreException(BadInputException.class)
                .until(() -> host.files.topology().hosts().size() == 2);
        assertThat(host.files.tls().key()).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHostKeepsItsKeyWhenItsDiskIsMountedLate(boolean hasEarlierKey) throws Exception {
        Host earlier = cluster.join("a");
        earlier.vanish();
        Path disk = hasEarlierKey
                ? cluster.copy(earlier, "disk").directory()
                : Files.createDirectory(cluster.root.resolve("disk"));
        cluster.order(Order.newBuilder().setRetire("a"));
        Path state = Files.createSymbolicLink(
                cluster.root.resolve("state"), Files.createDirectory(cluster.root.resolve("bare")));
        Host host = cluster.join("state", "token: token.pem, name: a").leased();
        Certificates listed = host.certificates();

        Files.move(
                Files.createSymbolicLink(cluster.root.resolve("mount"), disk), state, StandardCopyOption.ATOMIC_MOVE);

        patiently().ignoreException(BadInputException.class).until(host::certificates, listed::equals);
        cluster.stopController(0);
        patiently().until(() -> !host.isLeased());
        cluster.start("");
        host.leased();
    }
}
