package io.foreflow.common.model;

/** One map attempt's output file on this host. There is one object for each file, so identity is equality. */
public interface MapOutput {
    int NO_PLACE = -1;

    Shuffle shuffle();

    /** Tells this attempt from the shuffle's others. */
    long attempt();

    /** Which of this host's disks holds the data. */
    int disk();

    int partitions();

    /** Where a partition starts; {@code offsetOf(partitions())} is the file's length. */
    long offsetOf(int partition);

    /** Whether reducers on this host are known to fetch it too, and not to read the file themselves. */
    default boolean isFetchedByOwnHost() {
        return false;
    }

    /** Whether its writer's tasks read the file themselves and the host's other tasks fetch it, as in a pod. */
    default boolean isPrivateToItsWriter() {
        return false;
    }

    /** Whether many tasks may each read all of it, so that its pages are still needed once it has been sent. */
    default boolean mayBeBroadcast() {
        return false;
    }

    /** Whether its application is known to fetch through the agent. If not, its files are left alone until it does. */
    default boolean isFetchedThroughAgent() {
        return true;
    }

    /** Whether reducers get its blocks from merged copies, so that only those that they ask for will be read here. */
    default boolean isReadFromCopies() {
        return false;
    }

    /** Whether a second or more passes between the first sign of a reducer and its first fetch. */
    default boolean hasSlowStartingReducers() {
        return false;
    }

    /**
     * Whether the framework may give one task several partitions, which it may ask for in pieces, or share a large
     * partition among tasks that each read a run of consecutive maps.
     */
    default boolean isAdaptive() {
        return false;
    }

    /** Its map's place among the shuffle's maps, from 0, or {@link #NO_PLACE}. Only split partitions need it. */
    default int place() {
        return NO_PLACE;
    }

    /** Whether a reducer that gives a fetch up usually asks for it again, as one does that is short of memory. */
    default boolean isAskedAgainIfAbandoned() {
        return false;
    }

    /** Whether any byte keeps a fetch from timing out. Otherwise only a whole chunk does. */
    default boolean isKeptAliveByTrickle() {
        return false;
    }

    /** Whether it is known to have been there before the agent began to watch, so that its reducers may be long done. */
    default boolean isOlderThanWatch() {
        return false;
    }

    /** The size of partitions {@code [firstPartition, endPartition)}. */
    default long sizeBytes(int firstPartition, int endPartition) {
        return offsetOf(endPartition) - offsetOf(firstPartition);
    }

    /** The size of its largest partition. */
    default long partitionMaxBytes() {
        long max = 0;
        for (int partition = 0; partition < partitions(); partition++) {
            max = Math.max(max, sizeBytes(partition, partition + 1));
        }
        return max;
    }
}
