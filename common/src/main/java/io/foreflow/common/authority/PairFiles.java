package io.foreflow.common.authority;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.Pem;
import io.foreflow.common.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;

/**
 * A certificate's file and its key's in an authority's directory, which change together whenever a command is cut off. The
 * new key waits under another name until the certificate is written, and {@link #settle} finishes or undoes the change.
 */
record PairFiles(Path directory, String name) {
    static final String NEXT_KEY = ".key.next";

    TlsFiles files() {
        return TlsFiles.in(directory, name);
    }

    X509Certificate certificate() throws IOException {
        return Pem.read(files().certificate()).certificates().get(0);
    }

    void replace(NodeKey key, String certificateText) throws IOException {
        DurableFile.write(nextKey(), key.privatePem());
        DurableFile.writePublic(files().certificate(), certificateText);
        Files.move(nextKey(), files().key(), StandardCopyOption.ATOMIC_MOVE);
    }

    void settle() throws IOException {
        if (Files.exists(files().certificate())
                && Certificates.fits(Pem.read(nextKey()).key(), certificate())) {
            Files.move(nextKey(), files().key(), StandardCopyOption.ATOMIC_MOVE);
        } else {
            Files.delete(nextKey());
        }
    }

    /** Keeps them as NAME-SERIAL. A key that does not fit is not the certificate's, and must not replace a copy that is. */
    void copyInto(Path folder) throws IOException {
        X509Certificate certificate = certificate();
        TlsFiles copy =
                TlsFiles.in(folder, name + "-" + certificate.getSerialNumber().toString(16));
        DurableFile.writePublic(
                copy.certificate(), Pem.read(files().certificate()).text());
        if (Files.exists(files().key()) && (Files.notExists(copy.key()) || keyFits())) {
            DurableFile.write(copy.key(), Pem.textOf(files().key()));
        }
    }

    boolean keyFits() throws IOException {
        return Certificates.fits(Pem.read(files().key()).key(), certificate());
    }

    void requireNoKey() {
        if (Files.exists(files().key())) {
            throw new BadInputException(files().key() + " has no certificate beside it; delete it to get a new pair");
        }
    }

    private Path nextKey() {
        return directory.resolve(name + NEXT_KEY);
    }
}
