package io.foreflow.common.tls;

import io.foreflow.common.settings.Setting;
import java.nio.file.Path;

/** A node's identity, as {@code foreflow certs} writes it. */
public record TlsFiles(
        @Setting("The cluster's certificate authority, in PEM.")
        Path authority,

        @Setting("This node's certificate, in PEM. Its common name is the node's, such as agent7.")
        Path certificate,

        @Setting("This node's private key, in PKCS #8 PEM.") Path key) {
    /** The name of the authority's own files. */
    public static final String AUTHORITY = "authority";

    /** Where a controller keeps the certificate that it had from the authority before. */
    public Path formerCertificate() {
        return certificate.resolveSibling(certificate.getFileName() + ".former");
    }

    /** Where a node's files are, among those that an authority has issued. */
    public static TlsFiles in(Path directory, String name) {
        return new TlsFiles(
                directory.resolve(AUTHORITY + ".pem"),
                directory.resolve(name + ".pem"),
                directory.resolve(name + ".key"));
    }
}
