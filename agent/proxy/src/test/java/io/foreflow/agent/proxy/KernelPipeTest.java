package io.foreflow.agent.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class KernelPipeTest {
    private final KernelPipe pipe = new KernelPipe();

    @Test
    void bytesThatCannotBeCopiedOutReachNoOtherConnectionAndDoNotBlockThePipe() throws IOException {
        fillWith("lost".repeat(2000));
        assertThatThrownBy(() -> pipe.takeRest(SocketDuplexTest.EXHAUSTED)).isInstanceOf(OutOfMemoryError.class);

        fillWith("next");
        ByteBuf rest = pipe.takeRest(ByteBufAllocator.DEFAULT);
        assertThat(rest.toString(UTF_8)).isEqualTo("next");
        rest.release();
    }

    private void fillWith(String text) throws IOException {
        FileDescriptor[] source = FileDescriptor.pipe();
        try {
            source[1].write(ByteBuffer.allocateDirect(text.length()).put(0, text.getBytes(UTF_8)), 0, text.length());
            assertThat(pipe.fillFrom(source[0], text.length())).isEqualTo(text.length());
        } finally {
            source[0].close();
            source[1].close();
        }
    }
}
