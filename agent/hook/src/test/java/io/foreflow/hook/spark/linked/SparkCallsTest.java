package io.foreflow.hook.spark.linked;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NettyManagedBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparkCallsTest {
    private static final byte UPLOAD_BLOCK = 1;

    @ParameterizedTest
    @ValueSource(ints = {900_000, 20_000_000})
    void anUploadedBlockThatCameInPiecesIsNotCopied(int sizeBytes) throws Exception {
        ByteBuf pieces = Unpooled.wrappedBuffer(new byte[] {UPLOAD_BLOCK}, new byte[sizeBytes]);
        ManagedBuffer call = new NettyManagedBuffer(pieces);
        ManagedBuffer answer = new NettyManagedBuffer(Unpooled.EMPTY_BUFFER);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        SparkCalls.accepted(call, answer, null, null);

        long beforeBytes = threads.getCurrentThreadAllocatedBytes();
        SparkCalls.accepted(call, answer, null, null);

        assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(100_000);
        assertThat(pieces.refCnt()).isOne();
        assertThat(pieces.readableBytes()).isEqualTo(1 + sizeBytes);
    }
}
