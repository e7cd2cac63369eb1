package io.foreflow.controller.feed;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Excerpt;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a leader tells all agents in one term: plans, and news of reducers, numbered from 0. Each is written here once, however
 * many agents there are. It keeps the newest plan and the latest news, which together are a snapshot. Safe from any thread.
 */
public final class Feed {
    /** Agents tell a new leader of their reducers as they join it, and those that join later must hear of them too. */
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** About 40,000 reducers. A reducer that an agent never hears of is served without being predicted. */
    private static final int KEPT_MAX_BYTES = 1 << 20;

    /** Every rack gets these bytes, so a flood of news is spread over several beats, and holds up no renewal. */
    private static final int BEAT_MAX_BYTES = 16 << 10;

    private record Item(long number, Advice advice, long atNanos) {}

    private final ByteString key = Seal.newKey();

    // Only writers lock, since all shards read at the same instant, and a snapshot takes milliseconds.
    private final NavigableMap<Long, Item> news = new ConcurrentSkipListMap<>();
    private volatile @Nullable Item plan;
    private volatile long end;
    private volatile long committed;
    private long newsBytes;

    /** Of its excerpts' cipher. */
    public ByteString key() {
        return key;
    }

    /** An item is a whole plan, or else news. */
    public synchronized void append(Advice advice, long nowNanos) {
        Item item = new Item(end, advice, nowNanos);
        dropOldNews(nowNanos);
        if (advice.hasPlan()) {
            plan = item;
        } else {
            news.put(item.number(), item);
            newsBytes += advice.getSerializedSize();
        }
        end = item.number() + 1;
    }

    public synchronized void dropOldNews(long nowNanos) {
        while (!news.isEmpty()
                && (newsBytes > KEPT_MAX_BYTES
                        || nowNanos - news.firstEntry().getValue().atNanos() > KEPT_NANOS)) {
            newsBytes -= news.pollFirstEntry().getValue().advice().getSerializedSize();
        }
    }

    /** The log is committed up to here. All agents wait to hear that of reducers, so then it counts as an empty item. */
    public synchronized void committed(long position, boolean hasReducers) {
        committed = position;
        end += hasReducers ? 1 : 0;
    }

    public long committed() {
        return committed;
    }

    /** Where the beat ends that starts here. */
    long endOfBeat(long start) {
        long written = end;
        int bytes = 0;
        for (Item item : news.subMap(start, written).values()) {
            if (bytes >= BEAT_MAX_BYTES) {
                return item.number();
            }
            bytes += item.advice().getSerializedSize();
        }
        return written;
    }

    /** The news is merged. A plan never waits behind news, so it may be from beyond the excerpt's end. */
    Excerpt.Builder excerpt(long start, long excerptEnd) {
        Excerpt.Builder excerpt =
                Excerpt.newBuilder().setStart(start).setEnd(excerptEnd).setCommitted(committed);
        Item newest = plan;
        if (start < excerptEnd && newest != null && newest.number() >= start) {
            excerpt.addItems(newest.advice());
        }
        Advice.Builder merged = null;
        for (Item item : news.subMap(start, excerptEnd).values()) {
            // An agent takes an item's reducers first, so a retry must not share one with the end of the attempt before
            // it.
            if (merged == null || (merged.getGoneCount() > 0 && item.advice().getReducersCount() > 0)) {
                merged = excerpt.addItemsBuilder();
            }
            merged.mergeFrom(item.advice());
        }
        return excerpt;
    }
}
