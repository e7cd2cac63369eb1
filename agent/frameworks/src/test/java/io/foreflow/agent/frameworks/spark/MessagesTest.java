package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MessagesTest {
    private static final ExecutorId WRITER = new ExecutorId("app", "1");
    private static final OutputId OUTPUT = new OutputId(3, 7);

    @Test
    void everyKindOfFetchNamesItsBlocks() {
        Call apart = new Call.Open(WRITER, List.of(new Call.Chunk(OUTPUT, 2, 3), new Call.Chunk(OUTPUT, 5, 6)));
        Call batched = new Call.Open(WRITER, List.of(new Call.Chunk(OUTPUT, 2, 5)));

        assertThat(decode(Wire.fetch(WRITER, 3, 7, false, 2, 5))).isEqualTo(apart);
        assertThat(decode(Wire.open(WRITER, "shuffle_3_7_2", "shuffle_3_7_5"))).isEqualTo(apart);
        assertThat(decode(Wire.fetch(WRITER, 3, 7, true, 2, 5))).isEqualTo(batched);
        assertThat(decode(Wire.open(WRITER, "shuffle_3_7_2_5"))).isEqualTo(batched);
    }

    @Test
    void aDamagedCallThrowsNothingAndNamesNoImpossibleRange() {
        Random random = new Random(1);
        List<byte[]> calls = List.of(
                Wire.fetch(WRITER, 3, 7, false, 2, 5),
                Wire.fetch(WRITER, 3, 7, true, 2, 5),
                Wire.open(WRITER, "shuffle_3_7_2_5"),
                Wire.register(WRITER, List.of(Path.of("/disk/blockmgr-a"))));
        for (int trial = 0; trial < 20_000; trial++) {
            byte[] whole = calls.get(trial % calls.size());
            byte[] damaged =
                    Arrays.copyOf(whole, random.nextBoolean() ? whole.length : 1 + random.nextInt(whole.length));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();

            if (decode(damaged) instanceof Call.Open open) {
                assertThat(open.chunks())
                        .isNotEmpty()
                        .allMatch(
                                chunk -> 0 <= chunk.firstPartition() && chunk.firstPartition() < chunk.endPartition());
            }
        }
    }

    private static @Nullable Call decode(byte[] call) {
        return Messages.call(Unpooled.wrappedBuffer(call));
    }
}
