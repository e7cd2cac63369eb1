package io.foreflow.common.tls;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.X509TrustManager;

/** Takes a token of the cluster's whose first day has not come, since its maker's clock may be ahead and it cannot always be dated back. */
record EarlyTokens(Certificates own, X509TrustManager usual) implements X509TrustManager {
    static boolean isOne(X509Certificate certificate) {
        return certificate.getNotBefore().toInstant().isAfter(Instant.now()) && Token.is(certificate);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String keyType) throws CertificateException {
        if (!isOne(chain[0]) || !own.vouchFor(chain[0])) {
            usual.checkClientTrusted(chain, keyType);
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String keyType) throws CertificateException {
        usual.checkServerTrusted(chain, keyType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return usual.getAcceptedIssuers();
    }
}
