package io.foreflow.lab.emulator.disk;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The server's bytes on their way to one client, in order. A block is a stream of its disk from when everything before
 * it has gone until its own last byte has, and is held for as long as the client's socket is full.
 */
final class Responses {
    private final Channel client;
    private final EmulatedCache cache;
    private final Runnable onProgress;
    private final ArrayDeque<Part> parts = new ArrayDeque<>();
    private @Nullable ChannelFuture lastUnflushed;
    private boolean socketFull;
    private long queuedBytes;

    /** @param onProgress told whenever bytes have left */
    Responses(Channel client, EmulatedCache cache, Runnable onProgress) {
        this.client = client;
        this.cache = cache;
        this.onProgress = onProgress;
    }

    /** Bytes that come from no disk. */
    void addFree(ByteBuf bytes) {
        endBlock();
        Part last = parts.peekLast();
        if (last == null || last.extent != null) {
            last = new Part(null);
            parts.add(last);
        }
        add(last, bytes);
    }

    void startBlock(Extent extent) {
        endBlock();
        parts.add(new Part(extent));
    }

    void addPayload(ByteBuf bytes) {
        Part last = parts.peekLast();
        if (last != null && last.missingBytes > 0) {
            last.missingBytes -= bytes.readableBytes();
            add(last, bytes);
        } else {
            addFree(bytes);
        }
    }

    /** No more payload will come for the block that was last started, even if it is short. */
    void endBlock() {
        Part last = parts.peekLast();
        if (last != null) {
            last.missingBytes = 0;
        }
    }

    long queuedBytes() {
        return queuedBytes;
    }

    /** Sends what needs no disk, and leaves the rest to the disk of the first block. */
    void pump() {
        for (Part part = parts.peek(); part != null && part.sendFree(); part = parts.peek()) {
            parts.remove().close();
        }
        flush();
        onProgress.run();
    }

    void close() {
        for (Part part = parts.poll(); part != null; part = parts.poll()) {
            part.close();
        }
    }

    private void flush() {
        ChannelFuture written = lastUnflushed;
        if (written == null) {
            return;
        }
        lastUnflushed = null;
        client.flush();
        if (!written.isDone()) {
            socketFull = true;
            written.addListener(done -> {
                socketFull = false;
                pump();
            });
        }
    }

    private void add(Part part, ByteBuf bytes) {
        part.pieces.add(bytes);
        part.presentBytes += bytes.readableBytes();
        queuedBytes += bytes.readableBytes();
    }

    /** One block's payload, or a run of other bytes. */
    private final class Part extends DiskArm.Stream {
        final @Nullable Extent extent;
        final ArrayDeque<ByteBuf> pieces = new ArrayDeque<>(4);
        long presentBytes;
        long missingBytes;
        long cachedBytes;
        boolean begun;
        boolean streaming;

        Part(@Nullable Extent extent) {
            this.extent = extent;
            missingBytes = extent == null ? 0 : extent.sizeBytes();
        }

        /** Returns whether the part is over. */
        boolean sendFree() {
            if (extent != null && !begun) {
                begun = true;
                cachedBytes = cache.take(extent.file(), extent.offset(), extent.sizeBytes());
            }
            long bytes = isHeld() ? 0 : extent == null ? presentBytes : Math.min(cachedBytes, presentBytes);
            if (bytes > 0) {
                send(bytes);
            }
            if (extent != null) {
                cachedBytes -= bytes;
                cache.served(bytes);
            }
            if (presentBytes == 0 && missingBytes <= 0) {
                return true;
            }
            if (extent != null && streaming) {
                extent.drive().wake();
            } else if (extent != null && cachedBytes == 0) {
                streaming = true;
                extent.drive().open(this);
            }
            return false;
        }

        @Override
        boolean isHeld() {
            return socketFull;
        }

        @Override
        long availableBytes() {
            return presentBytes;
        }

        @Override
        void deliver(long bytes) {
            send(bytes);
            pump();
        }

        void close() {
            if (extent != null && streaming) {
                extent.drive().close(this);
            }
            cache.release(cachedBytes);
            pieces.forEach(ByteBuf::release);
        }

        private void send(long bytes) {
            presentBytes -= bytes;
            queuedBytes -= bytes;

            for (long left = bytes; left > 0; ) {
                ByteBuf first = pieces.element();
                ByteBuf piece = first.readableBytes() <= left ? pieces.remove() : first.readRetainedSlice((int) left);
                left -= piece.readableBytes();
                lastUnflushed = client.write(piece);
            }
            // A header goes out with whatever of its block is ready.
            if (extent != null) {
                flush();
            }
        }
    }
}
