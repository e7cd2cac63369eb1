package io.foreflow.common.plan;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One host's live transfers by sequence number, each a row of a few longs. Numbers come densely and end in any order, so
 * rows lie in small pages that are freed with their last row. A row is live while its first word is not 0.
 */
public final class SequenceTable {
    private static final int PAGE_BITS = 6;
    private static final int PAGE_ROWS = 1 << PAGE_BITS;

    private final int width;
    /** The first word of a page counts its live rows. It shares a cache line with the array's length. */
    private final Long2ObjectOpenHashMap<long[]> pages = new Long2ObjectOpenHashMap<>();

    private long recentNumber = -1;
    private long @Nullable [] recent;
    private int size;

    public SequenceTable(int width) {
        this.width = width;
    }

    public static long pageOf(long sequence) {
        return sequence >>> PAGE_BITS;
    }

    /** Adds a row that is not live. Its other words start at 0. */
    public void add(long sequence, long firstWord) {
        long[] page = page(sequence);
        if (page == null) {
            page = new long[PAGE_ROWS * width + 1];
            pages.put(recentNumber, page);
            recent = page;
        }
        int at = offset(sequence);
        if (firstWord == 0 || page[at] != 0) {
            throw new IllegalStateException("cannot add transfer " + sequence);
        }
        page[at] = firstWord;
        page[0]++;
        size++;
    }

    /** 0 for a row that is not live. */
    public long get(long sequence, int word) {
        long[] page = page(sequence);
        return page == null ? 0 : page[offset(sequence) + word];
    }

    /** Changes a live row. */
    public void set(long sequence, int word, long value) {
        long[] page = page(sequence);
        if (page == null || page[offset(sequence)] == 0) {
            throw new IllegalStateException("transfer " + sequence + " is not live");
        }
        page[offset(sequence) + word] = value;
    }

    /** Returns the row's first word, or 0 if it was not live. */
    public long remove(long sequence) {
        long[] page = page(sequence);
        int at = offset(sequence);
        if (page == null || page[at] == 0) {
            return 0;
        }
        long firstWord = page[at];
        Arrays.fill(page, at, at + width, 0);
        size--;
        if (--page[0] == 0) {
            pages.remove(recentNumber);
            recent = null;
        }
        return firstWord;
    }

    public int size() {
        return size;
    }

    /** In ascending order. The visitor may change or remove rows. */
    public void forEach(LongConsumer visitor) {
        long[] numbers = pages.keySet().toLongArray();
        Arrays.sort(numbers);
        for (long number : numbers) {
            for (int row = 0; row < PAGE_ROWS; row++) {
                long sequence = number << PAGE_BITS | row;
                if (get(sequence, 0) != 0) {
                    visitor.accept(sequence);
                }
            }
        }
    }

    private long @Nullable [] page(long sequence) {
        long number = pageOf(sequence);
        if (number != recentNumber) {
            recentNumber = number;
            recent = pages.get(number);
        }
        return recent;
    }

    private int offset(long sequence) {
        return 1 + (int) (sequence & (PAGE_ROWS - 1)) * width;
    }
}
