package io.foreflow.hook.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A line of Hadoop's releases. An older one has its own ShuffleHandler and Netty, in front of the newest's other libraries.
 * {@code -DHADOOP_2_10=FILE} and the like name a file with another class path, such as that of a whole release.
 */
public enum HadoopLine {
    HADOOP_2_10("target/hadoop/2.10.jar:target/hadoop/netty.jar:"),
    HADOOP_3_3("target/hadoop/3.3.jar:target/hadoop/netty.jar:"),
    HADOOP_3_5("");

    private final String ownJars;

    HadoopLine(String ownJars) {
        this.ownJars = ownJars;
    }

    public String classPath() throws IOException {
        String other = System.getProperty(name());
        return other != null ? read(other) : ownJars + read("../../lab/workloads/hadoop/target/runtime.classpath");
    }

    private static String read(String list) throws IOException {
        return Files.readString(Path.of(list)).strip();
    }
}
