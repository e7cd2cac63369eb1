package io.foreflow.agent.frameworks.spark;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Cuts one direction of a connection into heads and bodies. It copies only a head that arrives in pieces. */
final class FrameReader {
    /** Gets views that are valid during the call, and retains what it keeps. */
    interface Sink {
        void head(ByteBuf head, long bodyBytes);

        void body(ByteBuf bytes, boolean last);

        /** Bytes that are no frame. All later ones come here too. */
        void unparsed(ByteBuf bytes);
    }

    private final boolean fromClient;
    private final Sink sink;

    /** On the heap and unpooled, so that a reader can be dropped without being closed. */
    private @Nullable ByteBuf partialHead;

    private long bodyBytesLeft;
    private boolean lost;

    FrameReader(boolean fromClient, Sink sink) {
        this.fromClient = fromClient;
        this.sink = sink;
    }

    /** Moves the reader index to the end, and releases nothing. */
    void read(ByteBuf bytes) {
        while (bytes.isReadable()) {
            if (lost) {
                sink.unparsed(bytes.readSlice(bytes.readableBytes()));
            } else if (bodyBytesLeft > 0) {
                int count = (int) Math.min(bodyBytesLeft, bytes.readableBytes());
                bodyBytesLeft -= count;
                sink.body(bytes.readSlice(count), bodyBytesLeft == 0);
            } else if (partialHead != null) {
                complete(partialHead, bytes);
            } else {
                int needed = Frame.headBytes(bytes, fromClient);
                if (needed == Frame.UNPARSABLE) {
                    lost = true;
                } else if (needed <= bytes.readableBytes()) {
                    deliver(bytes.readSlice(needed));
                } else {
                    partialHead = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes));
                    bytes.skipBytes(bytes.readableBytes());
                }
            }
        }
    }

    /** Stops parsing, and hands over whatever was waiting for the rest of its head. */
    void giveUp() {
        lost = true;
        ByteBuf waiting = partialHead;
        partialHead = null;
        if (waiting != null) {
            sink.unparsed(waiting);
        }
    }

    private void complete(ByteBuf start, ByteBuf bytes) {
        int wanted = Frame.headBytes(start, fromClient);
        ByteBuf head = start;
        if (head.capacity() < wanted) {
            head = Unpooled.wrappedBuffer(new byte[wanted]).clear().writeBytes(start);
            partialHead = head;
        }
        head.writeBytes(bytes, Math.min(wanted - head.readableBytes(), bytes.readableBytes()));
        int needed = Frame.headBytes(head, fromClient);
        if (needed == Frame.UNPARSABLE) {
            giveUp();
        } else if (needed == head.readableBytes()) {
            partialHead = null;
            deliver(head);
        }
    }

    private void deliver(ByteBuf head) {
        bodyBytesLeft = Frame.bodyBytes(head);
        if (bodyBytesLeft < 0) {
            lost = true;
            sink.unparsed(head);
        } else {
            sink.head(head, bodyBytesLeft);
        }
    }
}
