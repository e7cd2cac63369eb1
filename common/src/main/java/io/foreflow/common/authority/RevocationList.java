package io.foreflow.common.authority;

import io.foreflow.common.tls.Pem;
import io.foreflow.common.tls.ShutOuts;
import java.math.BigInteger;
import java.security.cert.X509CRLEntry;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.X509CRLHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.operator.ContentSigner;

/**
 * The list of {@link ShutOuts} as the authority writes it.
 *
 * @param nameless those that may have no shut-out by name with them, as release 0.1.2 wrote them. Their entries give no
 *     reason, and all others do
 */
record RevocationList(Set<BigInteger> serials, Set<BigInteger> nameless) {
    static RevocationList read(Pem authorityFile) {
        Set<BigInteger> serials = new HashSet<>();
        Set<BigInteger> nameless = new HashSet<>();
        for (X509CRLEntry entry : ShutOuts.entriesIn(authorityFile)) {
            serials.add(entry.getSerialNumber());
            if (entry.getRevocationReason() == null) {
                nameless.add(entry.getSerialNumber());
            }
        }
        return new RevocationList(serials, nameless);
    }

    RevocationList andNamed(Collection<BigInteger> named) {
        RevocationList next = new RevocationList(new HashSet<>(serials), new HashSet<>(nameless));
        next.serials.addAll(named);
        next.nameless.removeAll(Set.copyOf(named));
        return next;
    }

    X509CRLHolder sign(X500Name issuer, ContentSigner signer) {
        Date now = Date.from(Instant.now());
        X509v2CRLBuilder list = new X509v2CRLBuilder(issuer, now);
        for (BigInteger serial : new TreeSet<>(serials)) {
            list.addCRLEntry(
                    serial, now, nameless.contains(serial) ? CRLReason.unspecified : CRLReason.privilegeWithdrawn);
        }
        return list.build(signer);
    }
}
