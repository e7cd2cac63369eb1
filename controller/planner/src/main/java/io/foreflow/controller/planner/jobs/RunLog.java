package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.PodApplication;
import io.foreflow.common.model.Shuffle;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The recent runs of jobs. This is all that is stored: dependencies, timings and forecasts are worked out from it. It
 * changes only by {@link #apply}, so replicas that apply the same changes agree. Safe from any thread.
 */
public final class RunLog {
    /** For about 30,000 orders to forget. A leader refuses any that would pass it. */
    private static final long FORGETTINGS_MAX_HEAP_BYTES = 16 << 20;

    /** One order and the starts that it lists must fit an entry of the replicated log. */
    private static final int FORGETTING_MAX_BYTES = 2_000_000;

    static final Comparator<JobRun> BY_START =
            Comparator.comparingLong(JobRun::getStartMillis).thenComparing(JobRun::getId);

    private Forgettings forgettings = new Forgettings(List.of());
    private final NavigableSet<JobRun> running = new TreeSet<>(BY_START);
    private long longPeriodMillis;

    // The planner reads these, and must not wait for a change.
    private volatile PackedRuns runs = PackedRuns.EMPTY;
    private final StartsById starts = new StartsById();
    private final Set<String> reusedIds = ConcurrentHashMap.newKeySet();
    /** The latest runs of their ids that have not ended, which are asked for in each round. */
    private final Map<String, JobRun> runningById = new ConcurrentHashMap<>();

    public synchronized void apply(RunLogChange change) {
        if (change.getForgettingsCount() > 0) {
            Forgettings added = new Forgettings(change.getForgettingsList());
            runs = runs.without(run -> {
                boolean isCovered = !added.covering(run).isEmpty();
                if (isCovered) {
                    unindex(run);
                }
                return isCovered;
            });
        }
        // An order whose runs are past keeping still tells a repeat what it meant, so it stays while there is room.
        if (forgettings.heapBytes() > FORGETTINGS_MAX_HEAP_BYTES / 2) {
            forgettings.dropBefore(change.getKeepFromMillis());
        }
        change.getLiftedPatternsList().forEach(forgettings::lift);
        change.getForgettingsList().forEach(forgettings::put);
        runs = runs.with(change.getRunsList());
        change.getRunsList().forEach(this::index);
        dropBefore(change.getKeepFromMillis());
        longPeriodMillis = Math.max(longPeriodMillis, change.getLongPeriodMillis());
    }

    private void index(JobRun run) {
        long knownMillis = starts.get(run.getId()).orElse(run.getStartMillis());
        if (run.getStartMillis() != knownMillis) {
            reusedIds.add(run.getId());
        }
        running.remove(run);
        if (run.getEndMillis() == 0) {
            running.add(run);
        }
        if (run.getStartMillis() >= knownMillis) {
            starts.put(run.getId(), run.getStartMillis());
            runningById.compute(run.getId(), (id, before) -> run.getEndMillis() == 0 ? run : null);
        }
    }

    private void unindex(JobRun run) {
        if (starts.remove(run.getId(), run.getStartMillis())) {
            reusedIds.remove(run.getId());
            runningById.remove(run.getId());
        }
        running.remove(run);
    }

    private void dropBefore(long millis) {
        if (runs.countBefore(millis) > 0) {
            runs = runs.from(millis);
            starts.removeBefore(millis);
            reusedIds.removeIf(id -> starts.get(id).isEmpty());
            runningById.values().removeIf(run -> run.getStartMillis() < millis);
            running.removeIf(run -> run.getStartMillis() < millis);
        }
    }

    /** The id's latest run. */
    Optional<JobRun> find(String id) {
        JobRun unended = runningById.get(id);
        if (unended != null) {
            return Optional.of(unended);
        }
        OptionalLong start = starts.get(id);
        return start.isEmpty()
                ? Optional.empty()
                : runs.find(JobRun.newBuilder()
                        .setId(id)
                        .setStartMillis(start.getAsLong())
                        .build());
    }

    /**
     * The id under which an application's run is kept, or would be. One in pods has its id alone, unless a run of another namespace
     * had that first.
     */
    String idOf(String application) {
        return PodApplication.parse(application)
                .filter(pod -> starts.get(application).isEmpty()
                        && find(pod.id()).map(PodApplication::of).orElse(pod).equals(pod))
                .map(PodApplication::id)
                .orElseGet(() -> Shuffle.listedId(application));
    }

    /** The start of the id's latest run if there have been several, and otherwise the earliest of times. */
    long reusedMillis(String id) {
        return reusedIds.contains(id) ? starts.get(id).orElse(Long.MIN_VALUE) : Long.MIN_VALUE;
    }

    /** Each id's latest run, if that has not ended, in no order. It never waits. */
    List<JobRun> latestRunning() {
        return List.copyOf(runningById.values());
    }

    synchronized List<JobRun> running() {
        return List.copyOf(running);
    }

    public synchronized SavedLog snapshot() {
        return new SavedLog(
                runs,
                RunLogChange.newBuilder()
                        .addAllForgettings(forgettings.all())
                        .setLongPeriodMillis(longPeriodMillis)
                        .build());
    }

    public synchronized void restore(SavedLog snapshot) {
        runs = PackedRuns.EMPTY;
        starts.removeBefore(Long.MAX_VALUE);
        runningById.clear();
        reusedIds.clear();
        running.clear();
        forgettings = new Forgettings(List.of());
        longPeriodMillis = 0;
        apply(snapshot.rest());
        runs = snapshot.runs().from(snapshot.rest().getKeepFromMillis());
        runs.forEach(this::index);
    }

    /** In the order of their starts. */
    public PackedRuns runs() {
        return runs;
    }

    /** The longest nights that it has been kept under, or zero if none was longer than a day. */
    synchronized Duration longPeriod() {
        return Duration.ofMillis(longPeriodMillis);
    }

    boolean holds(JobRun run) {
        return held(run).isPresent();
    }

    /** What it holds under the run's id and start. */
    Optional<JobRun> held(JobRun run) {
        return Optional.ofNullable(runningById.get(run.getId()))
                .filter(unended -> unended.getStartMillis() == run.getStartMillis())
                .or(() -> runs.find(run));
    }

    /** Whether a listed run tells more than the one that is held: its end, a move into or out of a queue, or a measure. */
    static boolean addsTo(JobRun run, JobRun held) {
        if (!haveSameOutcome(held, run)) {
            return !isSettled(held) && held.getEndMillis() != run.getEndMillis();
        }
        return (run.getEndMillis() == 0
                        && (!held.getQueue().equals(run.getQueue()) || held.getQueued() != run.getQueued()))
                || held.getRestarts() < run.getRestarts()
                || (held.getShufflesCount() == 0 && run.getShufflesCount() > 0)
                || (held.getLaunchMillis() == 0 && run.getLaunchMillis() != 0)
                || (held.getSlowdownsCount() == 0 && run.getSlowdownsCount() > 0)
                || (!held.hasSaving() && run.hasSaving())
                || (!held.hasFetchingSeconds() && run.hasFetchingSeconds());
    }

    /** The run with all that is held of it, so that storing it loses nothing. The launch counts if it has just left the queue, or started over. */
    JobRun withHeldMeasures(JobRun run, long launchMillis) {
        JobRun.Builder whole = run.toBuilder();
        JobRun before = held(run).orElse(null);
        if (before != null && run.getRestarts() <= before.getRestarts()) {
            whole.setRestarts(before.getRestarts()).setRestartMillis(before.getRestartMillis());
        } else if (before != null && run.getEndMillis() == 0) {
            whole.setRestartMillis(launchMillis);
        }
        if (before != null && run.getLaunchMillis() == 0) {
            // A Spark master gives no time of launch.
            boolean hasLeftQueue = before.getQueued() && !run.getQueued() && before.getLaunchMillis() == 0;
            whole.setLaunchMillis(hasLeftQueue && !run.getFailed() ? launchMillis : before.getLaunchMillis())
                    .setQueued(run.getQueued() || (hasLeftQueue && run.getFailed()));
            if (whole.getLaunchMillis() == 0 && !before.getQueued() && JobState.of(run) == JobState.QUEUED) {
                // It has been running, so leaving the queue again will not be its launch.
                whole.setLaunchMillis(run.getStartMillis());
            }
        }
        Optional.ofNullable(before).filter(held -> haveSameOutcome(held, run)).ifPresent(held -> {
            if (held.getShufflesCount() > 0) {
                whole.clearShuffles().addAllShuffles(held.getShufflesList());
            }
            if (held.hasFetchingSeconds()) {
                whole.setFetchingSeconds(held.getFetchingSeconds());
            }
            if (held.getSlowdownsCount() > 0) {
                whole.clearSlowdowns().addAllSlowdowns(held.getSlowdownsList());
            }
            if (held.hasSaving()) {
                whole.setSaving(held.getSaving());
            }
        });
        return whole.build();
    }

    private static boolean haveSameOutcome(JobRun held, JobRun run) {
        return held.getEndMillis() == run.getEndMillis() && held.getFailed() == run.getFailed();
    }

    /** Whether it has ended for certain. A failure that no source has reported was assumed, and may be undone. */
    static boolean isSettled(JobRun run) {
        return run.getEndMillis() != 0 && (!run.getFailed() || run.getFailureReported());
    }

    /**
     * The change that drops every ended run that a {@linkplain JobNames#toStored stored pattern} matches. An order that reached
     * past a run that has not ended would hide its failure, and one that reached as far as a run that is dated ahead would cover
     * the runs to come. So the runs from there on go by their starts.
     * It also covers what earlier orders of the pattern did, since a directory of an earlier release may still hold those runs.
     */
    ForgetOrder forgetting(String stored, long nowMillis) {
        PackedRuns held = runs;
        NavigableMap<Long, String> sparedIdsByStart = new TreeMap<>();
        LongList endedStarts = new LongArrayList();
        matching(stored, held).forEach(run -> {
            if (isSettled(run)) {
                endedStarts.add(run.getStartMillis());
            } else {
                sparedIdsByStart.putIfAbsent(run.getStartMillis(), run.getId());
            }
        });
        long reachMillis =
                sparedIdsByStart.isEmpty() ? nowMillis : Math.min(nowMillis, sparedIdsByStart.firstKey() - 1);
        int reached = Search.countWhile(endedStarts.size(), each -> endedStarts.getLong(each) <= reachMillis);
        LongList later = new LongArrayList(endedStarts.subList(reached, endedStarts.size()));
        later.removeIf((long start) -> sparedIdsByStart.containsKey(start));

        RunLogChange.Builder change = RunLogChange.newBuilder();
        for (long start : sparedIdsByStart.keySet()) {
            matching(stored, held.subList(held.countBefore(start), held.countBefore(start + 1)))
                    .filter(RunLog::isSettled)
                    .forEach(run -> change.addForgettings(order(run.getId(), 0, List.of(start))));
        }
        Forgetting order = order(stored, reached == 0 ? 0 : endedStarts.getLong(reached - 1), later);
        RunLogChange whole = change.addForgettings(joined(order, ordersOf(JobNames.fromStored(stored)), nowMillis))
                .build();
        return new ForgetOrder(
                whole,
                endedStarts.size(),
                refusalOf(whole, sparedIdsByStart.values().stream().findFirst()));
    }

    private static Forgetting joined(Forgetting order, List<Forgetting> earlier, long nowMillis) {
        long untilMillis = earlier.stream()
                .mapToLong(Forgetting::getUntilMillis)
                .filter(millis -> millis <= nowMillis)
                .reduce(order.getUntilMillis(), Math::max);
        NavigableSet<Long> starts = new TreeSet<>(order.getAlsoStartMillisList());
        earlier.forEach(before -> starts.addAll(before.getAlsoStartMillisList()));
        return order.toBuilder()
                .setUntilMillis(untilMillis)
                .clearAlsoStartMillis()
                .addAllAlsoStartMillis(starts.tailSet(untilMillis, false))
                .build();
    }

    /** The standing orders to forget that were given with this pattern. */
    synchronized List<Forgetting> ordersOf(String pattern) {
        return forgettings.givenWith(pattern);
    }

    /** Whether its orders to forget fit beside those that stand. */
    synchronized boolean hasRoomFor(RunLogChange change) {
        long growthBytes = change.getForgettingsList().stream()
                .mapToLong(order -> Forgettings.heapBytesOf(order)
                        - forgettings.replacedBy(order).stream()
                                .mapToLong(Forgettings::heapBytesOf)
                                .sum())
                .sum();
        return growthBytes <= 0 || forgettings.heapBytes() + growthBytes <= FORGETTINGS_MAX_HEAP_BYTES;
    }

    private Optional<String> refusalOf(RunLogChange change, Optional<String> firstSparedId) {
        if (change.getSerializedSize() > FORGETTING_MAX_BYTES) {
            return Optional.of(firstSparedId
                    .map(id -> "too many matching runs started after " + id
                            + ", which is not known to have ended. Give a narrower pattern that leaves it out")
                    .orElse("the order would have to list too many runs. Give a narrower pattern"));
        }
        return hasRoomFor(change)
                ? Optional.empty()
                : Optional.of("the controllers have no room for this order."
                        + " Earlier orders make room once their runs are 17 nights old");
    }

    /** In the order of their starts. Decoded all at once, they may not fit the heap. */
    private static Stream<JobRun> matching(String stored, List<JobRun> runs) {
        return runs.stream().map(HeapRoom::awaitFor).filter(run -> JobNames.matchesStored(stored, run));
    }

    /** The later starts must ascend. */
    static Forgetting order(String stored, long untilMillis, List<Long> laterStartMillis) {
        return Forgetting.newBuilder()
                .setPattern(stored)
                .setUntilMillis(untilMillis)
                .addAllAlsoStartMillis(laterStartMillis)
                .build();
    }

    /** The orders to forget that cover a run. */
    synchronized List<Forgetting> forgettingsOf(JobRun run) {
        return forgettings.covering(run);
    }
}
