package io.foreflow.agent.conf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds Spark's shuffle service where it runs apart from the worker. No setting says that it does. */
final class SeparateService {
    private static final String MAIN_CLASS = "org.apache.spark.deploy.ExternalShuffleService";

    private SeparateService() {}

    static boolean runsFrom(Path confDirectory) {
        return ProcessHandle.allProcesses().anyMatch(process -> isService(process.pid(), confDirectory));
    }

    /** Spark's launcher puts the directory on the class path. */
    private static boolean isService(long pid, Path confDirectory) {
        try {
            List<String> words = List.of(
                    Files.readString(Path.of("/proc/" + pid + "/cmdline")).split("[\0:]", -1));
            for (String word : words.subList(0, Math.max(0, words.indexOf(MAIN_CLASS)))) {
                if (word.startsWith("/")
                        && Files.exists(Path.of(word))
                        && Files.isSameFile(Path.of(word), confDirectory)) {
                    return true;
                }
            }
            return false;
        } catch (IOException endedOrHidden) {
            return false;
        }
    }
}
