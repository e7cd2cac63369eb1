package io.foreflow.hook.tasks;

import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.TaskHooks;
import io.foreflow.hook.steering.DiskChoice;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds names that Spark's hash sends to a given one of an executor's directories. */
final class SparkNames {
    /** How many names to try in each directory. Random ones all miss it about once in 10 million times. */
    private static final int DRAWS = 16;

    /** Keeps an id to 18 digits. */
    private static final int MULTIPLES_MAX = 100_000;

    private final int directories;
    private final @Nullable String checksumAlgorithm;

    SparkNames(int directories, @Nullable String checksumAlgorithm) {
        this.directories = directories;
        this.checksumAlgorithm = checksumAlgorithm;
    }

    /** As {@code DiskBlockManager.getFile} has it. */
    int directoryOf(String name) {
        int hash = name.hashCode();
        return hash == Integer.MIN_VALUE ? 0 : Math.abs(hash) % directories;
    }

    int directoryOfData(int shuffle, long mapId) {
        return directoryOf(stem(shuffle, mapId) + "data");
    }

    /**
     * An id whose last 12 digits are the task's. The hash ties the directories of an output's three files, so that with some
     * directories for the data the index always lies on one disk. If that is out of use, the data goes elsewhere. An avoided
     * disk gets a small file only if no directory spares it that.
     */
    long mapId(int shuffle, long taskId, DiskChoice choice) {
        if (taskId < 0 || taskId >= TaskHooks.TASK_IDS) {
            return taskId;
        }
        List<Integer> order = choice.inOrder();
        for (double leastSpeed : new double[] {DiskPace.TRICKLE, DiskPace.AVOIDED.speed}) {
            for (int directory : order) {
                long id = idIn(directory, shuffle, taskId, choice, 1);
                id = id >= 0 ? id : idIn(directory, shuffle, taskId, choice, leastSpeed);
                if (id >= 0) {
                    return id;
                }
            }
        }
        return taskId;
    }

    /** The first id whose index and checksums go to disks of this speed or more, or -1. */
    private long idIn(int directory, int shuffle, long taskId, DiskChoice choice, double leastSpeed) {
        for (int multiple = 0, found = 0; multiple < MULTIPLES_MAX && found < DRAWS; multiple++) {
            long id = taskId + multiple * TaskHooks.TASK_IDS;
            String stem = stem(shuffle, id);
            if (directoryOf(stem + "data") == directory) {
                found++;
                int index = directoryOf(stem + "index");
                int checksum = checksumAlgorithm == null ? index : directoryOf(stem + "checksum." + checksumAlgorithm);
                if (Math.min(choice.speedOf(index), choice.speedOf(checksum)) >= leastSpeed
                        && (id == taskId
                                || (IntStream.of(directory, index, checksum).allMatch(choice::takesFiles)
                                        && choice.hasRoom(directory)))) {
                    return id;
                }
            }
        }
        return -1;
    }

    /** Keeps the random half that holds the UUID's version, so an id is still all but sure to be new. */
    UUID tempId(String prefix, UUID drawn, int directory) {
        UUID id = drawn;
        for (int draw = 0; draw < DRAWS * directories; draw++) {
            if (directoryOf(prefix + id) == directory) {
                return id;
            }
            long change = ThreadLocalRandom.current().nextLong() >>> 2;
            id = new UUID(drawn.getMostSignificantBits(), drawn.getLeastSignificantBits() ^ change);
        }
        return drawn;
    }

    private static String stem(int shuffle, long mapId) {
        return "shuffle_" + shuffle + "_" + mapId + "_0.";
    }
}
