package io.foreflow.agent.measure;

import io.foreflow.agent.frameworks.files.BlockDevice;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the physical disks under a host's directories for the event loop. That may wait for a disk, so it has a thread. */
public final class Devices {
    static final long PAGE_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(Devices.class);

    /**
     * Their counters at one moment.
     *
     * @param uncounted the directories whose reads no device counts, as on ZFS or an overlay
     * @param readAheadBytes the most that Linux reads ahead in any of the directories
     */
    public record Reading(Map<Path, DeviceCounts> byDevice, List<String> uncounted, long readAheadBytes) {
        List<DeviceCounts> since(Reading before) {
            return byDevice.entrySet().stream()
                    .map(disk -> disk.getValue().since(before.byDevice.getOrDefault(disk.getKey(), disk.getValue())))
                    .toList();
        }
    }

    private final List<Path> directories;
    private final Executor loop;
    private final Executor reader = new ThreadPoolExecutor(
            0, 1, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), new DefaultThreadFactory("disk-counts", true));
    private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

    public Devices(List<Path> directories, Executor loop) {
        this.directories = directories;
        this.loop = loop;
    }

    /** Runs {@code first} on its thread, and gives a reading to {@code then} on the loop. It does nothing while one is under way. */
    public void read(Runnable first, Consumer<Reading> then) {
        if (reading.isDone()) {
            reading = CompletableFuture.runAsync(first, reader)
                    .thenApplyAsync(done -> read(directories), reader)
                    .thenAcceptAsync(then, loop)
                    .exceptionally(failure -> {
                        LOG.debug("Cannot read the disks' counters", failure);
                        return null;
                    });
        }
    }

    static Reading read(List<Path> directories) {
        return read(directories, BlockDevice.BTRFS_POOLS);
    }

    static Reading read(List<Path> directories, Path pools) {
        Map<Path, DeviceCounts> byDevice = new HashMap<>();
        List<String> uncounted = new ArrayList<>();
        long readAheadBytes = PAGE_BYTES;
        for (Path directory : directories) {
            try {
                Path description = new BlockDevice(directory).description();
                if (Files.exists(description)) {
                    byDevice.putAll(beneath(description));
                    readAheadBytes = Math.max(
                            readAheadBytes, readAheadOf(wholeOf(description).resolve("queue")));
                    continue;
                }
                FileStore store = Files.getFileStore(directory);
                // What is in memory is known to cost no read.
                if (!store.type().equals("tmpfs")) {
                    Path pool = BlockDevice.findPool(Path.of(store.name()), pools)
                            .orElseThrow(() -> new IOException(store + " has no device"));
                    byDevice.putAll(beneathAll(pool.resolve("devices")));
                    readAheadBytes = Math.max(readAheadBytes, readAheadOf(pool.resolve("bdi")));
                }
            } catch (IOException e) {
                if (!Files.notExists(directory)) {
                    uncounted.add(directory.toString());
                }
            }
        }
        return new Reading(byDevice, uncounted, readAheadBytes);
    }

    private static long readAheadOf(Path settings) throws IOException {
        return Long.parseLong(
                        Files.readString(settings.resolve("read_ahead_kb")).strip())
                << 10;
    }

    /** Partitions share their disk's head. An array or a logical volume is as fast as its disks together, however they seek. */
    static Map<Path, DeviceCounts> beneath(Path description) throws IOException {
        Path disk = wholeOf(description);
        Map<Path, DeviceCounts> found = beneathAll(disk.resolve("slaves"));
        if (!found.isEmpty()) {
            return found;
        } else if (Files.readString(disk.resolve("queue/iostats")).strip().equals("0")) {
            throw new IOException(disk + " keeps no counts");
        }
        return Map.of(disk, DeviceCounts.parse(Files.readString(disk.resolve("stat"))));
    }

    private static Map<Path, DeviceCounts> beneathAll(Path devices) throws IOException {
        Map<Path, DeviceCounts> found = new HashMap<>();
        try (Stream<Path> members = Files.list(devices)) {
            for (Path member : members.toList()) {
                found.putAll(beneath(member));
            }
        }
        return found;
    }

    private static Path wholeOf(Path description) throws IOException {
        Path real = description.toRealPath();
        return Files.exists(real.resolve("partition")) ? real.resolveSibling("") : real;
    }
}
