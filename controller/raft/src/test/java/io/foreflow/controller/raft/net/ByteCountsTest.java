package io.foreflow.controller.raft.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ByteCountsTest {
    @Test
    void onlyBytesThatMakeNoProgressAreStuck() {
        ByteCounts counts = new ByteCounts();
        EmbeddedChannel channel = new EmbeddedChannel(counts);
        channel.writeOutbound(Unpooled.wrappedBuffer(new byte[10]));
        assertThat(counts.stuckNanos(10, 100)).isZero();
        assertThat(counts.stuckNanos(10, 200)).as("idle").isZero();

        channel.writeOutbound(Unpooled.wrappedBuffer(new byte[10]));
        assertThat(counts.stuckNanos(10, 300)).as("just written").isZero();
        assertThat(counts.stuckNanos(11, 400)).as("slow").isZero();
        assertThat(counts.stuckNanos(11, 500)).isEqualTo(100);
        assertThat(counts.stuckNanos(11, 600)).isEqualTo(200);
        assertThat(counts.stuckNanos(20, 700)).as("delivered").isZero();
        channel.finishAndReleaseAll();
    }
}
