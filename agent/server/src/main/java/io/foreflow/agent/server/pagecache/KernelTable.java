package io.foreflow.agent.server.pagecache;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * A file of the kernel's with a name and a number on each line, such as {@code /proc/vmstat}. These have hundreds of lines and
 * are read many times a second, so only the lines that are asked for are parsed.
 */
final class KernelTable {
    private final String text;

    KernelTable(Path file) throws IOException {
        this(file, Integer.MAX_VALUE);
    }

    KernelTable(Path file, int bytesMax) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            text = "\n" + new String(in.readNBytes(bytesMax), US_ASCII) + "\n";
        }
    }

    OptionalLong find(String name) {
        int at = text.indexOf("\n" + name + " ");
        if (at < 0) {
            return OptionalLong.empty();
        }
        String value = text.substring(at + 1 + name.length(), text.indexOf('\n', at + 1));
        return OptionalLong.of(Long.parseUnsignedLong(value.replace("kB", "").strip()));
    }

    /** A missing name counts as 0. */
    long sum(String... names) {
        long sum = 0;
        for (String name : names) {
            sum += find(name).orElse(0);
        }
        return sum;
    }
}
