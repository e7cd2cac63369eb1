package io.foreflow.agent.server;

import io.foreflow.common.Chores;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Java and Foreflow's jars in the page cache, which a shuffle would push them out of. Otherwise the event loop
 * waits for the disk whenever it first needs a class, and so does a restart. Java cannot lock pages, so this uses them
 * often instead: it sends each file to {@code /dev/null}, which copies nothing.
 */
final class ProgramFiles {
    private static final long PERIOD_SECONDS = 5;
    private static final Logger LOG = LoggerFactory.getLogger(ProgramFiles.class);

    private ProgramFiles() {}

    /** From now until the process ends. */
    static void keepCached() {
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("program-files", true))
                .scheduleWithFixedDelay(
                        Chores.guarded("Caching the program's files", ProgramFiles::touchAll),
                        0,
                        PERIOD_SECONDS,
                        TimeUnit.SECONDS);
    }

    /**
     * The jars, and what this process has mapped of Java. An archive of the agent's classes stands in for the JDK's own, which
     * are 120 MB.
     */
    static List<Path> list() throws IOException {
        Path javaHome = Path.of(System.getProperty("java.home")).toRealPath();
        List<String> maps = Files.readAllLines(Path.of("/proc/self/maps"));
        boolean hasArchive = maps.stream().anyMatch(line -> line.endsWith(".jsa") && !line.contains(javaHome + "/"));
        Stream<Path> mapped = maps.stream()
                .filter(line -> line.contains(javaHome + "/"))
                .filter(line -> !(hasArchive && line.endsWith("/lib/modules")))
                .map(line -> Path.of(line.substring(line.indexOf('/'))));
        Stream<Path> jars = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of);
        return Stream.concat(mapped, jars)
                .distinct()
                .filter(Files::isRegularFile)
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
