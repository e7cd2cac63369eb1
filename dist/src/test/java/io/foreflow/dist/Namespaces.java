package io.foreflow.dist;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Runs scripts in {@code work}, as root and process 1 of namespaces of their own. They write to its {@code rig.log}. */
record Namespaces(Path work) {
    void assumeAvailable() throws IOException, InterruptedException {
        assumeTrue(
                run("ip link add rack type bridge && ip link add host type veth") == 0,
                "it takes iproute2 and user namespaces");
    }

    /** The script finds the tests' resources in {@code $RIGS}. */
    int run(String script) throws IOException, InterruptedException {
        return run(script, Duration.ofMinutes(10));
    }

    int run(String script, Duration limit) throws IOException, InterruptedException {
        String command = "PATH=$PATH:/usr/sbin:/sbin timeout -s KILL " + limit.toSeconds()
                + " unshare --user --map-root-user --net --pid --mount-proc --kill-child sh -ec \"$0\"";
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command, script);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment()
                .put("RIGS", Path.of("src/test/resources").toAbsolutePath().toString());
        return builder.directory(work.toFile())
                .redirectErrorStream(true)
                .redirectOutput(work.resolve("rig.log").toFile())
                .start()
                .waitFor();
    }
}
