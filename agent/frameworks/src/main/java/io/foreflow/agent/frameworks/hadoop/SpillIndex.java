package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.Offsets;
import io.foreflow.agent.frameworks.files.RegularFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32;

/**
 * A map's {@code file.out.index}: for each partition its offset, its raw length and its length on disk, and then the
 * CRC-32 of all those, as big-endian longs. The length on disk is what is sent, compressed or not.
 */
final class SpillIndex {
    private static final int RECORD_BYTES = 3 * Long.BYTES;

    private SpillIndex() {}

    static long sizeBytes(int partitions) {
        return (long) partitions * RECORD_BYTES + Long.BYTES;
    }

    /** Empty if the file is gone, unfinished or damaged. */
    static Optional<Offsets> read(Path path, Offsets.Room room) {
        try (RegularFile file = RegularFile.open(path)) {
            long partitions = file.sizeBytes() / RECORD_BYTES;
            if (file.sizeBytes() % RECORD_BYTES != Long.BYTES) {
                return Optional.empty();
            }
            Records records = new Records(file, (int) partitions);
            Optional<Offsets> offsets = room.read(partitions, records);
            // Hadoop writes the file in place, so only the checksum tells a whole index from the start of a longer one.
            return offsets.isPresent() && records.matchChecksum() ? offsets : Optional.empty();
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Goes through the records once, a window at a time. */
    private static final class Records implements Offsets.Source {
        private static final int WINDOW_RECORDS = 512;

        private final RegularFile file;
        private final int partitions;
        private final ByteBuffer window;
        private final CRC32 checksum = new CRC32();
        private int next;
        private long offset;

        Records(RegularFile file, int partitions) {
            this.file = file;
            this.partitions = partitions;
            this.window = ByteBuffer.allocate(WINDOW_RECORDS * RECORD_BYTES).limit(0);
        }

        @Override
        public long offsetOf(int partition) throws IOException {
            for (; next < partition; next++) {
                if (!window.hasRemaining()) {
                    fill(Math.min(WINDOW_RECORDS, partitions - next) * RECORD_BYTES);
                    checksum.update(window.array(), 0, window.limit());
                }
                long start = window.getLong();
                window.getLong();
                long length = window.getLong();
                // Tez's unsorted writer leaves an empty partition's record as zeros.
                if (length < 0 || (length > 0 && start != offset)) {
                    throw new IOException("the partitions do not follow one another");
                }
                offset += length;
            }
            return offset;
        }

        boolean matchChecksum() throws IOException {
            fill(Long.BYTES);
            return window.getLong() == checksum.getValue();
        }

        private void fill(int bytes) throws IOException {
            if (file.read(window.array(), bytes, (long) next * RECORD_BYTES) < bytes) {
                throw new EOFException();
            }
            window.clear().limit(bytes);
        }
    }
}
