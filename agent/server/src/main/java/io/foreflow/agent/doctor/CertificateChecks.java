package io.foreflow.agent.doctor;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Checks that a node's certificate is its own, is from its authority, and has time left. */
final class CertificateChecks {
    private static final Duration NOTICE = Duration.ofDays(30);

    private CertificateChecks() {}

    static void run(TlsFiles files, NodeId node, Instant now, Findings findings) {
        String reissue =
                "delete " + node + "'s files where the authority is, run 'foreflow certs', and copy the new ones";
        try {
            Network.of(Optional.of(files));
            X509Certificate certificate = read(files.certificate());
            certificate.verify(read(files.authority()).getPublicKey());
            String subject = certificate.getSubjectX500Principal().getName();
            Instant expiry = certificate.getNotAfter().toInstant();
            if (!subject.equals("CN=" + node)) {
                findings.add(
                        Level.FAIL,
                        files.certificate() + " is for " + subject,
                        "use " + node + ".pem and " + node + ".key");
            } else if (expiry.isBefore(now.plus(NOTICE))) {
                findings.add(
                        expiry.isBefore(now) ? Level.FAIL : Level.WARN,
                        files.certificate() + " is valid until " + expiry,
                        reissue);
            } else {
                findings.ok(node + "'s certificate is valid until " + expiry);
            }
            if (Files.getPosixFilePermissions(files.key()).contains(PosixFilePermission.OTHERS_READ)) {
                findings.add(Level.WARN, "anyone can read " + files.key(), "chmod 600 " + files.key());
            }
        } catch (IOException | BadInputException e) {
            findings.add(
                    Level.FAIL,
                    "cannot use the files under 'tls': " + e.getMessage(),
                    "copy them from the directory that 'foreflow certs' wrote");
        } catch (GeneralSecurityException e) {
            findings.add(Level.FAIL, files.certificate() + " is not signed by " + files.authority(), reissue);
        }
    }

    private static X509Certificate read(Path file) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
