package io.foreflow.agent.frameworks.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The device under a directory, as Linux counts its requests. The kernel answers most questions about a directory from its
 * caches, so a hung device shows only here: it has requests in flight, and completes none. Safe from any thread.
 */
public final class BlockDevice {
    public static final Path BTRFS_POOLS = Path.of("/sys/fs/btrfs");

    private static final Path DEVICES = Path.of("/sys/dev/block");
    private static final long POLL_MILLIS = 50;

    /** Columns of the device's {@code stat}. The completions are of reads, writes, discards and flushes. */
    private static final int IN_FLIGHT = 8;

    private static final int[] COMPLETED = {0, 4, 11, 15};

    private static final Logger LOG = LoggerFactory.getLogger(BlockDevice.class);

    private final Path directory;
    private final Path devices;
    private volatile long completed = -1;

    public BlockDevice(Path directory) {
        this(directory, DEVICES);
    }

    BlockDevice(Path directory, Path devices) {
        this.directory = directory;
        this.devices = devices;
    }

    /** Where Linux describes it. That does not exist for Btrfs, tmpfs and overlays, which have no device of their own. */
    public Path description() throws IOException {
        return describe(devices, (Long) Files.getAttribute(directory, "unix:dev"));
    }

    /** Where, among the pools, Linux describes the Btrfs that was mounted from this device. */
    public static Optional<Path> findPool(Path source, Path pools) throws IOException {
        String name = String.valueOf(Deployment.real(source).orElse(source).getFileName());
        try (Stream<Path> all = Files.list(pools)) {
            return all.filter(pool -> Files.exists(pool.resolve("devices").resolve(name)))
                    .findFirst();
        }
    }

    /** Where Linux describes the device with this {@code st_dev}, if there is one. */
    public static Path describe(long number) {
        return describe(DEVICES, number);
    }

    private static Path describe(Path devices, long number) {
        long major = (number >> 8) & 0xfff;
        long minor = (number & 0xff) | ((number >> 12) & 0xfff00);
        return devices.resolve(major + ":" + minor);
    }

    /** Blocks while the file system hangs, or the device has had work and has completed none since the last call. */
    public void awaitProgress() {
        long before = completed;
        try {
            while (look().filter(now -> now == before).isPresent()) {
                Thread.sleep(POLL_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** How many requests it has completed, if it has some in flight. */
    private Optional<Long> look() {
        try {
            String[] columns =
                    Files.readString(description().resolve("stat")).strip().split(" +", -1);
            long count = IntStream.of(COMPLETED)
                    .filter(column -> column < columns.length)
                    .mapToLong(column -> Long.parseLong(columns[column]))
                    .sum();
            completed = count;
            return columns[IN_FLIGHT].equals("0") ? Optional.empty() : Optional.of(count);
        } catch (IOException e) {
            LOG.trace("No device is known for {}", directory, e);
            return Optional.empty();
        }
    }
}
