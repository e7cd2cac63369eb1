package io.foreflow.agent.doctor;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.frameworks.FrameworkSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that the framework's directories can be read and watched, as the user who runs it. */
final class FileChecks {
    /** Each of a Spark executor's directories has 64 subdirectories to watch. This allows for 64 executors. */
    static final long WATCHES_PER_DISK = 64 * 65;

    private static final int QUEUED_EVENTS_MIN = 16_384;

    private final Findings findings;
    private final Path inotifyLimits;

    FileChecks(Findings findings, Path inotifyLimits) {
        this.findings = findings;
        this.inotifyLimits = inotifyLimits;
    }

    void run(FrameworkSettings framework, Optional<Path> state) {
        Map<Object, Path> byDevice = new HashMap<>();
        for (Path disk : framework.disks()) {
            if (checkReadable(disk, "disk", Level.FAIL)) {
                checkOwnDevice(disk, byDevice);
            }
        }
        framework.logs().forEach(logs -> checkReadable(logs, "log directory", Level.WARN));
        if (framework.logs().isEmpty()) {
            findings.add(Level.WARN, "no task logs are watched, so reducers are seen late", "set 'framework.logs'");
        }
        checkLimit("max_user_watches", framework.disks().size() * WATCHES_PER_DISK);
        checkLimit("max_queued_events", QUEUED_EVENTS_MIN);
        if (state.isEmpty()) {
            findings.add(Level.WARN, "a mode that an operator sets will not outlast a restart", "set 'state'");
        } else if (!Files.isWritable(nearestExisting(state.get().toAbsolutePath()))) {
            findings.add(Level.FAIL, "cannot write to " + state.get(), "create it for the agent's user");
        }
    }

    /** Frameworks make their subdirectories private, so the first level is tried too. */
    private boolean checkReadable(Path directory, String what, Level level) {
        try (Stream<Path> listing = Files.list(directory)) {
            List<Path> closed = listing.filter(entry ->
                            Files.isDirectory(entry) && !Files.isReadable(entry) && !entry.endsWith("lost+found"))
                    .toList();
            if (closed.isEmpty()) {
                findings.ok("the " + what + " " + directory + " can be read");
            } else {
                findings.add(Level.WARN, "cannot read " + closed.get(0), "run the agent as the framework's user");
            }
            return true;
        } catch (IOException e) {
            findings.add(
                    level,
                    "cannot read the " + what + " " + directory,
                    "correct the path, or run the agent as the framework's user");
            return false;
        }
    }

    private void checkOwnDevice(Path disk, Map<Object, Path> byDevice) {
        try {
            Path twin = byDevice.putIfAbsent(Files.getFileStore(disk), disk);
            if (twin != null) {
                findings.add(
                        Level.WARN,
                        twin + " and " + disk + " are on one device, but are gated as two disks",
                        "give the framework one local directory on each device");
            }
        } catch (IOException e) {
            findings.add(Level.WARN, "cannot tell which device holds " + disk, "make sure that it has one to itself");
        }
    }

    private void checkLimit(String name, long least) {
        String key = "fs.inotify." + name;
        try {
            long limit = Long.parseLong(
                    Files.readAllLines(inotifyLimits.resolve(name)).get(0).strip());
            if (limit >= least) {
                findings.ok(key + " is " + limit);
            } else {
                findings.add(
                        Level.WARN,
                        key + " is " + limit + ", so outputs may be seen late",
                        "sysctl " + key + "=" + least);
            }
        } catch (IOException e) {
            findings.add(Level.WARN, "cannot read " + key, "run the agent on Linux, where files are seen at once");
        }
    }

    private static Path nearestExisting(Path path) {
        Path parent = path.getParent();
        return Files.exists(path) || parent == null ? path : nearestExisting(parent);
    }
}
