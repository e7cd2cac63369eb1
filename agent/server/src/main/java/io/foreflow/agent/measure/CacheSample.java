package io.foreflow.agent.measure;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.io.IOException;
import java.util.List;

/**
 * Samples whether map outputs are cached beyond the blocks that are being fetched. A disk's counters cannot say whose reads it
 * served, and a block that has been asked for may be cached only because the server has just read it.
 */
public final class CacheSample {
    private static final int ENOUGH_PAGES = 16;
    private static final double STRAY_MISSES_SHARE = 0.01;
    /** Each costs a seek, so the sampling ends once so many have shown that shuffles are read from disk. */
    private static final int MISSES_MAX = 20;

    /** One page of a file. Asking may wait for its disk. */
    public interface Page {
        boolean isCached() throws IOException;
    }

    /** Asked on the event loop. */
    public interface Pages {
        Page at(MapOutput output, long offset);
    }

    private final Pages pages;
    private long hits;
    private long misses;
    private volatile boolean foundCached;

    CacheSample(Pages pages) {
        this.pages = pages;
    }

    /** Reducers mostly start in order, so none is likely to have read the middle of what follows a block. */
    List<Page> beyond(List<Block> fetched) {
        return fetched.stream()
                .filter(block -> restBytes(block) > 0)
                .map(block -> pages.at(block.output(), block.offset() + block.sizeBytes() + restBytes(block) / 2))
                .toList();
    }

    /** For one thread at a time, and not the event loop. */
    void test(List<Page> sample) {
        for (Page page : sample) {
            try {
                if (misses == MISSES_MAX) {
                    break;
                } else if (page.isCached()) {
                    hits++;
                } else {
                    misses++;
                }
            } catch (IOException deleted) {
                // It shows nothing either way.
            }
        }
        foundCached =
                hits >= ENOUGH_PAGES && (double) misses < Math.min(MISSES_MAX, STRAY_MISSES_SHARE * (double) hits);
    }

    boolean foundCached() {
        return foundCached;
    }

    private static long restBytes(Block block) {
        return new Block(block.output(), block.endPartition(), block.output().partitions()).sizeBytes();
    }
}
