package io.foreflow.controller.jobs;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.kubernetes.ApiServer;
import io.foreflow.controller.jobs.SourceFailure.Cause;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLConnection;
import java.util.Optional;
import java.util.regex.Pattern;

/** Fetches what a job source holds, or says why it cannot. */
final class SourceReader {
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int REDIRECTS_MAX = 20;
    private static final String NEGOTIATE = "Negotiate";

    private static final int QUOTED_MAX_CHARACTERS = 160;

    /** What a standby ResourceManager says when it has none to redirect to. Its status is then 307, or even 200. */
    private static final Pattern NO_ACTIVE = Pattern.compile("^(Can not find any|There is no) active RM");

    private static final Pattern SECRET =
            Pattern.compile("(?i)(?<=://)[^/@]*(?=@)|(?<=(token|delegation|password|secret|key)=)[^&\\s]*");

    private final Optional<Kerberos> kerberos;
    private final Optional<ApiServer> kubernetes;

    SourceReader(Optional<KerberosSettings> kerberos, Optional<ApiServer> kubernetes) {
        this.kubernetes = kubernetes;
        this.kerberos = kerberos.map(Kerberos::new);
    }

    boolean hasKerberos() {
        return kerberos.isPresent();
    }

    /** Blocks. */
    SourceAnswer read(String url) throws IOException {
        return read(URI.create(url), REDIRECTS_MAX);
    }

    /** A standby redirects to the active ResourceManager, which needs a token of its own. */
    private SourceAnswer read(URI url, int redirectsLeft) throws IOException {
        URLConnection connection = open(url);
        if (kerberos.isPresent() && connection instanceof HttpURLConnection first && wantsKerberos(first)) {
            first.disconnect();
            connection = open(url);
            connection.setRequestProperty(
                    "Authorization",
                    NEGOTIATE + " " + kerberos.get().tokenFor(url.toURL().getHost()));
        }
        if (connection instanceof HttpURLConnection http && http.getResponseCode() != HTTP_OK) {
            Optional<URI> target = targetOf(http).map(url::resolve).filter(next -> url.getScheme()
                    .equals(next.getScheme()));
            if (target.isEmpty() || redirectsLeft == 0) {
                throw refusalOf(http);
            }
            http.disconnect();
            return read(target.get(), redirectsLeft - 1);
        }
        return new SourceAnswer(connection);
    }

    /** A URL as pages and metrics may show it. */
    static String withoutSecrets(String url) {
        return SECRET.matcher(url).replaceAll("***");
    }

    /** The first words of an answer, which may be a web page, and must not steer a terminal. */
    static String quote(byte[] body) {
        String words = new String(body, UTF_8)
                .replaceAll("<[^>]*>|[\\p{Cc}\\s]", " ")
                .replaceAll(" +", " ")
                .strip();
        return "'" + withoutSecrets(words.substring(0, Math.min(words.length(), QUOTED_MAX_CHARACTERS))) + "'";
    }

    private URLConnection open(URI url) throws IOException {
        URLConnection connection = url.toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setRequestProperty("Accept", "application/json");
        if (connection instanceof HttpURLConnection http) {
            http.setInstanceFollowRedirects(false);
        }
        if (kubernetes.isPresent()) {
            kubernetes.get().authorize(connection);
        }
        return connection;
    }

    private static boolean wantsKerberos(HttpURLConnection http) throws IOException {
        return http.getResponseCode() == HTTP_UNAUTHORIZED
                && http.getHeaderFields().entrySet().stream()
                        .filter(header -> "WWW-Authenticate".equalsIgnoreCase(header.getKey()))
                        .flatMap(header -> header.getValue().stream())
                        .anyMatch(challenges -> challenges.contains(NEGOTIATE));
    }

    private static Optional<String> targetOf(HttpURLConnection http) throws IOException {
        return Optional.ofNullable(http.getResponseCode() < HTTP_BAD_REQUEST ? http.getHeaderField("Location") : null);
    }

    private SourceException refusalOf(HttpURLConnection http) throws IOException {
        int status = http.getResponseCode();
        if (status < 0) {
            return new SourceException(Cause.FORMAT, "its answer is not HTTP; check the URL's port and scheme");
        }
        String answers = "it answers " + status;
        try (InputStream in = status < HTTP_BAD_REQUEST ? http.getInputStream() : http.getErrorStream()) {
            byte[] body = in == null ? new byte[0] : in.readNBytes(SourceAnswer.START_BYTES);
            requireActive(body);
            Optional<String> target = targetOf(http);
            if (status == HTTP_UNAUTHORIZED || status == HTTP_FORBIDDEN) {
                kerberos.ifPresent(Kerberos::forgetTickets);
                return new SourceException(Cause.UNAUTHORIZED, answers + ", so it " + wishOf(http));
            } else if (target.isPresent()) {
                return new SourceException(
                        Cause.HTTP_ERROR,
                        answers + ", and redirects to another scheme or in a circle: " + withoutSecrets(target.get()));
            }
            return new SourceException(Cause.HTTP_ERROR, answers + (body.length == 0 ? "" : ", " + quote(body)));
        }
    }

    private String wishOf(HttpURLConnection http) throws IOException {
        if (kubernetes.isPresent() && kubernetes.get().serves(http)) {
            return "does not let the service account list those pods";
        }
        if (kerberos.isPresent() && (wantsKerberos(http) || http.getResponseCode() == HTTP_FORBIDDEN)) {
            return "does not accept " + kerberos.get().principal();
        }
        return wantsKerberos(http)
                ? "wants Kerberos; set jobs.kerberos"
                : "wants credentials other than Kerberos, and Foreflow has none";
    }

    static void requireActive(byte[] body) throws SourceException {
        if (NO_ACTIVE.matcher(new String(body, UTF_8)).find()) {
            throw new SourceException(
                    Cause.STANDBY, "it is a standby, and knows of no active ResourceManager: " + quote(body));
        }
    }
}
