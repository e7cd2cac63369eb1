package io.foreflow.protocol.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.wire.Transfers;
import java.io.IOException;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PackingTest {
    @Property(tries = 300, seed = "1")
    void transfersSurviveButForTheLowBitsOfTheirSizes(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        BatchWriter out = new BatchWriter();
        for (int row = 0, rows = random.nextInt(1, 200); row < rows; row++) {
            out.add(
                    2L * row,
                    random.nextInt(5),
                    random.nextInt() >>> random.nextInt(1, 32),
                    random.nextInt(65_536),
                    random.nextInt(12),
                    1 + (random.nextLong() >>> random.nextInt(14, 64)));
        }
        Transfers batch = out.finish().get(0);

        Transfers back = Packing.unpack(Transfers.parseFrom(Packing.pack(batch).toByteString()));

        assertThat(back.toBuilder().clearSizeBytes().build())
                .isEqualTo(batch.toBuilder().clearSizeBytes().build());
        for (int row = 0; row < batch.getSizeBytesCount(); row++) {
            long sizeBytes = batch.getSizeBytes(row);
            assertThat(back.getSizeBytes(row)).isBetween(sizeBytes - sizeBytes / 512, sizeBytes);
        }
    }

    /** The log holds these bytes, so they must always read the same. */
    @Test
    void theStoredLayoutIsFixed() throws IOException {
        Transfers stored = Transfers.newBuilder()
                .setPacked(ByteString.fromHex("02" + "0000" + "050102" + "ac0200" + "0100" + "800c0102"))
                .build();

        Transfers rows = Packing.unpack(stored);

        assertThat(rows.getPartitionList()).containsExactly(5, 6);
        assertThat(rows.getDestinationList()).containsExactly(300, 300);
        assertThat(rows.getSizeBytesList()).containsExactly(2048L, 2052L);
    }
}
