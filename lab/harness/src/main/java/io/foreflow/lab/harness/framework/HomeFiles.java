package io.foreflow.lab.harness.framework;

import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** What a framework's own distribution, or the operating system, would provide. */
public final class HomeFiles {
    public static final String LOOPBACK = "127.0.0.1";

    private HomeFiles() {}

    /** Links a module's jar, and all that it needs, into one directory. */
    public static void linkJars(String module, Path directory) throws IOException {
        for (String entry : Jvm.classPathOf(module).split(File.pathSeparator, -1)) {
            // Jars of different groups may share a name.
            Path jar = Path.of(entry);
            Files.createSymbolicLink(
                    directory.resolve(Integer.toHexString(entry.hashCode()) + "-" + jar.getFileName()), jar);
        }
    }

    /** Writes a file for {@code jdk.net.hosts.file}. */
    public static void writeHosts(Path file, HostLayout layout, String ownAddress, IntFunction<String> addressOf)
            throws IOException {
        List<String> lines = new ArrayList<>(List.of(LOOPBACK + " localhost"));
        for (int host = 0; host < layout.hosts(); host++) {
            lines.add(addressOf.apply(host) + " " + layout.name(host));
        }
        // Java looks the machine's own name up in this file too.
        lines.add(ownAddress + " "
                + Files.readString(Path.of("/proc/sys/kernel/hostname")).strip());
        Files.write(file, lines);
    }

    /** Writes {@code hosts-NAME} for each host, with which its clients reach the other hosts through the lab. */
    public static void writeViews(Path directory, HostLayout layout) throws IOException {
        for (int host = 0; host < layout.hosts(); host++) {
            int from = host;
            writeHosts(
                    directory.resolve("hosts-" + layout.name(host)),
                    layout,
                    layout.address(host),
                    to -> layout.routeAddress(from, to));
        }
    }

    /** Writes a script that starts a Java program and passes its own arguments on. */
    public static Path writeScript(Path file, Map<String, String> environment, String javaArguments)
            throws IOException {
        StringBuilder script = new StringBuilder("#!/bin/sh\n");
        environment.forEach((name, value) -> script.append("export " + name + "='" + value + "'\n"));
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        Files.writeString(file, script + "exec '" + java + "' " + javaArguments + " \"$@\"\n");
        return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}
