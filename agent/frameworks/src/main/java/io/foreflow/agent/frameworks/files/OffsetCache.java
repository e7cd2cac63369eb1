package io.foreflow.agent.frameworks.files;

import io.foreflow.common.model.Block;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The recently used parts of all index files. Reducers run in waves of neighbouring partitions, so a page of each
 * index serves a wave, however large the index is. The event loop owns it.
 */
public final class OffsetCache {
    static final int PAGE_OFFSETS = 64;

    /** About 75 MB, and enough for a page each of 100,000 outputs. */
    private static final int PAGES_MAX = 128 * 1024;

    private record Page(IndexedOutput output, int number) {}

    private final Long2ObjectLinkedOpenHashMap<long[]> pages = new Long2ObjectLinkedOpenHashMap<>();
    private final LongLinkedOpenHashSet spare = new LongLinkedOpenHashSet();
    private final int pagesMax;
    private int lastOwner;

    public OffsetCache() {
        this(PAGES_MAX);
    }

    OffsetCache(int pagesMax) {
        this.pagesMax = pagesMax;
    }

    /**
     * Hands the blocks on once their sizes can be told without reading, or none if the disk took too long. They must be
     * of {@link IndexedOutput}s.
     */
    public void whenAtHand(List<Block> blocks, Lookups lookups, Consumer<List<Block>> then) {
        Set<Page> missing = new HashSet<>();
        for (Block block : blocks) {
            IndexedOutput output = (IndexedOutput) block.output();
            for (int partition : new int[] {block.firstPartition(), block.endPartition()}) {
                if (!output.isAtHand(partition)) {
                    missing.add(new Page(output, partition / PAGE_OFFSETS));
                }
            }
        }
        if (missing.isEmpty()) {
            then.accept(blocks);
            return;
        }
        lookups.run(
                () -> missing.stream()
                        .map(page -> page.output().fetchPage(page.number()))
                        .toList(),
                List.<Runnable>of(),
                fetched -> {
                    fetched.forEach(Runnable::run);
                    then.accept(fetched.isEmpty() ? List.of() : blocks);
                });
    }

    boolean hasRoomFor(int offsets) {
        return pages.size() - spare.size() + offsets / PAGE_OFFSETS < pagesMax;
    }

    /** The page goes before any other when room is needed. */
    void giveUp(int owner, int page) {
        if (pages.containsKey(key(owner, page))) {
            spare.add(key(owner, page));
        }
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
            pages.remove(spare.isEmpty() ? pages.firstLongKey() : spare.removeFirstLong());
        }
    }

    private static long key(int owner, int page) {
        return (long) owner << Integer.SIZE | page;
    }
}
