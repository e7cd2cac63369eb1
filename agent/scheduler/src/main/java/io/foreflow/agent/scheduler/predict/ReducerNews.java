package io.foreflow.agent.scheduler.predict;

import io.foreflow.agent.scheduler.inventory.Inventory;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import io.foreflow.wire.Reducer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sifts the news of the whole cluster's reducers. News of a shuffle that this host does not hold is kept for a while, since
 * it is said only once, and Hadoop's reducers start before the last maps have ended.
 */
public final class ReducerNews {
    /** About 4 MB of heap, and half a minute's news on the largest clusters. Older reducers show by their requests. */
    static final int KEPT_MAX = 65_536;

    private static final int PASSED_ON_PER_CALL_MAX = 256;

    /**
     * Neighbouring reducers start within milliseconds of each other. Read ahead one by one, their blocks would cost a seek
     * each. See journal/derived-assignments.md.
     */
    private static final long GATHER_NANOS = 50_000_000;

    public interface Listener {
        void started(LocalShuffle shuffle, Reducer reducer, long nowNanos);
    }

    private final Inventory inventory;
    private final Listener predictor;
    private final Listener reader;
    /** Members of gangs, of whom the reader has yet to hear. */
    private final Queue<Reducer> gathered = new ArrayDeque<>();
    /** By shuffle, with the one that has been quiet longest first. */
    private final Long2ObjectLinkedOpenHashMap<Queue<Reducer>> kept = new Long2ObjectLinkedOpenHashMap<>();
    /** What was kept of shuffles that have since appeared here. */
    private final Queue<Queue<Reducer>> overdue = new ArrayDeque<>();

    private int keptCount;
    private long gatheredNanos;

    public ReducerNews(Inventory inventory, Listener predictor, Listener reader) {
        this.inventory = inventory;
        this.predictor = predictor;
        this.reader = reader;
    }

    public void heard(Reducer reducer, long nowNanos) {
        LocalShuffle shuffle = inventory.shuffle(reducer.getShuffle());
        if (shuffle == null) {
            keep(reducer);
            return;
        }
        predictor.started(shuffle, reducer, nowNanos);
        if (reducer.getGangWidth() > 1) {
            gatheredNanos = gathered.isEmpty() ? nowNanos : gatheredNanos;
            gathered.add(reducer);
        } else {
            reader.started(shuffle, reducer, nowNanos);
        }
    }

    public void outputWritten(LocalShuffle shuffle) {
        Queue<Reducer> reducers = kept.remove(shuffle.id.key());
        if (reducers != null) {
            keptCount -= reducers.size();
            overdue.add(reducers);
        }
    }

    /** Returns the time until more is due. */
    public long advance(long nowNanos) {
        for (int i = 0; i < PASSED_ON_PER_CALL_MAX && !overdue.isEmpty(); i++) {
            heard(overdue.element().remove(), nowNanos);
            if (overdue.element().isEmpty()) {
                overdue.remove();
            }
        }
        long waitNanos = Math.max(0, GATHER_NANOS - (nowNanos - gatheredNanos));
        for (int i = 0; i < PASSED_ON_PER_CALL_MAX && waitNanos == 0 && !gathered.isEmpty(); i++) {
            Reducer reducer = gathered.remove();
            LocalShuffle shuffle = inventory.shuffle(reducer.getShuffle());
            if (shuffle != null) {
                reader.started(shuffle, reducer, nowNanos);
            }
        }
        return !overdue.isEmpty() ? 0 : gathered.isEmpty() ? Long.MAX_VALUE : waitNanos;
    }

    private void keep(Reducer reducer) {
        kept.computeIfAbsent(reducer.getShuffle(), key -> new ArrayDeque<>(1));
        kept.getAndMoveToLast(reducer.getShuffle()).add(reducer);
        if (++keptCount > KEPT_MAX) {
            keptCount--;
            Queue<Reducer> quietest = kept.get(kept.firstLongKey());
            quietest.remove();
            if (quietest.isEmpty()) {
                kept.removeFirst();
            }
        }
    }
}
