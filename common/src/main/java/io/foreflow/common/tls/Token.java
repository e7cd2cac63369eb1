package io.foreflow.common.tls;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * What a new host joins with: one file that has a certificate, its key, and then the authority. So joining is ordinary
 * mutual TLS, in which the host knows the true controllers and never gives its secret away. A token opens no other door.
 */
public final class Token {
    public static final String SUBJECT = "CN=token";

    private static final String AFTER_REVOCATION = "urn:foreflow:after-voiding:";

    private Token() {}

    /** The alternative name by which a token or a host's certificate says that it was made after this token revocation. */
    public static String nameAfter(long tokenRevocation) {
        return AFTER_REVOCATION + tokenRevocation;
    }

    /**
     * The highest number of a token revocation that leaves it good. Helm's tokens cannot name one. So that they can go by their dates, no
     * token revocation has a lower number than its second since 1970.
     */
    public static long revocationsOutlasted(X509Certificate credential) {
        return Certificates.namesIn(credential).stream()
                .filter(name -> name.startsWith(AFTER_REVOCATION))
                .map(name -> Long.parseLong(name.substring(AFTER_REVOCATION.length())))
                .findFirst()
                .orElseGet(() -> credential.getNotBefore().toInstant().getEpochSecond() - 1);
    }

    public static Certificates read(Path file) throws IOException {
        Pem pem = Pem.read(file);
        List<X509Certificate> all = pem.certificates();
        if (all.size() < 2 || !is(all.get(0))) {
            throw new BadInputException(file + " is not a whole token; make one with 'foreflow token'");
        }
        return new Certificates(
                new TlsFiles(file, file, file),
                all.subList(0, 1),
                pem.key(),
                new Trust(all.subList(1, all.size()), ShutOuts.read(pem)));
    }

    public static boolean is(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().getName().equals(SUBJECT);
    }
}
