package io.foreflow.lab.harness.launch;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** What this machine has to give. */
public final class Machine {
    private Machine() {}

    /** Memory that new processes could take without swapping, within a container's limit if there is one. */
    public static long availableMemoryBytes() {
        long limitBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        try {
            return Files.readAllLines(Path.of("/proc/meminfo")).stream()
                    .filter(line -> line.startsWith("MemAvailable:"))
                    .mapToLong(line -> Math.min(limitBytes, 1024 * Long.parseLong(line.replaceAll("\\D", ""))))
                    .findFirst()
                    .orElse(limitBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
