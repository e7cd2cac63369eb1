package io.foreflow.hook.tasks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foreflow.hook.steering.Candidates;
import io.foreflow.hook.steering.DiskChooser;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The hook in a task's JVM. It runs in every container, so it keeps no thread, and has no connection to the agent
 * unless it has to say why it stands aside.
 */
public final class TaskHook {
    private static volatile @Nullable TaskHook started;

    private final String directory;
    private final DiskChooser chooser;
    private final AtomicBoolean hasExplained = new AtomicBoolean();

    private TaskHook(String directory) {
        this.directory = directory;
        this.chooser = DiskChooser.forTasks(directory);
    }

    /**
     * Loads the classes that it changes at once, and then leaves the JVM's loading of classes. A transformer that stayed
     * would have the JVM copy each of a task's thousands of classes, and read even those of a shared archive from their jars.
     * It does stay beside a job's own Java agent, which starts later and must see those classes load.
     */
    public static void start(String directory, Instrumentation jvm) throws IOException {
        if (started != null) {
            return;
        }
        TaskHook hook = new TaskHook(directory);
        started = hook;
        String main = mainClass();
        Patch[] patches = main.startsWith("org.apache.hadoop.") || main.startsWith("org.apache.tez.")
                ? new Patch[] {new Patches.LocalDirectory()}
                : new Patch[] {
                    new Patches.MapOutputId(),
                    new Patches.TempBlockId(),
                    new Patches.SortedSpill(),
                    new Patches.IndexOpening()
                };
        Transformer transformer = new Transformer(patches) {
            @Override
            void refused(String why) {
                explain(why);
            }
        };
        boolean isAlone = isOnlyAgent();
        jvm.addTransformer(transformer);
        if (!isAlone) {
            return;
        }
        try {
            for (Patch patch : patches) {
                Class.forName(patch.owner.replace('/', '.'), false, ClassLoader.getSystemClassLoader());
            }
        } catch (ClassNotFoundException e) {
            explain("the class path has no " + e.getMessage());
        } finally {
            jvm.removeTransformer(transformer);
        }
    }

    /** Java's own list of its arguments would load the management classes in every task. */
    private static boolean isOnlyAgent() throws IOException {
        String options = new String(Files.readAllBytes(Paths.get("/proc/self/cmdline")), ISO_8859_1)
                + System.getenv("_JAVA_OPTIONS");
        return options.indexOf(Launches.OPTION) == options.lastIndexOf(Launches.OPTION);
    }

    static String mainClass() {
        return System.getProperty("sun.java.command", "").split(" ", 2)[0];
    }

    /** Explains if the advice cannot apply, as in a container that mounts the disks under other paths. */
    static void checkAdviceCovers(DiskChooser chooser, Candidates directories) {
        if (directories.count() > 1 && !chooser.knowsAny(directories)) {
            explain("none of the task's directories is under one of the agent's");
        }
    }

    /** Null while there is nothing to steer by, as in {@code observe} mode, or if no agent has been seen. */
    static @Nullable DiskChooser chooser() {
        TaskHook hook = started;
        return hook != null && hook.chooser.isOn() ? hook.chooser : null;
    }

    /** Says why files stay where the framework draws them, once for the JVM. It throws nothing. */
    static void explain(Object why) {
        try {
            TaskHook hook = started;
            if (hook != null && !hook.hasExplained.getAndSet(true)) {
                Explanation.give(hook.directory, why.toString());
            }
        } catch (Throwable e) {
            // Such as a lack of memory, which is the task's own to meet.
        }
    }
}
