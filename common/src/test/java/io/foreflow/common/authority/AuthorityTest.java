package io.foreflow.common.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An authority's directory from which files have gone. */
class AuthorityTest {
    private static final NodeId NODE = new NodeId(NodeId.Role.AGENT, 1);
    private static final NodeId OTHER = new NodeId(NodeId.Role.AGENT, 2);
    private static final NodeId ADDED = new NodeId(NodeId.Role.AGENT, 3);
    private static final List<NodeId> ALL = List.of(NODE, OTHER, ADDED);

    @TempDir
    Path directory;

    /** The pair was moved to its node, or is from commit 9b87c53a, which kept no {@code issued} folder. */
    @ParameterizedTest
    @ValueSource(strings = {"agent1.pem agent1.key", "issued/agent1.pem"})
    void noAuthorityIsFoundedBesideTheCertificatesOfALostOne(String alsoGone) throws IOException {
        Authority.in(directory).issue(NODE);
        delete("authority.pem authority.key " + alsoGone);

        assertThatThrownBy(() -> Authority.in(directory))
                .isInstanceOf(BadInputException.class)
                .hasMessageContainingAll("agent1", "authority.pem", "empty directory");
        assertThat(directory).isDirectoryNotContaining("glob:**/authority.*");
    }

    @Test
    void otherCertificatesInTheDirectoryStopNoFounding() throws IOException {
        Files.writeString(directory.resolve("web-server.pem"), "the user's own");

        assertThat(Certificates.read(Authority.in(directory).issue(NODE)).findFault(Instant.now()))
                .isEmpty();
    }

    @Test
    void aNodeThatAnEarlierReleaseShutOutStaysSoWhileItsPairIsThere() throws Exception {
        shutOutAsCommit9b87c53aDid();

        assertThat(admittedAfterSigningWhatIsMissing()).isEmpty();
    }

    @Test
    void onceItsPairIsDeletedNoNewNameIsSignedUntilTheOperatorSaysWhoseItWas() throws Exception {
        shutOutAsCommit9b87c53aDid();
        Authority authority = Authority.in(directory);
        authority.issue(OTHER);
        authority.shutOut(OTHER);
        authority.replace();
        assertThat(authority.findDoubtful(ALL)).isEmpty();
        delete("agent1.pem agent1.key");
        assertThat(authority.findDoubtful(ALL)).containsExactly(NODE, ADDED);

        authority.nameEarlierShutOuts(List.of(NODE));

        assertThat(authority.findDoubtful(ALL)).isEmpty();
        authority.issue(ADDED);
        assertThat(admittedAfterSigningWhatIsMissing()).containsExactly(ADDED);
        assertThat(directory.resolve("agent1.pem")).doesNotExist();
        authority.renew(NODE, List.of());
        assertThat(authority.nodes()).containsExactly(NODE, ADDED);
    }

    @Test
    void anAnswerCoversNoPairThatIsDeletedAfterIt() throws Exception {
        shutOutAsCommit9b87c53aDid();
        Authority.in(directory).nameEarlierShutOuts(List.of());
        delete("agent1.pem agent1.key");

        assertThat(Authority.in(directory).findDoubtful(List.of(NODE))).containsExactly(NODE);
    }

    @Test
    void aShutOutByNameLeavesNoDoubtWhateverIsDeleted() throws IOException {
        Authority authority = Authority.in(directory);
        authority.issue(NODE);
        authority.shutOut(NODE);
        delete("agent1.pem agent1.key issued/agent1.pem");

        assertThat(authority.findDoubtful(ALL)).isEmpty();
        assertThat(admittedAfterSigningWhatIsMissing()).isEmpty();
    }

    private List<NodeId> admittedAfterSigningWhatIsMissing() throws IOException {
        Authority authority = Authority.in(directory);
        authority.issue(NODE);
        return authority.nodes();
    }

    /** By the certificate's serial number alone. */
    private void shutOutAsCommit9b87c53aDid() throws IOException, OperatorCreationException {
        Certificates issued = Certificates.read(Authority.in(directory).issue(NODE));
        delete("issued/agent1.pem issued");
        X509Certificate signer = issued.trust().authorities().get(0);
        Date now = Date.from(Instant.now());
        Object list = new JcaX509v2CRLBuilder(signer, now)
                .addCRLEntry(issued.own().getSerialNumber(), now, CRLReason.unspecified)
                .build(new JcaContentSignerBuilder("SHA256withECDSA")
                        .build(Pem.read(directory.resolve("authority.key")).key()));
        Files.writeString(issued.files().authority(), Pem.format(List.of(signer, list)));
    }

    private void delete(String names) throws IOException {
        for (String name : List.of(names.split(" "))) {
            Files.delete(directory.resolve(name));
        }
    }
}
