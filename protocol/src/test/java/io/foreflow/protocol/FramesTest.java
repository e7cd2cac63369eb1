package io.foreflow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.MessageReader;
import io.foreflow.common.net.MessageWriter;
import io.foreflow.wire.ToController;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class FramesTest {
    private static EmbeddedChannel channel() {
        return new EmbeddedChannel(new MessageReader(ToController.parser(), 1000), CloseOnError.INSTANCE);
    }

    @Property(tries = 100, seed = "1")
    void messagesSurviveAnySplitting(@ForAll List<Long> nonces, @ForAll @IntRange(min = 1, max = 40) int pieceBytes) {
        List<ToController> messages = nonces.stream()
                .map(nonce -> ToController.newBuilder().setNonce(nonce).build())
                .toList();
        EmbeddedChannel channel = channel();
        MessageWriter writer = new MessageWriter(channel);
        messages.forEach(writer::add);
        writer.flush();
        ByteBuf stream = Unpooled.buffer();
        for (ByteBuf frame = channel.readOutbound(); frame != null; frame = channel.readOutbound()) {
            stream.writeBytes(frame);
            frame.release();
        }
        while (stream.isReadable()) {
            channel.writeInbound(stream.readBytes(Math.min(pieceBytes, stream.readableBytes())));
        }

        assertThat(channel.inboundMessages()).containsExactlyElementsOf(messages);
    }

    @Property(tries = 300, seed = "1")
    void anyFrameIsAMessageOrTheConnectionsEnd(@ForAll byte[] body) {
        EmbeddedChannel channel = channel();
        channel.writeInbound(Unpooled.buffer().writeInt(body.length).writeBytes(body));

        assertThat(channel.inboundMessages()).hasSize(channel.isOpen() ? 1 : 0);
    }

    @Test
    void anOversizedFrameIsRefusedByItsLengthAlone() {
        EmbeddedChannel channel = channel();
        channel.writeInbound(Unpooled.buffer().writeInt(-1));

        assertThat(channel.isOpen()).isFalse();
    }
}
