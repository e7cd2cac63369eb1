package io.foreflow.agent.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WriteJoinerTest {
    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private int writes;
    private final WriteJoiner joiner = new WriteJoiner(bytes -> {
        writes++;
        written.writeBytes(ByteBufUtil.getBytes(bytes));
        bytes.release();
    });

    @Example
    void thePiecesOfOneReadLeaveAsOne() {
        ByteBuf read = read(new Random(1));
        while (read.isReadable()) {
            joiner.add(read.readSlice(100).retain());
        }
        joiner.finish();

        assertThat(writes).isOne();
        assertThat(read.release()).isTrue();
    }

    @Property(seed = "1", tries = 300)
    void keepsEveryByteInOrderAndReleasesEveryBuffer(@ForAll Random random) {
        written.reset();
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        List<ByteBuf> reads = List.of(read(random), read(random));
        for (int left = 30; left > 0; left--) {
            ByteBuf read = reads.get(random.nextInt(5) / 4).skipBytes(random.nextInt(5) / 4);
            int size = random.nextInt(100);
            ByteBuf piece =
                    switch (random.nextInt(4)) {
                        case 0 -> Unpooled.wrappedBuffer(ByteBufUtil.getBytes(read.readSlice(size)));
                        case 1 -> read.readRetainedSlice(size);
                        case 2 ->
                            read.readSlice(size)
                                    .slice(size / 2, size - size / 2)
                                    .retain();
                        default -> read.readSlice(size).retain().skipBytes(size / 50);
                    };
            expected.writeBytes(ByteBufUtil.getBytes(piece));
            joiner.add(piece);
        }
        joiner.finish();

        assertThat(written.toByteArray()).isEqualTo(expected.toByteArray());
        assertThat(reads).allMatch(read -> read.refCnt() == 1);
        reads.forEach(ByteBuf::release);
    }

    private static ByteBuf read(Random random) {
        byte[] bytes = new byte[4000];
        random.nextBytes(bytes);
        return PooledByteBufAllocator.DEFAULT.directBuffer(bytes.length).writeBytes(bytes);
    }
}
