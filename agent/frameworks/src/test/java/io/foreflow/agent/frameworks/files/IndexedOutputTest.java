package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IndexedOutputTest {
    private static final long[] OFFSETS =
            LongStream.rangeClosed(0, 1000).map(p -> p * p).toArray();

    private int reads;
    private boolean deleted;

    private final MapOutput output = newOutput(new OffsetCache(2));

    @Test
    void readsAnEvictedPageOnceForAllItsPartitions() {
        for (int partition = 0; partition <= 1000; partition++) {
            assertThat(output.offsetOf(partition)).isEqualTo(OFFSETS[partition]);
        }
        assertThat(reads).isEqualTo(16);
    }

    @Test
    void stillAnswersOnceItsIndexIsDeleted() {
        deleted = true;
        assertThat(output.sizeBytes(0, 1000)).isEqualTo(1_000_000);
        assertThat(IntStream.range(0, 1000).mapToLong(p -> output.sizeBytes(p, p + 1)))
                .allMatch(size -> size >= 0);
    }

    @Test
    void aRemovedOutputKeepsItsSizesUntilAnotherNeedsTheRoom() {
        OffsetCache cache = new OffsetCache(32);
        IndexedOutput kept = newOutput(cache);
        IndexedOutput removed = newOutput(cache);
        removed.forget();
        assertThat(removed.offsetOf(900)).isEqualTo(OFFSETS[900]);

        assertThat(newOutput(cache).offsetOf(900)).isEqualTo(kept.offsetOf(900));
        assertThat(reads).isZero();
    }

    private IndexedOutput newOutput(OffsetCache cache) {
        return new IndexedOutput(Shuffle.of("app", 0), 1, 0, OFFSETS, cache) {
            @Override
            protected long[] readOffsets(int firstPartition, int endPartition) throws IOException {
                if (deleted) {
                    throw new NoSuchFileException("index");
                }
                reads++;
                return Arrays.copyOfRange(OFFSETS, firstPartition, endPartition);
            }

            @Override
            public Path dataFile() {
                return Path.of("data");
            }
        };
    }
}
