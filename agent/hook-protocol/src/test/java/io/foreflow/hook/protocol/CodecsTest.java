package io.foreflow.hook.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.Events.Reason;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** These bytes are version 1, which hooks in running servers speak. Add to them, and change none. */
class CodecsTest {
    private static final String EVENTS = """
            0000000d 01 00000001 0000000000000002
            0000000b 02 00000001 73 00000001 34
            0000000c 03 00000001 73 01 00000001 77
            00000013 04 00000001 73 0000000000000003 00000001 09
            00000017 05 00000001 73 0000000000000003 00000004 00000001 09
            00000026 06 0000000000000005 00000001 73 00000004 7f000001 00000006 00000004 7f000002 00000007
            00000022 07 0000000000000005 0000000000000008 00000004 00000002 00000001 00000001 09
            00000001 08
            0000000f 09 0000000000000008 00000002 01 00
            00000011 0a 0000000000000008 00000002 00000001
            00000011 0a 0000000000000008 00000002 00000002
            00000011 0a 0000000000000008 00000002 00000003
            00000011 0a 0000000000000008 00000002 00000004
            00000015 0b 0000000000000008 00000002 000000000000000a
            0000000a 0c 0000000000000005 01
            00000015 0d 0000000000000008 00000002 ffffffffffffffff
            00000009 0e 0000000000000008
            0000000d 0f 0000000000000005 0000002e
            00000009 10 0000000000000005
            00000001 11
            """;
    private static final String ORDERS = """
            0000000d 01 00000001 00000002 00000003
            0000000a 02 01 00000004 00000005
            0000000d 03 0000000000000008 7fffffff
            0000000d 04 0000000000000005 0000002e
            """;

    private final Outbox outbox = new Outbox(1 << 20);
    private final Events events = new EventCodec(outbox);
    private final Orders orders = new OrderCodec(outbox);

    @Test
    void eventsKeepTheirBytes() throws IOException {
        byte[] call = {9};
        events.hello(1, 2);
        events.serving("s", "4");
        events.stoodAside("s", true, "w");
        events.accepted("s", 3, call);
        events.sentEarlier("s", 3, 4, call);
        events.connected(5, "s", new InetSocketAddress("127.0.0.1", 6), new InetSocketAddress("127.0.0.2", 7));
        events.opened(5, 8, 4, 2, 1, call);
        events.replayed();
        events.asked(8, 2, true, false);
        List.of(Reason.LEASE, Reason.LIMIT, Reason.ORDER, Reason.ASIDE).forEach(why -> events.passed(8, 2, why));
        events.progress(8, 2, 10);
        events.heldBack(5, true);
        events.answered(8, 2, Events.FAILED);
        events.ended(8);
        events.marked(5, 46);
        events.disconnected(5);
        events.alive();
        assertThat(written()).isEqualTo(bytes(EVENTS));

        for (ByteBuffer frame : frames(EVENTS)) {
            EventCodec.decode(frame, events);
        }
        assertThat(written()).isEqualTo(bytes(EVENTS));
    }

    @Test
    void ordersKeepTheirBytes() throws IOException {
        orders.welcome(1, 2, 3);
        orders.renew(true, 4, 5);
        orders.release(8, Orders.ALL);
        orders.mark(5, 46);
        assertThat(written()).isEqualTo(bytes(ORDERS));

        frames(ORDERS).forEach(frame -> OrderCodec.decode(frame, orders));
        assertThat(written()).isEqualTo(bytes(ORDERS));
    }

    @Test
    void aNewerHooksEventsFieldsAndReasonsAreSkipped() throws IOException {
        for (ByteBuffer frame : frames("00000002 63 00   00000012 0a 0000000000000008 00000002 00000063 ff")) {
            EventCodec.decode(frame, events);
        }

        assertThat(written()).isEqualTo(bytes("00000011 0a 0000000000000008 00000002 00000000"));
    }

    private byte[] written() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        outbox.flushTo(Channels.newChannel(bytes));
        return bytes.toByteArray();
    }

    /** They arrive three bytes at a time. */
    private static List<ByteBuffer> frames(String hex) throws IOException {
        ByteArrayInputStream in = new ByteArrayInputStream(bytes(hex));
        Inbox inbox = Inbox.ofEvents(Channels.newChannel(new InputStream() {
            @Override
            public int read() {
                return in.read();
            }

            @Override
            public int read(byte[] into, int at, int count) {
                return in.read(into, at, Math.min(count, 3));
            }
        }));
        List<ByteBuffer> frames = new ArrayList<>();
        while (in.available() > 0) {
            inbox.next()
                    .forEach(frame -> frames.add(
                            ByteBuffer.allocate(frame.remaining()).put(frame).flip()));
        }
        return frames;
    }

    private static byte[] bytes(String hex) {
        return HexFormat.of().parseHex(hex.replaceAll("\\s", ""));
    }
}
