package io.foreflow.hook.spark;

import io.foreflow.hook.Server;
import java.io.IOException;
import java.util.regex.Pattern;

/** Spark's shuffle server, which is the same code in the standalone service, in a NodeManager and in an executor. */
public final class Spark implements Server {
    public static final String FRAMEWORK = "spark";

    private static final Pattern KNOWN = Pattern.compile("(3\\.5|4\\.\\d+)\\..*");

    @Override
    public String framework() {
        return FRAMEWORK;
    }

    @Override
    public String className() {
        return "org.apache.spark.network.TransportContext";
    }

    @Override
    public String methodName() {
        return "initializePipeline";
    }

    @Override
    public String installerName() {
        return "io.foreflow.hook.spark.linked.SparkInstaller";
    }

    @Override
    public String knownVersion(ClassLoader loader) throws IOException {
        String version = Server.versionOf(
                loader, "org.apache.spark/spark-network-common_2.12", "org.apache.spark/spark-network-common_2.13");
        if (!KNOWN.matcher(version).matches()) {
            throw new IOException("this is Spark " + version + ", and the hook knows 3.5 and 4");
        }
        return version;
    }
}
