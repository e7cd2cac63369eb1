package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.List;

/**
 * Stands between small fetches and the disk gate, and turns many of their reads into few. It only warms the cache, so a
 * wrong guess costs time and never a byte. The scheduler's thread owns it.
 */
public interface ReadAhead {
    /** Leaves every fetch to the gate. */
    ReadAhead NONE = () -> 0;

    /** What reading ahead needs of the scheduler, which never calls back from within these. */
    interface Host {
        /** Passes a held fetch on to its disk's gate. */
        void serveFromDisk(Fetch fetch);

        /** Lets a held fetch go without its disk. */
        void serveFromCache(Fetch fetch);

        /** Reads a range into the cache, through its disk's gate. {@link #readEnded} follows. */
        void read(Block range, long nowNanos);

        void drop(Block range);

        List<MapOutput> outputsOf(long shuffle);

        /** Lower goes first. All hosts have it from the same plan. */
        int tierOf(long shuffle);

        /** Whether any read is waiting at this disk's gate. */
        boolean isContended(int disk);
    }

    /** It hears only of fetches smaller than this. */
    long blockBytesMax();

    /** Offers a fetch that the server could start on. Returns whether it is now held, to be served through the host. */
    default boolean hold(Fetch fetch, long nowNanos) {
        return false;
    }

    /** Held or not, and complete or not. */
    default void fetchEnded(Fetch fetch, boolean complete) {}

    /** The time that it took counts from when the gate let it start. */
    default void readEnded(Block range, boolean complete, long tookNanos, long nowNanos) {}

    /** A reducer is fetching these partitions, or is about to. */
    default void reducerSeen(long shuffle, int firstPartition, int endPartition, long nowNanos) {}

    /** A reducer reads these partitions straight from the disk, and will send no request. */
    default void reducerBypasses(long shuffle, int firstPartition, int endPartition, long nowNanos) {}

    default void outputWritten(MapOutput output) {}

    default void outputRemoved(MapOutput output) {}

    /** Call after each batch of events. Returns the nanoseconds until it is due again, or {@link Long#MAX_VALUE}. */
    default long advance(long nowNanos) {
        return Long.MAX_VALUE;
    }
}
