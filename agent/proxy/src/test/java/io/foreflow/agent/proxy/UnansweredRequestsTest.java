package io.foreflow.agent.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class UnansweredRequestsTest {
    private static final String FIRST = "GET /1 HTTP/1.1\r\n\r\n";
    private static final String SECOND = "GET /2 HTTP/1.1\r\n\r\n";
    private static final String REPLY = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\na\r\n\r\nb";

    @Property(seed = "1", tries = 50)
    void aKeptConnectionsLatestRequestIsRepeatableUntilItsReplyEnds(@ForAll Random random) {
        assertThat(after(random, FIRST, REPLY).isRepeatable()).isFalse();
        assertThat(after(random, FIRST, REPLY, SECOND, "H").isRepeatable()).isTrue();

        UnansweredRequests waiting = after(random, FIRST, REPLY, FIRST, REPLY, SECOND);
        assertThat(waiting.isRepeatable()).isTrue();
        assertThat(waiting.bytes()).asString(ISO_8859_1).isEqualTo(SECOND);
    }

    @Property(seed = "1", tries = 50)
    void nothingIsRepeatedOnceRequestsOverlapOrAReplyHasNoLength(@ForAll Random random) {
        int cut = 1 + random.nextInt(REPLY.length() - 1);
        assertThat(new UnansweredRequests[] {
                    after(random, FIRST + SECOND, REPLY, SECOND),
                    after(random, FIRST, REPLY.substring(0, cut), SECOND, REPLY.substring(cut), SECOND),
                    after(random, FIRST, REPLY + "x", SECOND),
                    after(random, FIRST, "HTTP/1.1 200 OK\r\n\r\n", SECOND),
                    after(random, FIRST, Long.toString(random.nextLong()).repeat(1000), SECOND)
                })
                .noneMatch(UnansweredRequests::isRepeatable);
    }

    /** The client and the server speak in turn, in pieces of any size. */
    private static UnansweredRequests after(Random random, String... turns) {
        UnansweredRequests unanswered = new UnansweredRequests();
        for (int i = 0; i < turns.length; i++) {
            Consumer<ByteBuf> to = i % 2 == 0 ? unanswered::sent : unanswered::received;
            for (ByteBuf all = Unpooled.copiedBuffer(turns[i], ISO_8859_1); all.isReadable(); ) {
                to.accept(all.readSlice(1 + random.nextInt(all.readableBytes())));
            }
        }
        return unanswered;
    }
}
