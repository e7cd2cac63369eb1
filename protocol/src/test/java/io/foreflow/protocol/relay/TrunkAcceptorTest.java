package io.foreflow.protocol.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TrunkAcceptorTest {
    @Test
    void aTrunkThatCarriesNoNodeIsNotCountedAndIsClosed() {
        TrunkAcceptor acceptor = new TrunkAcceptor(stream -> {}, roster -> {});
        EmbeddedChannel socket = new EmbeddedChannel();
        socket.freezeTime();
        acceptor.accept(socket);
        socket.writeInbound(Unpooled.wrappedBuffer(Greeting.TRUNK));

        for (int second = 1; socket.isOpen() && second <= 25; second++) {
            socket.writeInbound(Unpooled.wrappedBuffer(new byte[Frame.HEADER_BYTES]));
            socket.advanceTimeBy(1, TimeUnit.SECONDS);
            socket.runPendingTasks();
            assertThat(socket.isOpen()).as("open after %d s", second).isEqualTo(second < 10);
            assertThat(acceptor.trunks()).isZero();
        }
        socket.finishAndReleaseAll();
    }
}
