package io.foreflow.hook.spark.linked;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.protocol.AbstractResponseMessage;

/**
 * Sees to it that a file that went while its request waited does no more harm for the wait. A client tries again after a closed
 * connection, which other tasks share, and never after a refusal. All of a server's connections share this.
 */
final class MissingFiles {
    /** Spark's words for an index, and for a cached partition. */
    private static final Pattern REFUSAL =
            Pattern.compile("[\\w.]+: (?:Failed to open file: (.+)|Chunk was not found)");

    /** Every request waits for a round trip to the agent. */
    private static final long WAIT_NANOS_MIN = MILLISECONDS.toNanos(200);

    /** Longer than a client's retries, so that a lasting fault takes only one of them. */
    private static final long FAULT_NANOS = MINUTES.toNanos(2);

    /** By whether the refusal names a file. Those that do not are common with no fault. */
    private final Map<Boolean, Long> firstRefusedNanos = new HashMap<>();

    /**
     * Spark opens a file only after it has sent the answer's header, and can then report a missing one only by closing the
     * connection. So a deleted one is refused here, in Spark's own words. It is this thread that would open the same path.
     */
    static Object unlessDeleted(AbstractResponseMessage success) {
        if (success.body() instanceof FileSegmentManagedBuffer) {
            File file = ((FileSegmentManagedBuffer) success.body()).getFile();
            if (!file.exists() && isDeleted(file.toPath())) {
                return success.createFailureResponse("java.io.FileNotFoundException: " + file);
            }
        }
        return success;
    }

    /** Whether Spark may have refused only because the request waited until its disk was away. */
    boolean deservesRetry(String refusal, long askedNanos, long nowNanos) {
        Matcher words = REFUSAL.matcher(refusal);
        if (!words.lookingAt()) {
            return false;
        }
        String file = words.group(1);
        return (file == null || !isDeleted(Paths.get(file)))
                && faultBegan(file != null, nowNanos) - askedNanos >= WAIT_NANOS_MIN;
    }

    private synchronized long faultBegan(boolean namesFile, long nowNanos) {
        return firstRefusedNanos.merge(namesFile, nowNanos, (first, now) -> now - first < FAULT_NANOS ? first : now);
    }

    /** Only its own directory can say so, which that of a disk that is away, failing or shut to the server cannot. */
    private static boolean isDeleted(Path file) {
        Path directory = file.resolveSibling(".");
        return Files.isDirectory(directory) && Files.notExists(file) && Files.isDirectory(directory);
    }
}
