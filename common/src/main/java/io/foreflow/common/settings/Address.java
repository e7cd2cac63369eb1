package io.foreflow.common.settings;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code HOST:PORT}, or a port alone, which means loopback. */
public record Address(String host, int port) {
    private static final String LOOPBACK = "127.0.0.1";
    private static final Pattern FORM = Pattern.compile("(?:([\\w.-]+|\\[[\\p{XDigit}:]+]):)?(\\d{1,5})");

    public static Address loopback(int port) {
        return new Address(LOOPBACK, port);
    }

    public static Address parse(String text) {
        Matcher matcher = FORM.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > 65535) {
            throw Quantity.unlike(text, "an address such as ctl0.example.com:7600, or a port alone");
        }
        return new Address(matcher.group(1) == null ? LOOPBACK : matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    /** Looks the name up, and so may block. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /** Looks the name up, and so may block. False for a name that is unknown. */
    @JsonIgnore
    public boolean isLoopback() {
        InetSocketAddress resolved = resolve();
        return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
