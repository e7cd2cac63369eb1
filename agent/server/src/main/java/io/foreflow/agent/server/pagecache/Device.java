package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.BlockDevice;
import io.foreflow.agent.measure.DeviceCounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The block device under a file. Those of one disk's partitions are equal.
 *
 * @param pieceBytes the longest read that it always takes as one request. One {@code WILLNEED} silently stops at {@code
 *     max_sectors_kb}, and one that needs more than {@code max_segments} scattered pages costs a second request.
 * @param stat where Linux counts its traffic
 */
record Device(long pieceBytes, @Nullable Path stat) {
    /** Btrfs, tmpfs and overlays have no device of their own. {@code WILLNEED} gives Linux's default read-ahead on any. */
    static final Device UNKNOWN = new Device(128 << 10, null);

    /** It may wait for the file's disk. */
    static Device under(Path file) {
        try {
            return describedAt(new BlockDevice(file).description());
        } catch (IOException e) {
            return UNKNOWN;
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
        return new Device(
                Math.max(Kernel.PAGE_BYTES, bytes & -Kernel.PAGE_BYTES),
                queue.toRealPath().resolveSibling("stat"));
    }

    /** How much it has ever read and written, or 0 if that is not known. This never waits for the disk. */
    long movedBytes() {
        return read("stat")
                .map(DeviceCounts::parse)
                .map(counts -> counts.readBytes() + counts.writtenBytes())
                .orElse(0L);
    }

    long readBytes() {
        return read("stat")
                .map(DeviceCounts::parse)
                .map(DeviceCounts::readBytes)
                .orElse(0L);
    }

    /** Whether it has a read of any program's in flight. */
    boolean isReading() {
        return read("inflight")
                .filter(readsAndWrites -> !readsAndWrites.strip().startsWith("0"))
                .isPresent();
    }

    private Optional<String> read(String counter) {
        try {
            return stat == null ? Optional.empty() : Optional.of(Files.readString(stat.resolveSibling(counter)));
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
