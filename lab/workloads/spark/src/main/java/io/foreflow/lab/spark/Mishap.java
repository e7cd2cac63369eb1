package io.foreflow.lab.spark;

import java.io.File;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.storage.DiskBlockManager;
import scala.jdk.javaapi.CollectionConverters;

/** Something that goes wrong for a grouping job whose name has this word in it. Spark has to recover by itself. */
enum Mishap {
    NONE,
    /** Every third reducer fails once. */
    FLAKY,
    /** One reducer's first attempt hangs, until speculation replaces it. */
    STRAGGLER,
    /** One reducer takes its executor down with it. */
    CRASH,
    /** One executor's shuffle files vanish, so that both stages are retried. */
    FORGETFUL,
    /** The job is cancelled while its reducers run, and then submitted again. */
    CANCELLED;

    static Mishap of(Batch.Order order) {
        return Arrays.stream(values())
                .filter(mishap -> order.says(mishap.name().toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElse(NONE);
    }

    /** Called by each reducer once it has asked for its first blocks. */
    void strike(TaskContext task) throws InterruptedException {
        if (task.attemptNumber() > 0 || task.stageAttemptNumber() > 0) {
            return;
        }
        boolean chosen = task.partitionId() == 0;
        if (this == FLAKY && task.partitionId() % 3 == 0) {
            throw new IllegalStateException("this attempt was meant to fail");
        } else if (this == STRAGGLER && chosen) {
            TimeUnit.MINUTES.sleep(1);
        } else if (this == CRASH && chosen) {
            Runtime.getRuntime().halt(1);
        } else if (this == FORGETFUL && chosen) {
            DiskBlockManager disks = SparkEnv.get().blockManager().diskBlockManager();
            CollectionConverters.asJava(disks.getAllFiles()).stream()
                    .filter(file -> file.getName().startsWith("shuffle_"))
                    .forEach(File::delete);
        }
    }
}
