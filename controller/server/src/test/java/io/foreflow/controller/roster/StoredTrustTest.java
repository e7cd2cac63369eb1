package io.foreflow.controller.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.common.tls.Token;
import io.foreflow.controller.core.StoredDirectories;
import io.foreflow.protocol.roster.JoinedFiles;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.Claim;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Order;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Release 0.3.0 wrote these files, with keys that are good for nothing else. After {@code init}, the hosts {@code sound} and {@code
 * lost} joined one controller. Then came {@code hosts --shut-out lost}, and {@code token}.
 */
class StoredTrustTest {
    /** Nothing in the archive has expired by then. */
    private static final Instant UPGRADE = Instant.parse("2027-01-10T00:00:00Z");

    @TempDir
    Path directory;

    private Roster roster = Roster.EMPTY;

    @BeforeEach
    void becomeActive() throws IOException {
        StoredDirectories.unzip("f8a86fc8-joined", directory);
        roster = StoredDirectories.open(List.of(directory.resolve("replica")))
                .get(0)
                .roster();
        roster = roster.with(rules().migrate());
    }

    @Test
    void aHostStartsFromItsOwnFilesAndKeepsItsNumber() throws IOException {
        JoinedFiles files = filesOf("sound");
        assertThat(files.number()).isZero();
        assertThat(files.topology().hosts()).hasSize(1);
        Certificates own = Certificates.read(files.tls());
        assertThat(own.vouchFor(Certificates.read(TlsFiles.in(directory.resolve("site"), "operator0"))
                        .own()))
                .isTrue();

        join("sound", own.own());

        assertThat(roster.objectionTo(own.own())).isEmpty();
    }

    @Test
    void aStoredLiveTokenWorksUntilTheNextRevocationAndARevokedOneNever() throws IOException {
        assertThatThrownBy(() -> join("a", tokenIn("site/agent/token.pem"))).hasMessageContaining("void");
        join("a", tokenIn("later-token.pem"));

        roster = roster.with(rules().obey(Order.newBuilder().setVoidTokens(true).build()));

        assertThatThrownBy(() -> join("b", tokenIn("later-token.pem"))).hasMessageContaining("void");
    }

    @Test
    void aStoredAuthorityMakesNewTokens() throws IOException {
        String text = Authority.existing(directory.resolve("site"))
                .signer()
                .token(UPGRADE, Duration.ofDays(1), roster.policy().getTokenRevocation(), List.of());
        X509Certificate token = Certificates.parse(text).get(0);
        assertThat(Certificates.read(filesOf("sound").tls()).vouchFor(token)).isTrue();

        join("a", token);

        assertThat(roster.members()).map(Member::getName).containsExactly("sound", "lost", "a");
    }

    @Test
    void aKeyThatAStoredRosterShutOutStaysOutEvenAfterALetIn() {
        X509Certificate lost = Certificates.read(filesOf("lost").tls()).own();
        assertThat(roster.objectionTo(lost)).contains("has been shut out");

        roster = roster.with(rules().obey(Order.newBuilder().setLetIn("lost").build()));

        assertThatThrownBy(() -> join("lost", tokenIn("later-token.pem"))).hasMessageContaining("key was shut out");
    }

    private JoinedFiles filesOf(String name) {
        return new JoinedFiles(directory.resolve(name), name);
    }

    private X509Certificate tokenIn(String file) throws IOException {
        return Token.read(directory.resolve(file)).own();
    }

    private void join(String name, X509Certificate credential) throws IOException {
        Claim claim = RosterRulesTest.claimOf(
                        name, NodeKey.in(filesOf(name).tls().key()))
                .setRackName("/default-rack")
                .setAddress("127.0.0.2")
                .build();
        roster = roster.with(rules().enrol(claim, credential));
    }

    private RosterRules rules() {
        return new RosterRules(roster, UPGRADE);
    }
}
