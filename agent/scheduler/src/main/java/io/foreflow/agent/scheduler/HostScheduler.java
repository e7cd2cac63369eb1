package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.plan.Observer;
import java.util.List;

/**
 * Everything that one agent decides. One thread owns it; time and events come in, and decisions go out through {@link
 * Actions} and {@link io.foreflow.common.plan.Reports}. The agent and the simulator both run it.
 *
 * <p>A fetch is {@link #requested}, then released, then {@link #ended}. It may end at any point.
 */
public interface HostScheduler extends Observer, Guidance {
    /** What an agent logs when a call has thrown. The lab fails any run that shows it. */
    String FAILURE = "The scheduler has failed";

    /** Carried out by the caller, which must not call back into the scheduler from within these methods. */
    interface Actions {
        /** Passes the request on to the shuffle server. Until steered, it has {@link Steering#DEFAULT}. */
        void release(Fetch fetch);

        /** Sets how the fetch's bytes travel from now on. Comes before or after the release. */
        void steer(Fetch fetch, Steering steering);

        /** Moves a running fetch to a new flow key, and so perhaps to another hashed path. */
        void rehash(Fetch fetch);

        /**
         * Puts a range into the kernel's queue for its disk. Whoever reads its pages meanwhile waits for them. The caller
         * answers with {@link #loadEnded}.
         */
        void load(Load load);

        /** Finds out without waiting for the disk. A caller that can do so answers with {@link #checkEnded}. */
        default void check(CacheCheck check) {}

        /** Reads again whatever the operating system has taken away of a range that was loaded. Nothing answers. */
        default void refresh(Block range) {}

        /** Makes the head of an output that has just been written, and its index, outlast other pages. Nothing answers. */
        default void keep(Block range) {}

        /** Writes a new output to its disk, in one run. Nothing answers. */
        default void writeOut(MapOutput output) {}

        /** Reads the output's index, which the framework needs before any of its blocks. Nothing answers. */
        default void loadIndex(MapOutput output) {}

        /** Reads some bytes that the server is about to. The caller answers with {@link #readOnEnded}, even if it fails. */
        void readOn(ReadOn run);

        /** How much the disk has ever read and written, for any program, or 0 if that is not known. */
        default long deviceBytes(int disk) {
            return 0;
        }

        /** There is no heap for the marks on its blocks, so it is neither read ahead nor predicted. This is said often. */
        default void hasTooManyBlocks(Shuffle shuffle) {}

        /** Gives up whatever the cache holds of a range, however it came there. */
        void drop(Block range);

        /** How much the cache may hold now. It is asked often, and the answer may change at any time. */
        long memoryBytes();

        /** False only if all of the host's disks are known to be flash. */
        default boolean mayAnyDiskSeek() {
            return true;
        }

        /** How much page cache the whole host has to spare, which may be more. */
        default long hostMemoryBytes() {
            return memoryBytes();
        }
    }

    /** Whether all that is being read seems to be in memory. */
    default boolean hasNothingToGain() {
        return false;
    }

    /** Whether it has nothing to gain, and knows of no block so long that it would read it ahead all the same. */
    default boolean wouldHoldNothing() {
        return false;
    }

    /** Whether fetches that are large enough to be steered may come, so that it should hear of reducers at once. */
    default boolean expectsTransfers(long nowNanos) {
        return true;
    }

    /**
     * Whether these blocks, which a reducer on that host is about to fetch, would gain nothing from being scheduled. If
     * so, they are never {@link #requested}, and each is only said to have {@link #passed}. A refusal changes nothing.
     */
    default boolean letPass(List<Block> blocks, int destination, long nowNanos) {
        return false;
    }

    /** A block that was let pass has been sent. */
    default void passed(Block block, long bytes, long nowNanos) {}

    /**
     * These blocks were sent before this scheduler started, so they are not to be read, kept or predicted. Blocks of
     * outputs that it has not been told of are ignored.
     */
    default void sentEarlier(List<Block> blocks, long nowNanos) {}

    /** The transfers that a successor could not find again, since files do not show whether they have been read. */
    default List<UnboundOutput> unbound() {
        return List.of();
    }

    /** Takes a predecessor's {@link #unbound} transfers, and announces them as it is told of their outputs. */
    default void inherit(List<UnboundOutput> outputs) {}

    /** The request has arrived, though others may be ahead of it on its connection. */
    void requested(Fetch fetch, long nowNanos);

    /** The server has begun a requested fetch unasked. It counts as running, and is never released. */
    void started(Fetch fetch, long nowNanos);

    /**
     * More payload has come from the server. Disks are measured by this, so whenever anything is reported of one
     * fetch, the others of its disk should be up to date.
     */
    void progressed(Fetch fetch, long bytes, long nowNanos);

    /**
     * A released fetch has begun, or ceased, to go only as fast as the network or its reader takes it. It starts out
     * not held back, and one that waits for the server or for its own rate cap is not. Smooth it over about 30 ms.
     */
    void heldBack(Fetch fetch, boolean held, long nowNanos);

    /** The last byte has come from the server, or the fetch was given up. */
    void ended(Fetch fetch, boolean complete, long nowNanos);

    void loadEnded(Load load, Load.Outcome outcome, long nowNanos);

    default void readOnEnded(ReadOn run, Load.Outcome outcome, long nowNanos) {}

    default void checkEnded(CacheCheck check, boolean isCached, long nowNanos) {
        check.onEnd().accept(isCached, nowNanos);
    }

    /**
     * Acts on timers and sends batched reports. Call it after each batch of events, and again after the returned
     * number of nanoseconds, which is {@link Long#MAX_VALUE} when only an event can change anything. It does a
     * bounded amount of work, and returns 0 while more is left. No other call costs more than its arguments name.
     */
    long advance(long nowNanos);

    /** Hosts have been added or retired. Those that it knew keep their numbers and racks. */
    void topologyChanged(Topology topology);

    /** The memory that reading ahead has taken. */
    default long cachedBytes() {
        return cacheCounts().heldBytes();
    }

    /** What is still to be fetched of all of this host's outputs. */
    default long unsentBytes() {
        return 0;
    }

    CacheCounts cacheCounts();

    SchedulerCounts counts();

    List<DiskStatus> disks();
}
