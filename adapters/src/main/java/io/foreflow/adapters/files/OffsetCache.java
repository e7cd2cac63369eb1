package io.foreflow.adapters.files;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The recently used parts of all index files. Reducers run in waves of neighbouring partitions, so a page of each
 * index serves a wave, however large the index is. The event loop owns it.
 */
public final class OffsetCache {
    static final int PAGE_OFFSETS = 64;

    /** About 75 MB, and enough for a page each of 100,000 outputs. */
    private static final int PAGES_MAX = 128 * 1024;

    private final Long2ObjectLinkedOpenHashMap<long[]> pages = new Long2ObjectLinkedOpenHashMap<>();
    private final int pagesMax;
    private int lastOwner;

    public OffsetCache() {
        this(PAGES_MAX);
    }

    OffsetCache(int pagesMax) {
        this.pagesMax = pagesMax;
    }

    int newOwner() {
        return ++lastOwner;
    }

    long @Nullable [] get(int owner, int page) {
        return pages.getAndMoveToLast(key(owner, page));
    }

    void put(int owner, int page, long[] offsets) {
        pages.putAndMoveToLast(key(owner, page), offsets);
        if (pages.size() > pagesMax) {
            pages.removeFirst();
        }
    }

    private static long key(int owner, int page) {
        return (long) owner << Integer.SIZE | page;
    }
}
