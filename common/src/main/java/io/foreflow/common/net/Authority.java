package io.foreflow.common.net;

import static java.util.stream.Collectors.toCollection;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import io.foreflow.common.model.NodeId;
import io.netty.util.NetUtil;
import java.io.IOException;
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
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's certificate authority, kept as PEM files in one directory. {@code authority.pem} holds the certificate that
 * signs, then any earlier ones that are still trusted, then the list of certificates that are shut out. Whatever is
 * replaced is kept in {@code replaced/}, so no key is lost, and a node's earlier certificates can be shut out too.
 */
public final class Authority {
    /** A name that every node's certificate carries, for HTTP clients that insist on checking one. */
    public static final String SERVER_NAME = "foreflow";

    private static final String OWN_NAME = "authority";
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
    private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final TlsFiles own;
    private final Duration nodeLife;

    private Authority(Path directory, Duration nodeLife) {
        this.nodeLife = nodeLife;
        this.directory = directory;
        this.own = filesOf(directory, OWN_NAME);
    }

    /** Opens the directory's authority, or founds one if it has none. */
    public static Authority in(Path directory) throws IOException {
        Authority authority = new Authority(Files.createDirectories(directory), NODE_LIFE);
        if (Files.notExists(authority.own.certificate())) {
            requireNoKey(authority.own);
            authority.found(List.of());
        }
        return existing(directory);
    }

    public static Authority existing(Path directory) {
        Authority authority = new Authority(directory, NODE_LIFE);
        for (Path file : List.of(authority.own.certificate(), authority.own.key())) {
            if (Files.notExists(file)) {
                throw new BadInputException(file + " is missing, so this authority can sign nothing more; put it back");
            }
        }
        return authority;
    }

    /** The same authority, signing certificates that last this long and not two years. */
    public Authority signingFor(Duration life) {
        return new Authority(directory, life);
    }

    /** Where a node's files are, among those that an authority has issued. */
    public static TlsFiles filesOf(Path directory, String name) {
        return new TlsFiles(
                directory.resolve(OWN_NAME + ".pem"),
                directory.resolve(name + ".pem"),
                directory.resolve(name + ".key"));
    }

    /** Writes the node's certificate and key, unless they are there already. */
    public TlsFiles issue(NodeId node) throws IOException {
        return issue(node, List.of());
    }

    /** The certificate also carries the host names or addresses by which browsers reach the node. */
    public TlsFiles issue(NodeId node, List<String> hostNames) throws IOException {
        TlsFiles files = filesOf(directory, node.toString());
        if (Files.notExists(files.certificate())) {
            requireNoKey(files);
            sign(node, hostNames);
        }
        return files;
    }

    /** Gives the node a new key and certificate, with the host names that it had and any further ones. */
    public void renew(NodeId node, List<String> hostNames) throws IOException {
        List<String> names = new ArrayList<>(hostNames);
        try {
            Collection<List<?>> had = certificateOf(node).getSubjectAlternativeNames();
            Stream.ofNullable(had).flatMap(Collection::stream).forEach(name -> names.add(String.valueOf(name.get(1))));
        } catch (GeneralSecurityException e) {
            throw new BadInputException(node + "'s certificate is damaged: " + e.getMessage(), e);
        }
        keepCopy(node.toString());
        sign(node, names);
    }

    /** Lists every certificate that the node has ever had as shut out. */
    public void shutOut(NodeId node) throws IOException {
        Set<BigInteger> serials = Pem.revocations(own.certificate()).stream()
                .flatMap(
                        list -> Stream.ofNullable(list.getRevokedCertificates()).flatMap(Set::stream))
                .map(entry -> entry.getSerialNumber())
                .collect(toCollection(TreeSet::new));
        serials.add(certificateOf(node).getSerialNumber());
        for (Path file : list(Files.createDirectories(directory.resolve("replaced")))) {
            if (file.getFileName().toString().startsWith(node + "-")) {
                serials.add(Pem.certificates(file).get(0).getSerialNumber());
            }
        }
        X509v2CRLBuilder list = new X509v2CRLBuilder(issuer(), Date.from(Instant.now()));
        serials.forEach(serial -> list.addCRLEntry(serial, Date.from(Instant.now()), CRLReason.unspecified));
        publish(Pem.certificates(own.certificate()), List.of(list.build(signer(Pem.key(own.key())))));
    }

    /** Founds a new authority, which signs from now on. The earlier ones stay trusted until {@link #dropEarlier}. */
    public void replace() throws IOException {
        keepCopy(OWN_NAME);
        found(Stream.concat(Pem.certificates(own.certificate()).stream(), Pem.revocations(own.certificate()).stream())
                .toList());
    }

