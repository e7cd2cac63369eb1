package io.foreflow.common.net;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, kept as PEM files in one directory. It never overwrites a key. */
public final class Authority {
    /** A name that every node's certificate carries, for HTTP clients that insist on checking one. */
    public static final String SERVER_NAME = "foreflow";

    private static final String OWN_NAME = "authority";
    private static final X500Name ISSUER = new X500Name("CN=Foreflow authority");
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
    private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final PrivateKey key;

    private Authority(Path directory, PrivateKey key) {
        this.directory = directory;
        this.key = key;
    }

    /** Opens the directory's authority, or founds one if it has none. */
    public static Authority in(Path directory) throws IOException {
        TlsFiles own = filesOf(Files.createDirectories(directory), OWN_NAME);
        if (Files.exists(own.certificate())) {
            return new Authority(directory, readKey(own.key()));
        }
        KeyPair pair = newKeyPair();
        Authority authority = new Authority(directory, pair.getPrivate());
        authority.write(
                own,
                pair,
                draft(ISSUER, pair.getPublic(), OWN_LIFE)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
        return authority;
    }

    /** Writes the node's certificate and key, unless they are there already. */
    public TlsFiles issue(NodeId node) throws IOException {
        TlsFiles files = filesOf(directory, node.toString());
        if (Files.notExists(files.certificate())) {
            KeyPair pair = newKeyPair();
            GeneralNames names = new GeneralNames(new GeneralName(GeneralName.dNSName, SERVER_NAME));
            write(
                    files,
                    pair,
                    draft(new X500Name("CN=" + node), pair.getPublic(), NODE_LIFE)
                            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                            .addExtension(Extension.subjectAlternativeName, false, names));
        }
        return files;
    }

    /** Where a node's files are, among those that an authority has issued. */
    public static TlsFiles filesOf(Path directory, String name) {
        return new TlsFiles(
                directory.resolve(OWN_NAME + ".pem"),
                directory.resolve(name + ".pem"),
                directory.resolve(name + ".key"));
    }

    private static X509v3CertificateBuilder draft(X500Name subject, PublicKey publicKey, Duration life) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                ISSUER,
                new BigInteger(127, RANDOM),
                Date.from(now.minus(CLOCK_SKEW)),
                Date.from(now.plus(life)),
                subject,
                publicKey);
    }

    private void write(TlsFiles files, KeyPair pair, X509v3CertificateBuilder draft) throws IOException {
        if (Files.exists(files.key())) {
            throw new BadInputException(files.key() + " has no certificate beside it; delete it to get a new pair");
        }
        Files.createFile(
                files.key(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        writePem(files.key(), new JcaPKCS8Generator(pair.getPrivate(), null));
        try {
            writePem(files.certificate(), draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("This JVM cannot sign with ECDSA", e);
        }
    }

    private static void writePem(Path file, Object content) throws IOException {
        try (Writer out = Files.newBufferedWriter(file);
                JcaPEMWriter pem = new JcaPEMWriter(out)) {
            pem.writeObject(content);
        }
    }

    private static PrivateKey readKey(Path file) throws IOException {
        if (Files.notExists(file)) {
            throw new BadInputException(file + " is missing, so this authority can sign nothing more; put it back");
        }
        try (Reader in = Files.newBufferedReader(file);
                PEMParser pem = new PEMParser(in)) {
            if (pem.readObject() instanceof PrivateKeyInfo info) {
                return new JcaPEMKeyConverter().getPrivateKey(info);
            }
            throw new BadInputException(file + " is not a private key in PKCS #8 PEM");
        }
    }

    private static KeyPair newKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256, RANDOM);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("This JVM cannot make P-256 keys", e);
        }
    }
}
