package io.foreflow.controller.planner;

import io.foreflow.controller.planner.jobs.JobRule;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.OptionalLong;

/** What the planner knows of one shuffle. */
final class ShuffleState {
    final long key;
    /** In order of first sight. */
    final int serial;

    String name = "";
    /** The name without the shuffle's number. */
    String job = "";
    /** See {@link io.foreflow.common.model.Shuffle#keyOfApplication}. */
    long jobKey;
    /** When its job's first output was seen. */
    long jobStartNanos;

    final HeldBytes held = new HeldBytes();

    long remainingBytes;
    long totalBytes;
    long activeNanos;

    /** Those that have live transfers, by {@link ReducerState#idOf}. */
    final Long2ObjectOpenHashMap<ReducerState> reducers = new Long2ObjectOpenHashMap<>();
    /** How many have ever been among those. */
    int reducersAnnounced;
    /** The first partition of every reducer that an agent has reported. */
    final IntSet hints = new IntOpenHashSet();

    /** The round in which one of its reducers first ran. */
    OptionalLong launchedNanos = OptionalLong.empty();

    /** How many hints there were in the last round. */
    int hintsSeen;

    // Other threads read these two, to put them in news.
    final GangWidth gangWidth = new GangWidth();
    /** What {@link RunOrder} has decided for the reducers that start next. */
    volatile int runDelayMillis;

    // What Ordering has decided.
    JobRule rule = JobRule.DEFAULT;
    /** Every shuffle of a lower tier goes first, whatever its slack. */
    int tier;
    /** What remained when its tenant was last charged. */
    long chargedRemainingBytes;

    /** The longest chain of work that waits for its last fetch, and that with its own time. */
    double tailSeconds;

    double chainSeconds;
    /** When its last fetch must be over to meet every time of day, or infinity. */
    double dueSeconds;
    /** Within a tier, shuffles go in the order of their remaining bytes over this. */
    double weight = 1;
    /** How long the rest of the night needs, or 0 if history cannot tell. */
    double nightSeconds;
    /** The night will end later if it does. */
    boolean isUrgent;
    /** It is urgent, and much waits for it, so it passes other jobs' lifted reducers too. */
    boolean isCritical;

    double slackSeconds;
    /** When it would end if only the shuffles ahead of it went first. */
    double finishSeconds;

    int rank;
    int priority;
    Supply supply = Supply.FREE;

    ShuffleState(long key, int serial) {
        this.key = key;
        this.serial = serial;
    }

    boolean isInformed() {
        return nightSeconds > 0;
    }

    /** Most of its reducers read only blocks too small to be announced. It need not have had a byte yet. */
    boolean isMostlySmallBlocks() {
        return 2 * reducersAnnounced < hints.size();
    }
}
