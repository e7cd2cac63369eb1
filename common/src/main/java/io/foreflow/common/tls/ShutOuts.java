package io.foreflow.common.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.foreflow.common.model.NodeId;
import java.math.BigInteger;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The serial numbers in an authority file's revocation lists. Besides those of certificates, each shut-out has one of its
 * own, which is a random number followed by a hash of the node's name. It refuses every certificate with that name, except
 * those that were signed afterwards and say so. That needs no clock, and no record of what was ever signed.
 *
 * @param elsewhere those of unrelated authorities, which refuse only the very certificates that they list, because
 *     another cluster has the same names and cannot sign the pardons
 */
public record ShutOuts(Set<BigInteger> serials, Set<BigInteger> elsewhere) {
    private static final int RANDOM_BITS = 63;
    private static final int NAME_BITS = 64;
    private static final String PARDON = "urn:foreflow:after-shut-out:";

    static ShutOuts read(Pem authorityFile) {
        return new ShutOuts(
                entriesIn(authorityFile).stream()
                        .map(X509CRLEntry::getSerialNumber)
                        .collect(toUnmodifiableSet()),
                Set.of());
    }

    public static List<X509CRLEntry> entriesIn(Pem authorityFile) {
        return authorityFile.revocations().stream()
                .flatMap(list -> Stream.ofNullable(list.getRevokedCertificates()))
                .<X509CRLEntry>flatMap(Set::stream)
                .toList();
    }

    public static BigInteger newSerialFor(NodeId node, Random random) {
        return new BigInteger(RANDOM_BITS, random).shiftLeft(NAME_BITS).or(hashOf("CN=" + node));
    }

    /** Whoever signed it, since a new authority may shut out what the old one signed. */
    public boolean refuses(X509Certificate certificate) {
        List<String> needed = pardonsFor(certificate.getSubjectX500Principal().getName());
        try {
            return lists(certificate)
                    || !(needed.isEmpty() || alternativeNames(certificate).containsAll(needed));
        } catch (CertificateParsingException e) {
            return true;
        }
    }

    /** By its own serial number, and not only by its name. */
    boolean lists(X509Certificate certificate) {
        return serials.contains(certificate.getSerialNumber()) || elsewhere.contains(certificate.getSerialNumber());
    }

    /** The alternative names by which a new certificate of this subject says that it follows its shut-outs so far. */
    public List<String> pardonsFor(String subject) {
        BigInteger hash = hashOf(subject);
        return serials.stream()
                .filter(serial -> serial.mod(BigInteger.TWO.pow(NAME_BITS)).equals(hash))
                .map(serial -> PARDON + serial.toString(16))
                .toList();
    }

    public static boolean isPardon(String alternativeName) {
        return alternativeName.startsWith(PARDON);
    }

    public static List<String> alternativeNames(X509Certificate certificate) throws CertificateParsingException {
        return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                .flatMap(Collection::stream)
                .map(name -> String.valueOf(name.get(1)))
                .toList();
    }

    private static BigInteger hashOf(String subject) {
        return new BigInteger(Long.toUnsignedString(
                UUID.nameUUIDFromBytes(subject.getBytes(UTF_8)).getLeastSignificantBits()));
    }
}
