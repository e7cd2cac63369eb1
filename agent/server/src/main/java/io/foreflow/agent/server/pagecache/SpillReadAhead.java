package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.RegularFile;
import io.foreflow.agent.frameworks.files.TaskFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one disk's spills back in long runs. A task merges its spills by itself, and the kernel would read each of them
 * {@code read_ahead_kb} at a time. Nothing tells the agent where a task is in a file, so it looks at evenly spaced pages:
 * when one that was missing has come back, the task has read it, and the run that follows is read for it. Nothing is
 * read of a spill that no task reads, or that is still cached. journal/map-stage.md has what it gains.
 *
 * <p>Where {@link Kernel#cachedPages} cannot tell, the spill is left to the kernel.
 */
final class SpillReadAhead implements Chore.Round {
    /** The distance between the pages that are looked at. Runs are multiples of it. */
    private static final long STEP_BYTES = 2 << 20;

    /** Jobs choose how many files they make, and how large. Beyond these, spills are left to the kernel. */
    private static final int STEPS_MAX = 8192;

    private static final int SPILLS_MAX = 1024;

    private static final long RUN_MAX_BYTES = 32 << 20;

    /** The runs of all of a disk's spills take this part of its memory, since the merges' outputs need some too. */
    private static final double MEMORY_SHARE = 0.5;

    /** A spill is being merged for this long after its last run. */
    private static final long MERGING_NANOS = 10_000_000_000L;

    /** How often it looks at the whole of every spill, and at the end of each run of those that are being merged. */
    static final long SURVEY_NANOS = 250_000_000;

    private static final long FOLLOW_NANOS = 4_000_000;

    /** Finding new spills takes a look at each of thousands of scratch files, and a new spill is still cached. */
    private static final int SURVEYS_PER_SEARCH = 4;

    private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();
    private static final Logger LOG = LoggerFactory.getLogger(SpillReadAhead.class);

    interface Reader {
        void start(Path path, long start, long end);
    }

    private static final class Spill {
        /** The steps whose first page was missing when it was last looked at. */
        final BitSet missing = new BitSet();

        /** The step after the last run. */
        int next;

        long runNanos;

        /** Linux does not say which of its pages are cached. */
        boolean isHidden;

        boolean isMerging(long nowNanos) {
            return next > 0 && nowNanos - runNanos < MERGING_NANOS;
        }
    }

    private final TaskFiles files;
    private final LongSupplier memoryBytes;
    private final Map<Path, Spill> spills = new HashMap<>();
    private final Reader reader;

    private long surveyNanos;
    private long surveys;

    SpillReadAhead(TaskFiles files, LongSupplier memoryBytes, Reader reader) {
        this.files = files;
        this.memoryBytes = memoryBytes;
        this.reader = reader;
    }

    @Override
    public int scratchFilesNeeded() {
        return 1;
    }

    @Override
    public long run(long nowNanos) {
        spills.keySet().retainAll(files.scratch());
        boolean isSurvey = Math.abs(nowNanos - surveyNanos) >= SURVEY_NANOS;
        if (isSurvey) {
            surveyNanos = nowNanos;
            if (surveys++ % SURVEYS_PER_SEARCH == 0) {
                findSpills();
            }
        }
        spills.forEach((path, spill) -> {
            if (!spill.isHidden && (isSurvey || spill.isMerging(nowNanos))) {
                look(path, spill, isSurvey ? STEPS_MAX : spill.next + 1, nowNanos);
            }
        });
        return countMerging(nowNanos) > 0 ? FOLLOW_NANOS : SURVEY_NANOS;
    }

    private void findSpills() {
        for (Path path : files.scratch()) {
            if (!spills.containsKey(path) && files.sizeBytes(path) >= 2 * STEP_BYTES && spills.size() < SPILLS_MAX) {
                spills.put(path, new Spill());
            }
        }
    }

    private void look(Path path, Spill spill, int endStep, long nowNanos) {
        try (RegularFile file = RegularFile.open(path)) {
            int steps = (int) Math.min(endStep, (file.sizeBytes() + STEP_BYTES - 1) / STEP_BYTES);
            BitSet cached = Kernel.cachedPages(file, STEP_BYTES, spill.next, steps);
            if (cached == null) {
                hide(path, spill);
                return;
            }
            BitSet returned = (BitSet) cached.clone();
            returned.and(spill.missing);
            spill.missing.set(spill.next, Math.max(spill.next, steps));
            spill.missing.andNot(cached);
            if (!returned.isEmpty()) {
                readRun(path, file, spill, returned.length() - 1, nowNanos);
            }
        } catch (IOException e) {
            files.gone(path);
        }
    }

    private static void hide(Path path, Spill spill) {
        spill.isHidden = true;
        if (!HAS_WARNED.getAndSet(true)) {
            LOG.warn(
                    "Spills such as {} are not read ahead, since Linux does not say which of their pages are cached. That"
                            + " needs Linux 6.5, and an agent that runs as the jobs' user. Otherwise raise read_ahead_kb to 2048.",
                    path);
        }
    }

    private void readRun(Path path, RegularFile file, Spill spill, int step, long nowNanos) {
        // The first merge to show itself is seldom the only one.
        long shareBytes = (long) (MEMORY_SHARE * memoryBytes.getAsLong()) / Math.max(4, countMerging(nowNanos));
        int steps = (int) Math.max(1, Math.min(RUN_MAX_BYTES, shareBytes) / STEP_BYTES);
        long start = step * STEP_BYTES;
        spill.next = step + steps;
        spill.runNanos = nowNanos;
        long end = Math.min(file.sizeBytes(), spill.next * STEP_BYTES);
        BitSet cached = Kernel.cachedPages(file, STEP_BYTES, spill.next, spill.next + 1);
        if (end < file.sizeBytes() && cached != null && cached.isEmpty()) {
            spill.missing.set(spill.next);
        }
        reader.start(path, start, end);
    }

    private long countMerging(long nowNanos) {
        return spills.values().stream()
                .filter(spill -> spill.isMerging(nowNanos))
                .count();
    }
}
