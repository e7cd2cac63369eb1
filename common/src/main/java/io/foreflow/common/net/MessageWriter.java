package io.foreflow.common.net;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Writes what a {@link MessageReader} reads. All the messages of one flush share a buffer. Its channel's loop owns it. */
public final class MessageWriter {
    /** A peer that lets this much pile up unread has stopped, and is cut off. */
    private static final long UNSENT_MAX_BYTES = 32L << 20;

    private final Channel channel;
    private final List<MessageLite> unsent = new ArrayList<>();

    public MessageWriter(Channel channel) {
        this.channel = channel;
    }

    /** Sends one message at once. Safe from any thread. */
    public static ChannelFuture send(Channel channel, MessageLite message) {
        return channel.writeAndFlush(encode(channel, List.of(message)));
    }

    public Channel channel() {
        return channel;
    }

    public void add(MessageLite message) {
        unsent.add(message);
    }

    public void flush() {
        if (unsent.isEmpty()) {
            return;
        }
        writeOrCutOff(channel, encode(channel, unsent));
        unsent.clear();
    }

    /** Writes and flushes, or else closes the connection of a peer that has stopped reading. */
    public static void writeOrCutOff(Channel channel, ByteBuf bytes) {
        queueOrCutOff(channel, bytes);
        channel.flush();
    }

    /** The same, but the caller flushes. */
    public static void queueOrCutOff(Channel channel, ByteBuf bytes) {
        if (channel.isActive() && channel.bytesBeforeWritable() > UNSENT_MAX_BYTES) {
            bytes.release();
            channel.eventLoop().execute(channel::close);
        } else {
            channel.write(bytes);
        }
    }

    /** Encodes straight into the buffer that is sent, where Netty's own encoder would copy megabytes twice. */
    private static ByteBuf encode(Channel channel, List<MessageLite> messages) {
        int sizeBytes = 0;
        for (MessageLite message : messages) {
            sizeBytes += Integer.BYTES + message.getSerializedSize();
        }
        ByteBuf frames = channel.alloc().ioBuffer(sizeBytes);
        CodedOutputStream out = CodedOutputStream.newInstance(frames.nioBuffer(0, sizeBytes));
        try {
            for (MessageLite message : messages) {
                // Protobuf's own fixed-width numbers are little-endian.
                out.writeFixed32NoTag(Integer.reverseBytes(message.getSerializedSize()));
                message.writeTo(out);
            }
            out.flush();
        } catch (IOException e) {
            frames.release();
            throw new UncheckedIOException(e);
        }
        return frames.writerIndex(sizeBytes);
    }
}
