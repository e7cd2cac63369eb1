package io.foreflow.common.tls;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.math.BigInteger;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Every shut-out that a node has taken up, under the public key of each authority that it trusted at the time. So they
 * follow a change of authority, stay behind when the node moves to another cluster, and are there again if it returns.
 */
record KnownShutOuts(Map<String, Set<BigInteger>> byAuthority) {
    static final KnownShutOuts NONE = new KnownShutOuts(Map.of());

    KnownShutOuts {
        byAuthority = Map.copyOf(byAuthority);
    }

    KnownShutOuts and(Trust trust) {
        Map<String, Set<BigInteger>> more = new HashMap<>(byAuthority);
        Set<BigInteger> serials =
                addTo(trust.shutOuts().serials(), trust.authorities()).serials();
        trust.authorities().forEach(authority -> more.put(keyOf(authority), serials));
        return new KnownShutOuts(more);
    }

    KnownShutOuts and(KnownShutOuts other) {
        Map<String, Set<BigInteger>> both = new HashMap<>(byAuthority);
        other.byAuthority.forEach(
                (key, serials) -> both.merge(key, serials, (some, more) -> Stream.concat(some.stream(), more.stream())
                        .collect(toUnmodifiableSet())));
        return new KnownShutOuts(both);
    }

    /** Whom to refuse, given a file with these serial numbers and authorities. */
    ShutOuts addTo(Set<BigInteger> listed, List<X509Certificate> authorities) {
        Set<BigInteger> serials = new HashSet<>(listed);
        authorities.forEach(authority -> serials.addAll(byAuthority.getOrDefault(keyOf(authority), Set.of())));
        return new ShutOuts(
                Set.copyOf(serials),
                byAuthority.values().stream()
                        .flatMap(Collection::stream)
                        .filter(serial -> !serials.contains(serial))
                        .collect(toUnmodifiableSet()));
    }

    private static String keyOf(X509Certificate authority) {
        return Base64.getEncoder().encodeToString(authority.getPublicKey().getEncoded());
    }
}
