package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.files.RegularFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The script that starts a container. Its last line names the task, a second or more before a reducer fetches. */
final class LaunchScript {
    private static final int TAIL_BYTES = 16 * 1024;

    /** The closing space shows that the name has been written in full. */
    private static final Pattern TASK =
            Pattern.compile("YarnChild \\S+ \\d+ attempt_(\\d{1,19}_\\d{1,10})_([mr])_(\\d{1,9})_\\d+ ");

    /** @param number for a reducer, its partition */
    record Task(String job, boolean isMap, int number) {}

    private LaunchScript() {}

    /** Null if the script is unfinished or gone, or starts something other than a MapReduce task. */
    static @Nullable Task read(Path script) {
        try (RegularFile file = RegularFile.open(script)) {
            byte[] tail = new byte[TAIL_BYTES];
            int length = file.read(tail, TAIL_BYTES, Math.max(0, file.sizeBytes() - TAIL_BYTES));
            Matcher task = TASK.matcher(new String(tail, 0, length, StandardCharsets.ISO_8859_1));
            return task.find()
                    ? new Task(task.group(1), task.group(2).equals("m"), Integer.parseInt(task.group(3)))
                    : null;
        } catch (IOException e) {
            return null;
        }
    }
}
