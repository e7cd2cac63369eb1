package io.foreflow.agent.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Works a lab/spindle, whose file system is at {@code mnt} in its directory. */
public final class Spindle {
    private static final String SOURCES = "../../lab/spindle";

    private Spindle() {}

    public static void bringUp(Path home) throws IOException, InterruptedException {
        assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "needs root and loop devices");
        run("make", "-s", "-C", SOURCES);
        run(SOURCES + "/device.sh", "up", home.toString(), "512M");
    }

    public static void bringDown(Path home) throws IOException, InterruptedException {
        if (Files.exists(home.resolve("pid"))) {
            run(SOURCES + "/device.sh", "down", home.toString());
        }
    }

    public static void run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(process.waitFor()).as(String.join(" ", command)).isZero();
    }
}
