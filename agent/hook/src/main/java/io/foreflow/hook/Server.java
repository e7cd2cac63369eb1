package io.foreflow.hook;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;

/**
 * A kind of shuffle server, and where its connections can be reached. Nothing here may load the server's classes. The code
 * that needs them lies in packages named {@code linked}, which {@link LinkedLoader} binds to that server's copies.
 */
public interface Server {
    /** The protocol's name for it. */
    String framework();

    /** The binary name of the class that sets each connection up. */
    String className();

    /** Every instance method of this name takes the connection's channel or a context of it first, and has set it up when it returns. */
    String methodName();

    /**
     * A linked class with a public constructor that takes the book. It is a {@code BiConsumer} of the object whose method
     * has run and of the channel.
     */
    String installerName();

    /** Finds the server's version, and throws if that is not one that the hook knows. */
    String knownVersion(ClassLoader loader) throws IOException;

    /**
     * The version of whichever of these is there, each given as {@code GROUP/ARTIFACT}. Unlike a manifest, Maven's file survives
     * in a shaded jar.
     */
    static String versionOf(ClassLoader loader, String... artifacts) throws IOException {
        Properties build = new Properties();
        for (String artifact : artifacts) {
            try (InputStream in = loader.getResourceAsStream("META-INF/maven/" + artifact + "/pom.properties")) {
                if (in != null) {
                    build.load(in);
                }
            }
        }
        return build.getProperty("version", "of no stated version");
    }
}
