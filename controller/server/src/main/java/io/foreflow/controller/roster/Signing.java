package io.foreflow.controller.roster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import io.foreflow.common.authority.Signer;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.Claim;
import io.foreflow.wire.roster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A controller's use of the authority's key. One thread owns it. */
final class Signing {
    private final RosterSettings settings;
    private final ReplicaConfig replica;
    private final NodeId self;
    private Signer signer;

    /** Leaves this replica with a certificate. */
    Signing(RosterSettings settings, ReplicaConfig replica) throws IOException {
        this.settings = settings;
        this.replica = replica;
        this.self = new NodeId(NodeId.Role.CONTROLLER, replica.id());
        this.signer = Signer.read(settings.authority(), settings.key());
        discardOwnIfDamaged();
        renewOwn();
    }

    RosterSettings settings() {
        return settings;
    }

    TlsFiles ownFiles() {
        TlsFiles pair = TlsFiles.in(replica.directory(), self.toString());
        return new TlsFiles(settings.authority(), pair.certificate(), pair.key());
    }

    /** Takes up a changed authority, and renews this replica's certificate when that is due. */
    void refresh() throws IOException {
        signer = Signer.read(settings.authority(), settings.key());
        renewOwn();
    }

    /** For a host whose claim the roster has taken. Empty if the certificate that it showed will do. */
    String certify(Claim claim, X509Certificate shown, Roster roster, Certificates trusted) throws IOException {
        if (roster.numberedBy(shown).isPresent()
                && roster.objectionTo(shown).isEmpty()
                && !signer.isDue(shown, Instant.now())) {
            return "";
        }
        PublicKey key = RosterRules.keyOf(claim, shown);
        Member own = roster.holderOf(key);
        NodeId node = new NodeId(NodeId.Role.AGENT, own.getNumber());
        return signer.sign(
                node,
                key,
                Stream.concat(Stream.of(own.getName()), trusted.pardonsFor(node).stream())
                        .toList());
    }

    /** The pair can be made again, and a replica that refused to start could leave the others without a leader. */
    private void discardOwnIfDamaged() throws IOException {
        try {
            NodeKey.in(ownFiles().key());
            if (Files.exists(ownFiles().certificate())) {
                Certificates.listedIn(ownFiles().certificate());
            }
        } catch (BadInputException damage) {
            LoggerFactory.getLogger(Signing.class)
                    .warn("Making a new key and certificate, since {}", damage.getMessage());
            Files.deleteIfExists(ownFiles().certificate());
            Files.delete(ownFiles().key());
        }
    }

    private void renewOwn() throws IOException {
        Path file = ownFiles().certificate();
        PublicKey key = NodeKey.in(ownFiles().key()).publicKey();
        if (Files.notExists(file)
                || Certificates.listedIn(file).stream()
                        .anyMatch(own -> signer.isDue(own, Instant.now())
                                || !own.getPublicKey().equals(key))) {
            // Browsers reach it by that name.
            String name = replica.peers().get(replica.id()).host().replaceAll("[\\[\\]]", "");
            DurableFile.writePublic(file, signer.sign(self, key, List.of(name)));
        }
    }
}
