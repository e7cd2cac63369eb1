package io.foreflow.lab.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.CloseOnError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MessageCodecTest {
    @Property(seed = "1", tries = 50)
    void aMessageSurvivesTheWire(@ForAll int job, @ForAll long taskId) {
        EmbeddedChannel channel = channel();
        Message message = new Message.Output(job, 3, taskId);
        channel.writeOutbound(message);
        channel.writeInbound(channel.<ByteBuf>readOutbound());
        assertThat(channel.<Message>readInbound()).isEqualTo(message);
    }

    @Property(seed = "2", tries = 500)
    void aDamagedLineIsAMessageOrClosesTheConnection(@ForAll @IntRange(max = 25) int place, @ForAll byte value) {
        byte[] line = "{\"@type\":\"Hello\",\"host\":7}\n".getBytes(UTF_8);
        line[place] = value;
        EmbeddedChannel channel = channel();
        channel.writeInbound(Unpooled.wrappedBuffer(line));
        assertThat(channel.readInbound() instanceof Message || !channel.isOpen())
                .isTrue();
    }

    private static EmbeddedChannel channel() {
        EmbeddedChannel channel = new EmbeddedChannel();
        MessageCodec.addTo(channel.pipeline()).addLast(CloseOnError.INSTANCE);
        return channel;
    }
}
