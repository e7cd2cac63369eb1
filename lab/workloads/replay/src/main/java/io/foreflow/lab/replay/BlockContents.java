package io.foreflow.lab.replay;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The bytes of one block. Each depends on the job, the map, the partition and its offset, so a byte that is lost,
 * repeated, moved or taken from another block shows.
 */
record BlockContents(long key) {
    static BlockContents of(int job, int map, int partition) {
        return new BlockContents(
                HashCommon.murmurHash3(HashCommon.murmurHash3((job + 1L) << Integer.SIZE | map) + partition));
    }

    /** Puts the block's bytes from {@code offset}, a multiple of 8, until the buffer is full. */
    void fill(ByteBuffer out, long offset) {
        out.order(ByteOrder.LITTLE_ENDIAN);
        long index = offset / Long.BYTES;
        while (out.remaining() >= Long.BYTES) {
            out.putLong(word(index++));
        }
        for (long word = word(index); out.hasRemaining(); word >>>= Byte.SIZE) {
            out.put((byte) word);
        }
    }

    /** Whether the buffer holds the start of this block. Its position is left alone. */
    boolean matches(ByteBuffer bytes) {
        ByteBuffer in = bytes.slice().order(ByteOrder.LITTLE_ENDIAN);
        long index = 0;
        while (in.remaining() >= Long.BYTES) {
            if (in.getLong() != word(index++)) {
                return false;
            }
        }
        for (long word = word(index); in.hasRemaining(); word >>>= Byte.SIZE) {
            if (in.get() != (byte) word) {
                return false;
            }
        }
        return true;
    }

    private long word(long index) {
        return HashCommon.mix(key + index);
    }
}
