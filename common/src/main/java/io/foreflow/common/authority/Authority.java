package io.foreflow.common.authority;

import io.foreflow.common.BadInputException;
import io.foreflow.common.DurableFile;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.Pem;
import io.foreflow.common.tls.ShutOuts;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.common.tls.Trust;
import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A cluster's certificate authority, kept as PEM files in one directory. {@code authority.pem} holds the certificate that
 * signs, then any earlier ones that are still trusted, then the list of certificates that are shut out. Whatever is
 * replaced is kept in {@code replaced/}, so no key is lost. {@code issued/} has each node's newest certificate, for nodes
 * whose files were moved to them. A command that may meet another takes the {@link #lock} first.
 */
public final class Authority {
    /** A name that every node's certificate carries, for HTTP clients that insist on checking one. */
    public static final String SERVER_NAME = "foreflow";

    private static final String REPLACED = "replaced";
    private static final String ISSUED = "issued";
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
    private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final PairFiles own;
    private final Duration nodeLife;

    private Authority(Path directory, Duration nodeLife) {
        this.nodeLife = nodeLife;
        this.directory = directory;
        this.own = new PairFiles(directory, TlsFiles.AUTHORITY);
    }

    /** Waits for any other command on the directory, and finishes or undoes the change of one that was cut off. */
    public static Closeable lock(Path directory) throws IOException {
        FileChannel lock =
                FileChannel.open(directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            lock.lock();
            for (String name : namesIn(directory, PairFiles.NEXT_KEY)) {
                new PairFiles(directory, name).settle();
            }
            return lock;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Opens the directory's authority, or founds one if it has never had one. */
    public static Authority in(Path directory) throws IOException {
        Authority authority = new Authority(Files.createDirectories(directory), NODE_LIFE);
        if (Files.notExists(authority.own.files().certificate())) {
            authority.own.requireNoKey();
            authority.requireNoNodes();
            authority.found(List.of());
        }
        return existing(directory);
    }

    public static Authority existing(Path directory) {
        TlsFiles files = TlsFiles.in(directory, TlsFiles.AUTHORITY);
        for (Path file : List.of(files.certificate(), files.key())) {
            if (Files.notExists(file)) {
                throw new BadInputException(file + " is missing, so this authority can sign nothing more; put it back");
            }
        }
        return new Authority(directory, NODE_LIFE);
    }

    /** The same authority, signing certificates that last this long and not two years. */
    public Authority signingFor(Duration life) {
        return new Authority(directory, life);
    }

    /** Writes the node's certificate and key, unless they are there already. */
    public TlsFiles issue(NodeId node) throws IOException {
        return issue(node, List.of());
    }

    /**
     * The certificate also carries the host names or addresses by which browsers reach the node. A node that is shut out
     * stays so.
     */
    public TlsFiles issue(NodeId node, List<String> hostNames) throws IOException {
        PairFiles pair = pairOf(node);
        if (Files.notExists(pair.files().certificate())) {
            pair.requireNoKey();
            Optional<PairFiles> moved = findNewestOf(node);
            if (!isKnown(node)) {
                sign(node, hostNames, List.of());
            } else if (moved.isPresent()
                    && !trust().shutOuts().refuses(moved.get().certificate())) {
                renew(node, hostNames);
            }
        }
        return pair.files();
    }

    /**
     * Gives the node a new key and certificate, with the host names that it had and any further ones. This ends a
     * shut-out.
     */
    public void renew(NodeId node, List<String> hostNames) throws IOException {
        requireKnown(node);
        List<String> names = new ArrayList<>(hostNames);
        Optional<PairFiles> newest = findNewestOf(node);
        if (newest.isPresent()) {
            try {
                names.addAll(ShutOuts.alternativeNames(newest.get().certificate()));
            } catch (GeneralSecurityException e) {
                throw new BadInputException(node + "'s certificate is damaged: " + e.getMessage(), e);
            }
            newest.get().copyInto(directory.resolve(REPLACED));
        }
        sign(node, names, trust().shutOuts().pardonsFor("CN=" + node));
    }

    /** Refuses every certificate that the node has had so far. Those that are at hand are also listed by serial number. */
    public void shutOut(NodeId node) throws IOException {
        requireKnown(node);
        revoke(List.of(node), Set.of());
    }

    /**
     * Those of these nodes that look new, but that release 0.1.2 may have shut out. It listed only serial numbers, which
     * name nobody once their certificates are gone. Sign none of them before {@link #nameEarlierShutOuts}.
     */
    public List<NodeId> findDoubtful(List<NodeId> nodes) throws IOException {
        List<NodeId> doubtful = new ArrayList<>();
        for (NodeId node : findOwnerless().isEmpty() ? List.<NodeId>of() : nodes) {
            if (!isKnown(node)) {
                doubtful.add(node);
            }
        }
        return doubtful;
    }

    /** Shuts these nodes out, and takes it that the serial numbers which name nobody stand for no others. */
    public void nameEarlierShutOuts(List<NodeId> nodes) throws IOException {
        revoke(nodes, findOwnerless());
    }

    private void revoke(List<NodeId> nodes, Set<BigInteger> accountedFor) throws IOException {
        List<BigInteger> serials = new ArrayList<>(accountedFor);
        for (NodeId node : nodes) {
            serials.add(ShutOuts.newSerialFor(node, RANDOM));
            serials.addAll(serialsOf(node, namesIn(directory.resolve(REPLACED), ".pem")));
        }
        publishRevoking(trust().authorities(), serials);
    }

    private Set<BigInteger> findOwnerless() throws IOException {
        Set<BigInteger> ownerless = new HashSet<>(RevocationList.read(ownFile()).nameless());
        if (!ownerless.isEmpty()) {
            List<String> replaced = namesIn(directory.resolve(REPLACED), ".pem");
            for (NodeId node : signedNodes()) {
                serialsOf(node, replaced).forEach(ownerless::remove);
            }
        }
        return ownerless;
    }

    /** Of its certificates that are at hand. {@code replaced} has the names in that folder. */
    private List<BigInteger> serialsOf(NodeId node, List<String> replaced) throws IOException {
        List<BigInteger> serials = new ArrayList<>();
        if (findNewestOf(node).isPresent()) {
            serials.add(newestOf(node).certificate().getSerialNumber());
        }
        Pattern copy = Pattern.compile(node + "-\\p{XDigit}+");
        replaced.stream()
                .filter(copy.asMatchPredicate())
                .forEach(name -> serials.add(new BigInteger(name.substring(name.indexOf('-') + 1), 16)));
        return serials;
    }

    /** Founds a new authority, which signs from now on. The earlier ones stay trusted until {@link #dropEarlier}. */
    public void replace() throws IOException {
        own.copyInto(directory.resolve(REPLACED));
        Pem earlier = ownFile();
        found(Stream.concat(earlier.certificates().stream(), earlier.revocations().stream())
                .toList());
    }

    /** Refuses while a node that is not shut out still depends on an earlier authority. */
    public void dropEarlier() throws IOException {
        X509Certificate newest = own.certificate();
        for (NodeId node : nodes()) {
            if (!Certificates.isSignedBy(newestOf(node).certificate(), newest)) {
                throw new BadInputException(node + "'s certificate is still from an earlier authority; run --renew all,"
                        + " and give every node its new files first");
            }
        }
        // Their serial numbers tell a node that has missed the earlier steps that this file follows its own.
        List<BigInteger> dropped = trust().authorities().stream()
                .filter(authority -> !authority.equals(newest))
                .map(X509Certificate::getSerialNumber)
                .toList();
        publishRevoking(List.of(newest), dropped);
    }

    /** Those that have been given a certificate here, and are not shut out. */
    public List<NodeId> nodes() throws IOException {
        ShutOuts shutOuts = trust().shutOuts();
        List<NodeId> admitted = new ArrayList<>();
        for (NodeId node : signedNodes()) {
            if (!shutOuts.refuses(newestOf(node).certificate())) {
                admitted.add(node);
            }
        }
        return admitted;
    }

    /** Those that have been given a certificate here, whether or not they are shut out. */
    public Set<NodeId> signedNodes() throws IOException {
        Set<NodeId> nodes = new TreeSet<>(Comparator.comparing(NodeId::role).thenComparing(NodeId::index));
        for (Path folder : List.of(directory, directory.resolve(ISSUED))) {
            namesIn(folder, ".pem").forEach(name -> NodeId.parse(name).ifPresent(nodes::add));
        }
        return nodes;
    }

    /** A new authority would vouch for none of their certificates, and would not know which of them are shut out. */
    private void requireNoNodes() throws IOException {
        Optional<NodeId> signed = signedNodes().stream().findFirst();
        if (signed.isPresent()) {
            throw new BadInputException(newestOf(signed.get()).files().certificate()
                    + " is from an authority whose files are missing; put authority.pem and authority.key back in "
                    + directory + ", or start afresh in an empty directory");
        }
    }

    private PairFiles pairOf(NodeId node) {
        return new PairFiles(directory, node.toString());
    }

    private Optional<PairFiles> findNewestOf(NodeId node) {
        return Stream.of(pairOf(node), new PairFiles(directory.resolve(ISSUED), node.toString()))
                .filter(pair -> Files.exists(pair.files().certificate()))
                .findFirst();
    }

    private PairFiles newestOf(NodeId node) {
        return findNewestOf(node).orElseThrow(() -> unknown(node));
    }

    /** By a certificate, or by a shut-out that names it. */
    private boolean isKnown(NodeId node) throws IOException {
        return findNewestOf(node).isPresent()
                || !trust().shutOuts().pardonsFor("CN=" + node).isEmpty();
    }

    private void requireKnown(NodeId node) throws IOException {
        if (!isKnown(node)) {
            throw unknown(node);
        }
    }

    private BadInputException unknown(NodeId node) {
        return new BadInputException(node + " has no certificate in " + directory
                + "; if the name is right, run 'foreflow certs' with the topology first");
    }

    private Pem ownFile() throws IOException {
        return Pem.read(own.files().certificate());
    }

    private Trust trust() throws IOException {
        return Trust.read(own.files().certificate());
    }

    private void found(List<?> earlier) throws IOException {
        NodeKey key = NodeKey.create();
        own.replace(key, authorityText(List.of(Signer.found(key, OWN_LIFE)), earlier));
    }

    private void sign(NodeId node, List<String> hostNames, List<String> pardons) throws IOException {
        NodeKey key = NodeKey.create();
        List<String> names = Stream.concat(
                        hostNames.stream().filter(name -> !ShutOuts.isPardon(name)), pardons.stream())
                .toList();
        String text = signer().sign(node, key.publicKey(), names, nodeLife);
        pairOf(node).replace(key, text);
        DurableFile.writePublic(
                TlsFiles.in(directory.resolve(ISSUED), node.toString()).certificate(), text);
    }

    public Signer signer() throws IOException {
        TlsFiles files = own.files();
        if (!own.keyFits()) {
            throw new BadInputException(files.key() + " is not the key of " + files.certificate()
                    + "; put the right one back, or run --new-authority");
        }
        return new Signer(own.certificate(), Pem.read(files.key()).key());
    }

    private void publishRevoking(List<X509Certificate> authorities, List<BigInteger> serials) throws IOException {
        Object list = signer().sign(RevocationList.read(ownFile()).andNamed(serials));
        DurableFile.writePublic(own.files().certificate(), authorityText(authorities, List.of(list)));
    }

    private static String authorityText(List<?> first, List<?> rest) throws IOException {
        return Pem.formatCounted(Stream.concat(first.stream(), rest.stream()).toList());
    }

    /** Of the files that have this ending, without it. */
    private static List<String> namesIn(Path folder, String ending) throws IOException {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(ending))
                    .map(name -> name.substring(0, name.length() - ending.length()))
                    .toList();
        }
    }
}
