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

    private Token() {}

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
