package io.foreflow.agent.server;

import io.foreflow.agent.server.pagecache.SpareMemory;
import io.foreflow.common.Chores;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Java and Foreflow's jars in the page cache, which a shuffle would push them out of. Otherwise the event loop
 * waits for the disk whenever it first needs a class, and so does a restart. Java cannot lock pages, so this uses them
 * often instead: it sends each file to {@code /dev/null}, which copies nothing.
 */
final class ProgramFiles {
    private static final long PERIOD_MILLIS = 5000;

    /** A large cache keeps its pages for longer, so a period is left out for each gigabyte that is spare, up to this many. */
    private static final long PERIODS_MAX = 12;

    private static final String JAVA = System.getProperty("java.home");

    /** What a start reads besides, and does not keep mapped. */
    private static final List<String> READ_AT_START = List.of(
            "/bin/sh",
            "/etc/ld.so.cache",
            "/etc/localtime",
            "/etc/timezone",
            "/etc/nsswitch.conf",
            "/etc/passwd",
            "/etc/hosts",
            "/usr/share/locale/locale.alias",
            JAVA + "/lib/jvm.cfg",
            JAVA + "/lib/tzdb.dat",
            JAVA + "/conf/security/java.security",
            "foreflow",
            "agent/jvm.options");

    private static final Logger LOG = LoggerFactory.getLogger(ProgramFiles.class);

    private final SpareMemory memory = new SpareMemory(Path.of("/"));
    private long periods;

    private ProgramFiles() {}

    /** From now until the process ends. */
    static void keepCached() {
        Chores.repeat(
                Chores.thread("program-files"),
                0,
                PERIOD_MILLIS,
                "Caching the program's files",
                new ProgramFiles()::touchIfDue);
    }

    /** The first two are never left out, since a page is kept only from its second use on. */
    private void touchIfDue() {
        if (periods < 2 || periods % Math.max(1, Math.min(PERIODS_MAX, spareBytes() >> 30)) == 0) {
            touchAll();
        }
        periods++;
    }

    private long spareBytes() {
        try {
            return memory.readShareBytes();
        } catch (IOException | RuntimeException unknown) {
            return 0;
        }
    }

    static List<Path> list() throws IOException {
        List<String> mapped = Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains("/"))
                .map(line -> line.substring(line.indexOf('/')))
                .toList();

        List<String> jars = List.of(System.getProperty("java.class.path").split(File.pathSeparator, -1));
        return Stream.of(mapped, jars, READ_AT_START)
                .flatMap(List::stream)
                .distinct()
                .map(Path.of(System.getProperty("foreflow.home", ""))::resolve)
                .filter(file -> Files.isRegularFile(file) && Files.isReadable(file))
                .toList();
    }

    private static void touchAll() {
        try (FileChannel nowhere = FileChannel.open(Path.of("/dev/null"), StandardOpenOption.WRITE)) {
            for (Path file : list()) {
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.transferTo(0, channel.size(), nowhere);
                }
            }
        } catch (IOException e) {
            LOG.debug("Could not keep the program's files cached: {}", e.toString());
        }
    }
}
