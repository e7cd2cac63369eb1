package io.foreflow.hook.tasks;

import io.foreflow.hook.PrivateFields;
import io.foreflow.hook.steering.DiskChoice;
import io.foreflow.hook.steering.DiskChooser;
import java.io.File;
import java.util.Collection;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Runs in an executor. Spark puts a file in the directory that the hash of its name picks, so the hook only draws names again,
 * and every file lies where Spark and its shuffle service look for it. Only a task's first attempt is steered, since
 * steering may be what made that one fail.
 */
public final class SparkFiles {
    /** The directory of the output that this thread has begun, and that of its next temporary file if it must be the same. */
    private static final ThreadLocal<@Nullable Integer> OUTPUT = new ThreadLocal<>();

    private static final ThreadLocal<@Nullable Integer> NEXT_SPILL = new ThreadLocal<>();

    private static volatile @Nullable Executor latest;

    private SparkFiles() {}

    /** A map output's id is only a name, which reducers learn from the driver. */
    public static long mapId(long taskId, Object dependency) {
        try {
            OUTPUT.remove();
            DiskChooser chooser = TaskHook.chooser();
            if (chooser == null) {
                return taskId;
            }
            Executor executor = executor(chooser);
            if (!executor.mayRename(dependency) || !executor.isFirstAttempt()) {
                return taskId;
            }
            SparkNames names = executor.names;
            int shuffle = executor.shuffleOf(dependency);
            DiskChoice choice = chooser.consider(executor.directories, names.directoryOfData(shuffle, taskId), 0);
            long id = choice == null ? taskId : names.mapId(shuffle, taskId, choice);
            OUTPUT.set(names.directoryOfData(shuffle, id));
            return id;
        } catch (Throwable e) {
            TaskHook.explain(e);
            return taskId;
        }
    }

    /**
     * A map's last spill, if it is the only one, becomes its output. In the output's directory Spark renames it, and from any other it
     * copies it. So that takes no disk more space than any other choice.
     */
    public static void spills(Object sorter, boolean isLast) {
        try {
            if (isLast && ((Collection<?>) PrivateFields.read(sorter, "spills")).isEmpty()) {
                NEXT_SPILL.set(OUTPUT.get());
            }
        } catch (Throwable e) {
            TaskHook.explain(e);
        }
    }

    /** Names a spill, a piece of an output or a fetch to disk. */
    public static UUID tempId(UUID drawn, boolean isShuffle) {
        try {
            Integer output = NEXT_SPILL.get();
            NEXT_SPILL.remove();
            DiskChooser chooser = TaskHook.chooser();
            if (chooser == null) {
                return drawn;
            }
            Executor executor = executor(chooser);
            if (!executor.isStock || !executor.isFirstAttempt()) {
                return drawn;
            }
            String prefix = isShuffle ? "temp_shuffle_" : "temp_local_";
            int directory = output != null && chooser.isInForce()
                    ? output
                    : chooser.choose(executor.directories, executor.names.directoryOf(prefix + drawn), 0);
            return executor.names.tempId(prefix, drawn, directory);
        } catch (Throwable e) {
            TaskHook.explain(e);
            return drawn;
        }
    }

    /**
     * Whether to open an index for appending, which gives an empty file the same bytes. Spark would truncate the file that it has
     * just made. Ext4 takes that for a program replacing a file, and writes it as it is closed: the task waits for the disk's queue,
     * and the disk seeks for a few kB. See journal/what-writes-wait-for.md.
     */
    public static boolean appendsTo(File index) {
        try {
            return TaskHook.chooser() != null && index.length() == 0;
        } catch (Throwable e) {
            TaskHook.explain(e);
            return false;
        }
    }

    private static Executor executor(DiskChooser chooser) throws ReflectiveOperationException {
        Executor known = latest;
        if (known == null || !known.isCurrent()) {
            known = new Executor();
            latest = known;
            TaskHook.checkAdviceCovers(chooser, known.directories);
        }
        return known;
    }
}
