package io.foreflow.common.kubernetes;

import io.foreflow.common.settings.Setting;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;

/** Kubernetes' API server, and the service account in whose name it is asked. */
public record ApiServer(
        @Setting("Its address, such as https://kubernetes.default.svc.")
        String url,

        @Setting(
                value = "The directory with the service account's token and ca.crt.",
                byDefault = "/var/run/secrets/kubernetes.io/serviceaccount")
        Path account) {

    public ApiServer {
        if (!url.matches("https://.*[^/]")) {
            throw new IllegalArgumentException("url: '" + url + "' must begin with https://, and not end with /");
        }
    }

    public boolean serves(URLConnection connection) {
        return connection.getURL().toString().startsWith(url + "/");
    }

    /** Leaves a connection to any other server as it is. The files are read each time, since the kubelet renews them. */
    public void authorize(URLConnection connection) throws IOException {
        if (connection instanceof HttpsURLConnection https && serves(https)) {
            JdkSslContext trusting = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(account.resolve("ca.crt").toFile())
                    .build();
            https.setSSLSocketFactory(trusting.context().getSocketFactory());
            https.setInstanceFollowRedirects(false);
            https.setRequestProperty(
                    "Authorization",
                    "Bearer " + Files.readString(account.resolve("token")).strip());
        }
    }
}
