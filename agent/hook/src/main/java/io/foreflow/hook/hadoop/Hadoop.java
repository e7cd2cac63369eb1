package io.foreflow.hook.hadoop;

import io.foreflow.hook.Server;
import java.io.IOException;

/** MapReduce's ShuffleHandler, which was rewritten for Netty 4 in Hadoop 3.4.0. */
public enum Hadoop implements Server {
    ON_NETTY_3("ShuffleHandler$Shuffle", "channelOpen", "Netty3Installer", "2\\.10|3\\.[0-3]"),
    ON_NETTY_4("ShuffleChannelInitializer", "initChannel", "Netty4Installer", "3\\.[45]");

    public static final String FRAMEWORK = "hadoop";

    private final String className;
    private final String methodName;
    private final String installerName;
    private final String lines;

    Hadoop(String className, String methodName, String installerName, String lines) {
        this.className = className;
        this.methodName = methodName;
        this.installerName = installerName;
        this.lines = lines;
    }

    @Override
    public String framework() {
        return FRAMEWORK;
    }

    @Override
    public String className() {
        return "org.apache.hadoop.mapred." + className;
    }

    @Override
    public String methodName() {
        return methodName;
    }

    @Override
    public String installerName() {
        return "io.foreflow.hook.hadoop.linked." + installerName;
    }

    @Override
    public String knownVersion(ClassLoader loader) throws IOException {
        String version = Server.versionOf(loader, "org.apache.hadoop/hadoop-mapreduce-client-shuffle");
        if (!version.matches("(" + lines + ")\\..*")) {
            throw new IOException("this is Hadoop " + version
                    + ", and the hook knows 2.10 to 3.3 on Netty 3, and 3.4 and 3.5 on Netty 4");
        }
        return version;
    }
}
