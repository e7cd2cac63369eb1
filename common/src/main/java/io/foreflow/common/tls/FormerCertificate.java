package io.foreflow.common.tls;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * A token trusts only the authorities of its own day. So while the authority is being changed, a controller shows its former
 * certificate to whoever does not name the new authority in its greeting.
 */
final class FormerCertificate extends X509ExtendedKeyManager {
    private static final String CURRENT = "current";
    private static final String FORMER = "former";

    private final Certificates current;
    private final List<X509Certificate> former;

    FormerCertificate(Certificates current, List<X509Certificate> former) {
        this.current = current;
        this.former = former;
    }

    /** Empty unless there is one, and it is still good. */
    static List<X509Certificate> find(Certificates current) {
        try {
            List<X509Certificate> former = Certificates.listedIn(current.files().formerCertificate());
            return current.with(former, current.trust().authorities())
                            .findFault(Instant.now())
                            .isEmpty()
                    ? former
                    : List.of();
        } catch (IOException | BadInputException none) {
            return List.of();
        }
    }

    static void nameNewest(Trust trust, SSLSocket client) {
        SSLParameters parameters = client.getSSLParameters();
        parameters.setServerNames(List.of(nameOf(trust.authorities().get(0).getSubjectX500Principal())));
        client.setSSLParameters(parameters);
    }

    private static SNIServerName nameOf(X500Principal authority) {
        return new SNIHostName(UUID.nameUUIDFromBytes(authority.getEncoded()) + ".foreflow");
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        if (!keyType.equals(current.key().getAlgorithm())) {
            return null;
        }
        return engine.getHandshakeSession() instanceof ExtendedSSLSession greeted
                        && greeted.getRequestedServerNames()
                                .contains(nameOf(current.own().getIssuerX500Principal()))
                ? CURRENT
                : FORMER;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return (alias.equals(CURRENT) ? current.chain() : former).toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return current.key();
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {CURRENT, FORMER};
    }

    @Override
    public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return CURRENT;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[] {CURRENT};
    }

    @Override
    public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return CURRENT;
    }
}
