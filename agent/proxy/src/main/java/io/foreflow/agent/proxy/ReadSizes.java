package io.foreflow.agent.proxy;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/** Sizes one socket's reads: up to a chunk while it has that much to give, and never more than there is memory for. */
final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int GROWTH = 8;
    /** Slow, because a small reply usually has a block behind it. */
    private static final int SHRINK_DIVISOR = 16;

    private final int chunkBytes;
    private final BytesInTransit transit;
    private int nextBytes = BytesInTransit.READ_MIN_BYTES;
    private boolean keptSmall;

    ReadSizes(int chunkBytes, BytesInTransit transit) {
        this.chunkBytes = chunkBytes;
        this.transit = transit;
    }

    /** The next read need only find the start of a block, whose rest will be spliced. */
    void keepNextSmall() {
        keptSmall = true;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return Math.min(Math.min(nextBytes, chunkBytes), transit.readMaxBytes());
            }

            @Override
            public void readComplete() {
                if (keptSmall) {
                    keptSmall = false;
                    nextBytes = BytesInTransit.READ_MIN_BYTES;
                } else if (lastBytesRead() == attemptedBytesRead()) {
                    nextBytes = Math.min(chunkBytes, GROWTH * nextBytes);
                } else if (lastBytesRead() < nextBytes / 2) {
                    nextBytes = Math.max(BytesInTransit.READ_MIN_BYTES, nextBytes - nextBytes / SHRINK_DIVISOR);
                }
            }
        };
    }
}