    /** Refuses while a node that is not shut out still depends on an earlier authority. */
    public void dropEarlier() throws IOException {
        X509Certificate newest = Pem.certificates(own.certificate()).get(0);
        for (NodeId node : nodes()) {
            if (!Certificates.isSignedBy(certificateOf(node), newest)) {
                throw new BadInputException(node + "'s certificate is still from an earlier authority; run --renew all,"
                        + " and give every node its new files first");
            }
        }
        publish(List.of(newest), Pem.revocations(own.certificate()));
    }

    /** Those that have a certificate here, and are not shut out. */
    public List<NodeId> nodes() throws IOException {
        List<X509CRL> revocations = Pem.revocations(own.certificate());
        List<NodeId> nodes = new ArrayList<>();
        for (Path file : list(directory)) {
            for (NodeId node : NodeId.parse(file.getFileName().toString().replace(".pem", "")).stream()
                    .toList()) {
                if (!Certificates.isRevoked(certificateOf(node), revocations)) {
                    nodes.add(node);
                }
            }
        }
        nodes.sort(Comparator.comparing(NodeId::role).thenComparing(NodeId::index));
        return nodes;
    }

    private X509Certificate certificateOf(NodeId node) throws IOException {
        Path file = filesOf(directory, node.toString()).certificate();
        if (Files.notExists(file)) {
            throw new BadInputException(node + " has no certificate in " + directory);
        }
        return Pem.certificates(file).get(0);
    }

    /** Each authority has a name of its own, so that a client which trusts two knows which one signed. */
    private void found(List<?> earlier) throws IOException {
        KeyPair pair = newKeyPair();
        X500Name name = new X500Name("CN=Foreflow authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
        Object certificate = draft(name, name, pair.getPublic(), OWN_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
                .build(signer(pair.getPrivate()));
        writeKey(own, pair);
        publish(List.of(certificate), earlier);
    }

    private void sign(NodeId node, List<String> hostNames) throws IOException {
        KeyPair pair = newKeyPair();
        GeneralName[] names = Stream.concat(Stream.of(SERVER_NAME), hostNames.stream())
                .distinct()
                .map(name -> new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(name) == null
                                ? GeneralName.dNSName
                                : GeneralName.iPAddress,
                        name))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        Object certificate = draft(issuer(), new X500Name("CN=" + node), pair.getPublic(), nodeLife)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .build(signer(Pem.key(own.key())));
        TlsFiles files = filesOf(directory, node.toString());
        writeKey(files, pair);
        writePublic(files.certificate(), List.of(certificate));
    }

    private X500Name issuer() throws IOException {
        return X500Name.getInstance(Pem.certificates(own.certificate())
                .get(0)
                .getSubjectX500Principal()
                .getEncoded());
    }

    private void keepCopy(String name) throws IOException {
        TlsFiles files = filesOf(directory, name);
        String serial =
                Pem.certificates(files.certificate()).get(0).getSerialNumber().toString(16);
        TlsFiles copy = filesOf(Files.createDirectories(directory.resolve("replaced")), name + "-" + serial);
        // A copy that is there already is from before an interrupted attempt, and is the better one.
        if (Files.notExists(copy.certificate())) {
            Files.copy(files.certificate(), copy.certificate());
        }
        if (Files.notExists(copy.key()) && Files.exists(files.key())) {
            Files.copy(files.key(), copy.key());
        }
    }

    private void publish(List<?> first, List<?> rest) throws IOException {
        writePublic(
                own.certificate(), Stream.concat(first.stream(), rest.stream()).toList());
    }

    private static void writePublic(Path file, List<?> contents) throws IOException {
        DurableFile.write(file, Pem.format(contents));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    }

    private static void writeKey(TlsFiles files, KeyPair pair) throws IOException {
        DurableFile.write(files.key(), Pem.format(List.of(new JcaPKCS8Generator(pair.getPrivate(), null))));
    }

    private static void requireNoKey(TlsFiles files) {
        if (Files.exists(files.key())) {
            throw new BadInputException(files.key() + " has no certificate beside it; delete it to get a new pair");
        }
    }

    private static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".pem")).toList();
        }
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, PublicKey key, Duration life) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, RANDOM),
                Date.from(now.minus(CLOCK_SKEW)),
                Date.from(now.plus(life)),
                subject,
                key);
    }

    private static ContentSigner signer(PrivateKey key) {
        try {
            return new JcaContentSignerBuilder("SHA256withECDSA").build(key);
        } catch (OperatorCreationException e) {
            throw new BadInputException("the authority's key cannot sign with ECDSA", e);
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
