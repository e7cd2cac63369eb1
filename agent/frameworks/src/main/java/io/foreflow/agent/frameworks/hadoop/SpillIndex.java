package io.foreflow.agent.frameworks.hadoop;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A map's {@code file.out.index}: for each partition its offset, its raw length and its length on disk, and then the
 * CRC-32 of all those, as big-endian longs. The length on disk is what is sent, compressed or not.
 */
final class SpillIndex {
    private static final int RECORD_BYTES = 3 * Long.BYTES;
    private static final int PARTITIONS_MAX = 1 << 20;

    private SpillIndex() {}

    /** Returns each partition's offset and then the data's length, or null if the file is gone, unfinished or damaged. */
    static long @Nullable [] read(Path file) {
        try {
            boolean plausible = Files.size(file) <= (long) PARTITIONS_MAX * RECORD_BYTES + Long.BYTES;
            return plausible ? parse(Files.readAllBytes(file)) : null;
        } catch (IOException e) {
            return null;
        }
    }

    /** Hadoop writes the file in place, so only the checksum tells a whole index from the start of a longer one. */
    static long @Nullable [] parse(byte[] index) {
        int partitions = index.length / RECORD_BYTES;
        if (partitions == 0 || index.length % RECORD_BYTES != Long.BYTES) {
            return null;
        }
        CRC32 checksum = new CRC32();
        checksum.update(index, 0, partitions * RECORD_BYTES);
        ByteBuffer longs = ByteBuffer.wrap(index);
        if (longs.getLong(partitions * RECORD_BYTES) != checksum.getValue()) {
            return null;
        }
        long[] offsets = new long[partitions + 1];
        for (int i = 0; i < partitions; i++) {
            offsets[i + 1] = offsets[i] + longs.getLong(i * RECORD_BYTES + 2 * Long.BYTES);
            if (longs.getLong(i * RECORD_BYTES) != offsets[i] || offsets[i + 1] < offsets[i]) {
                return null;
            }
        }
        return offsets;
    }
}
