package io.foreflow.agent.frameworks.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.files.Offsets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

public class SpillIndexTest {
    @Property(seed = "8", tries = 100)
    void givesTheLengthsThatWereWrittenAndRefusesAnyDamage(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        long[] lengths = random.longs(1 + random.nextInt(2000), 0, 1 << 30).toArray();
        byte[] index = index(lengths);
        Offsets offsets = read(index, Offsets.PARTITIONS_MAX).orElseThrow();
        long[] sizes = new long[offsets.partitions()];
        Arrays.setAll(sizes, p -> offsets.offsetOf(p + 1) - offsets.offsetOf(p));
        assertThat(sizes).isEqualTo(lengths);

        index[random.nextInt(index.length)] ^= (byte) (1 << random.nextInt(8));
        assertThat(read(index, 1 + random.nextInt(100))).isEmpty();
    }

    @Example
    void takesTheZerosThatTezLeavesForAnEmptyPartition() throws IOException {
        ByteBuffer index = ByteBuffer.wrap(index(10, 0, 30, 0)).putLong(24, 0).putLong(72, 0);

        Offsets offsets = read(withChecksum(index.array()), 4).orElseThrow();

        assertThat(IntStream.rangeClosed(0, 4).mapToLong(offsets::offsetOf)).containsExactly(0L, 10L, 10L, 40L, 40L);
    }

    @Example
    void noDamagedOrUnfinishedIndexParses() throws IOException {
        byte[] index = index(10, 200, 30);
        for (int i = 0; i < index.length; i++) {
            byte[] damaged = index.clone();
            damaged[i] ^= 4;
            assertThat(read(damaged, 3)).isEmpty();
            assertThat(read(Arrays.copyOf(index, i), 3)).isEmpty();
        }
        assertThat(read(index(10, -5), 3)).isEmpty();
        assertThat(read(index(10, Long.MAX_VALUE), 3)).isEmpty();
    }

    /** Raw lengths are larger, as when the output is compressed. */
    public static byte[] index(long... lengths) {
        ByteBuffer index = ByteBuffer.allocate(24 * lengths.length + 8);
        long offset = 0;
        for (long length : lengths) {
            index.putLong(offset).putLong(3 * length).putLong(length);
            offset += length;
        }
        return withChecksum(index.array());
    }

    private static byte[] withChecksum(byte[] index) {
        CRC32 checksum = new CRC32();
        checksum.update(index, 0, index.length - 8);
        return ByteBuffer.wrap(index)
                .putLong(index.length - 8, checksum.getValue())
                .array();
    }

    private static Optional<Offsets> read(byte[] bytes, int keptMax) throws IOException {
        Path file = Files.write(Files.createTempFile("index", ""), bytes);
        try {
            return SpillIndex.read(file, new Offsets.Room(keptMax, () -> {}));
        } finally {
            Files.delete(file);
        }
    }
}
