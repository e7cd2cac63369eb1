package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleStep;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Times the shuffles of each running job, round by round. It is soft state, which a new leader lacks. */
final class ShuffleTimes {
    /** A longer chain, as in a session or a stream, is counted as compute. */
    private static final int SHUFFLES_MAX = 64;
    /** Those that no resource manager lists are never asked for. */
    private static final int JOBS_MAX = 10_000;

    private static final class Timed {
        long firstFetchMillis;
        long lastFetchMillis;
        long remainingBytes;
        long bytes;
        double aloneSeconds;
    }

    /** By job, and then by shuffle, in order of first sight. */
    private final Map<String, Map<Long, Timed>> byJob = new LinkedHashMap<>();

    private final long sinceMillis;

    ShuffleTimes(long sinceMillis) {
        this.sinceMillis = sinceMillis;
    }

    void note(ShuffleProgress shuffle, long nowMillis) {
        Map<Long, Timed> ofJob = byJob.computeIfAbsent(shuffle.jobId(), id -> new LinkedHashMap<>());
        if (byJob.size() > JOBS_MAX) {
            byJob.remove(byJob.keySet().iterator().next());
        }
        if (ofJob.size() == SHUFFLES_MAX && !ofJob.containsKey(shuffle.key())) {
            return;
        }
        Timed timed = ofJob.computeIfAbsent(shuffle.key(), key -> new Timed());
        // Bytes that stay, such as those that reducers read from their own host, do not keep the shuffle open.
        if (shuffle.isFetching() && (timed.firstFetchMillis == 0 || shuffle.remainingBytes() < timed.remainingBytes)) {
            timed.firstFetchMillis = timed.firstFetchMillis == 0 ? nowMillis : timed.firstFetchMillis;
            timed.lastFetchMillis = nowMillis;
        }
        timed.remainingBytes = shuffle.remainingBytes();
        timed.bytes = Math.max(timed.bytes, shuffle.remainingBytes());
        timed.aloneSeconds = Math.max(timed.aloneSeconds, shuffle.aloneSeconds());
    }

    /** False for a run that an earlier leader began to watch, whose shuffles cannot be counted. */
    boolean sawStart(JobRun run) {
        return run.getStartMillis() >= sinceMillis;
    }

    /** How many of the job's shuffles have been seen. */
    int count(String jobId) {
        return byJob.getOrDefault(jobId, Map.of()).size();
    }

    /** The run's start, if it has fetched nothing. */
    long lastFetchMillis(JobRun run) {
        return byJob.getOrDefault(run.getId(), Map.of()).values().stream()
                .mapToLong(timed -> timed.lastFetchMillis)
                .reduce(run.getStartMillis(), Math::max);
    }

    /** The part of its bytes that has yet to be fetched. */
    double shareLeft(ShuffleProgress shuffle) {
        Timed timed = timedOf(shuffle);
        return timed == null || timed.bytes == 0 ? 1 : (double) shuffle.remainingBytes() / (double) timed.bytes;
    }

    /** What it still needs alone, if it goes as that step usually does. Whether reading ahead will keep up is not known. */
    double aloneSeconds(ShuffleProgress shuffle, ShuffleStep usual) {
        Timed timed = timedOf(shuffle);
        if (timed == null || timed.aloneSeconds == 0 || usual.getBytes() == 0) {
            return shuffle.aloneSeconds();
        }
        double wholeSeconds = usual.getAloneSeconds() * (double) timed.bytes / (double) usual.getBytes();
        return Math.max(
                shuffle.leastSeconds(), shuffle.aloneSeconds() * Math.min(1, wholeSeconds / timed.aloneSeconds));
    }

    /** The size of the run's first shuffle, if that was watched from its start. */
    Optional<Long> firstBytes(JobRun run) {
        return byJob.getOrDefault(run.getId(), Map.of()).values().stream()
                .findFirst()
                .filter(timed -> sawStart(run))
                .map(timed -> timed.bytes);
    }

    /** How many of its job's shuffles came before it. */
    int positionOf(ShuffleProgress shuffle) {
        return (int) byJob.getOrDefault(shuffle.jobId(), Map.of()).keySet().stream()
                .takeWhile(key -> key != shuffle.key())
                .count();
    }

    /** The run with its shuffles, if it has ended and was watched from its start. */
    JobRun completed(JobRun run) {
        if (run.getEndMillis() == 0 || !sawStart(run)) {
            return run;
        }
        JobRun.Builder completed = run.toBuilder();
        long reachedMillis = run.getStartMillis();
        for (Timed timed : byJob.getOrDefault(run.getId(), Map.of()).values()) {
            long firstMillis = Math.max(reachedMillis, timed.firstFetchMillis);
            long lastMillis = Math.max(firstMillis, timed.lastFetchMillis);
            float fetchSeconds = (lastMillis - firstMillis) / 1e3f;
            completed.addShuffles(ShuffleStep.newBuilder()
                    .setLeadSeconds((firstMillis - reachedMillis) / 1e3f)
                    .setFetchSeconds(fetchSeconds)
                    // A shuffle that ran beside the one before adds only what it outlasted that by.
                    .setAloneSeconds((float) Math.min(timed.aloneSeconds, fetchSeconds))
                    .setBytes(timed.bytes));
            reachedMillis = lastMillis;
        }
        return completed.build();
    }

    private @Nullable Timed timedOf(ShuffleProgress shuffle) {
        return byJob.getOrDefault(shuffle.jobId(), Map.of()).get(shuffle.key());
    }
}
