package io.foreflow.protocol;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/** Writes what a {@link MessageReader} reads. All the messages of one flush share a buffer. Its channel's loop owns it. */
public final class MessageWriter {
    /** A peer that lets this much pile up unread has stopped, and is cut off. */
    private static final long UNSENT_MAX_BYTES = 32L << 20;

    final Channel channel;

    private final List<byte[]> bodies = new ArrayList<>();
    private int framedBytes;

    public MessageWriter(Channel channel) {
        this.channel = channel;
    }

    public void add(MessageLite message) {
        byte[] body = message.toByteArray();
        bodies.add(body);
        framedBytes += Integer.BYTES + body.length;
    }

    public void flush() {
        if (bodies.isEmpty()) {
            return;
        }
        if (channel.isActive() && channel.bytesBeforeWritable() > UNSENT_MAX_BYTES) {
            channel.eventLoop().execute(channel::close);
        } else {
            ByteBuf frames = channel.alloc().ioBuffer(framedBytes);
            for (byte[] body : bodies) {
                frames.writeInt(body.length).writeBytes(body);
            }
            channel.writeAndFlush(frames);
        }
        bodies.clear();
        framedBytes = 0;
    }
}
