package io.foreflow.lab.harness.routers;

import io.foreflow.common.Processes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs the scripts that set routers up. */
public final class Shell {
    /** An ordinary user's lacks the folders of {@code tc} and {@code nft}. */
    public static final String PATH = System.getenv("PATH") + ":/usr/sbin:/sbin";

    private Shell() {}

    /** Returns what it printed. The first command that fails ends it, and its words are the exception's. */
    public static String run(String script) throws IOException {
        return run(new ProcessBuilder("sh", "-ec", script));
    }

    /** In a named network namespace. */
    static String runIn(String namespace, String script) throws IOException {
        return run(new ProcessBuilder("nsenter", "--net=/run/netns/" + namespace, "sh", "-ec", script));
    }

    private static String run(ProcessBuilder builder) throws IOException {
        builder.environment().put("PATH", PATH);
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (Processes.awaitEnd(process) != 0) {
            throw new IOException(output.strip());
        }
        return output;
    }
}
