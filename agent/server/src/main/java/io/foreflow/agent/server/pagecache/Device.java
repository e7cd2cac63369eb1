package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.BlockDevice;
import io.foreflow.agent.measure.DeviceCounts;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The block device under a file. Those of one disk's partitions are equal.
 *
 * @param pieceBytes the longest read that it always takes as one request. One {@code WILLNEED} silently stops at {@code
 *     max_sectors_kb}, and one that needs more than {@code max_segments} scattered pages costs a second request.
 * @param stat where Linux counts its traffic
 * @param watched the {@code stat} of each device that shows its readers. Those of a pool say little of the files' own bytes
 * @param isKnown if not, it is only among those that are watched, or none is
 */
record Device(long pieceBytes, @Nullable Path stat, List<Path> watched, boolean isKnown) {
    /** Btrfs, tmpfs and overlays have no device of their own. {@code WILLNEED} gives Linux's default read-ahead on any. */
    static final Device UNKNOWN = new Device(128 << 10, null, List.of(), false);

    /** These lie on the host's own devices, but Linux does not say on which. */
    private static final Set<String> LAYERED_TYPES = Set.of("zfs", "overlay");

    /** It may wait for the file's disk. */
    static Device under(Path file) {
        try {
            Path description = new BlockDevice(file).description();
            if (Files.exists(description)) {
                return describedAt(description);
            }
            FileStore store = Files.getFileStore(file);
            return LAYERED_TYPES.contains(store.type())
                    ? anyOf(Path.of("/sys/block"))
                    : poolOf(Path.of(store.name()), BlockDevice.BTRFS_POOLS);
        } catch (IOException e) {
            return UNKNOWN;
        }
    }

    /** The Btrfs that was mounted from this device, among those that Linux describes there. */
    static Device poolOf(Path source, Path pools) throws IOException {
        Optional<Path> pool = BlockDevice.findPool(source, pools);
        return pool.isEmpty()
                ? UNKNOWN
                : new Device(UNKNOWN.pieceBytes, null, statsIn(pool.get().resolve("devices")), true);
    }

    /** One or more of the devices that Linux describes there. */
    static Device anyOf(Path devices) throws IOException {
        return new Device(UNKNOWN.pieceBytes, null, statsIn(devices), false);
    }

    private static List<Path> statsIn(Path devices) throws IOException {
        try (Stream<Path> all = Files.list(devices)) {
            return all.map(one -> one.resolve("stat")).sorted().toList();
        }
    }

    /** Empty unless Linux says that the device with this {@code st_dev} rotates. This never waits for a disk. */
    static Optional<Device> ifRotating(long number) {
        try {
            Path description = BlockDevice.describe(number);
            // Linux's numbers have 32 bits, and a hook must not make many disks of one by setting others.
            return number >>> Integer.SIZE == 0 && number(queueOf(description).resolve("rotational")) != 0
                    ? Optional.of(describedAt(description))
                    : Optional.empty();
        } catch (IOException noSuchDevice) {
            return Optional.empty();
        }
    }

    static Device describedAt(Path device) throws IOException {
        Path queue = queueOf(device);
        long bytes = Math.min(
                number(queue.resolve("max_sectors_kb")) << 10,
                number(queue.resolve("max_segments")) * Kernel.PAGE_BYTES);
        Path stat = queue.toRealPath().resolveSibling("stat");
        return new Device(Math.max(Kernel.PAGE_BYTES, bytes & -Kernel.PAGE_BYTES), stat, List.of(stat), true);
    }

    /** How much it has ever read and written, or 0 if that is not known. This never waits for the disk. */
    long movedBytes() {
        return read(stat)
                .map(DeviceCounts::parse)
                .map(counts -> counts.readBytes() + counts.writtenBytes())
                .orElse(0L);
    }

    long readBytes() {
        return watched.stream()
                .flatMap(one -> read(one).stream())
                .mapToLong(counts -> DeviceCounts.parse(counts).readBytes())
                .sum();
    }

    /** Whether it may have a read of any program's in flight. */
    boolean mayBeReading() {
        return watched.isEmpty()
                || watched.stream()
                        .flatMap(one -> read(one.resolveSibling("inflight")).stream())
                        .anyMatch(readsAndWrites -> !readsAndWrites.strip().startsWith("0"));
    }

    private static Optional<String> read(@Nullable Path counters) {
        try {
            return counters == null ? Optional.empty() : Optional.of(Files.readString(counters));
        } catch (IOException unplugged) {
            return Optional.empty();
        }
    }

    private static Path queueOf(Path device) {
        return device.resolve(Files.exists(device.resolve("partition")) ? "../queue" : "queue");
    }

    private static long number(Path file) throws IOException {
        return Long.parseLong(Files.readAllLines(file).get(0));
    }
}
