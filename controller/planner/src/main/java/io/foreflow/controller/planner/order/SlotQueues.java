package io.foreflow.controller.planner.order;

import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.controller.planner.demand.ShuffleState;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Hurries running reducers to make way for those that wait for a slot. These cannot be seen, and one of them may be all
 * that a job still needs. The hosts that run the most are taken to be full, and each hurries its shortest reducer.
 *
 * <p>On a night that history describes, it also works out how far behind each host's queue is. Slots go first come, first
 * served, so a reducer that starts shows that its host has served every shuffle launched before its own. Hosts that are far
 * behind hurry more, and those on which an urgent shuffle may be waiting hurry most. The constants are from journal/slots.md.
 */
final class SlotQueues {
    /** Of the length of a reducer that would free a slot. */
    private static final double SLOT_SLACK = 0.1;
    /** Each further reducer that is hurried on a host has this many times more slack. */
    private static final double NEXT_SLACK = 3;

    /** A host hurries one more reducer for each such time that its queue is behind. */
    private static final double LAG_STEP_SECONDS = 30;

    private static final int HURRIED_MAX = 3;
    private static final int SLOTS_MIN = 2;
    /** A reducer keeps its slot for a while after its last fetch. */
    private static final long FULL_NANOS = 10_000_000_000L;
    /** A reducer that starts this long after its shuffle's first has waited for a slot. */
    private static final long QUEUED_NANOS = 5_000_000_000L;

    private static final long QUEUED_MEMORY_NANOS = 180_000_000_000L;
    /** A few hosts may seem to run more reducers than they have slots, since one that was killed lingers. */
    private static final int HOSTS_PER_OUTLIER = 20;
    /** Of a reducer's bytes. Less than this, beyond the running reducers', does not show that another is waiting. */
    private static final double WAITING_MIN = 0.3;

    private final List<List<ReducerState>> running = new ArrayList<>();
    /** By host: every reducer of a shuffle that was launched before this has started. */
    private long[] servedNanos = new long[0];
    /** By host: it counts as full until then. */
    private long[] fullUntilNanos = new long[0];

    /** The most that hosts have run since the cluster was last idle. */
    private int slots = SLOTS_MIN;

    /** When a reducer last started late. Without that sign, hosts that run equally many may all have slots to spare. */
    private OptionalLong queuedNanos = OptionalLong.empty();

    private void addHosts(int hosts, long nowNanos) {
        servedNanos = LongArrays.ensureCapacity(servedNanos, hosts);
        fullUntilNanos = LongArrays.ensureCapacity(fullUntilNanos, hosts);
        for (int host = running.size(); host < hosts; host++) {
            running.add(new ArrayList<>());
            servedNanos[host] = fullUntilNanos[host] = nowNanos;
        }
    }

    /** Once a round, after the reducers' own slack is set. */
    void hurry(List<ShuffleState> shuffles, Backlog backlog, long nowNanos) {
        addHosts(backlog.receiveSeconds.length, nowNanos);
        if (running.isEmpty()) {
            // No host has joined yet.
            return;
        }
        int fullest = observe(shuffles, nowNanos);
        boolean followsQueues = shuffles.stream().anyMatch(ShuffleState::isInformed)
                && queuedNanos.isPresent()
                && nowNanos - queuedNanos.getAsLong() < QUEUED_MEMORY_NANOS;
        long[] urgentLaunches = shuffles.stream()
                .filter(shuffle -> shuffle.isUrgent && hasWaitingReducers(shuffle))
                .flatMapToLong(shuffle -> shuffle.launchedNanos.stream())
                .toArray();
        // With no sign that any reducer waits for a slot, the guess that some do is not worth delaying the night's end.
        boolean guesses = followsQueues
                || shuffles.stream().noneMatch(shuffle -> shuffle.isCritical && !shuffle.reducers.isEmpty());
        for (int host = 0; host < running.size(); host++) {
            List<ReducerState> here = running.get(host);
            if (guesses && here.size() == fullest) {
                hurryShortest(here, 1, 0, backlog);
            }
            if (followsQueues && fullUntilNanos[host] - nowNanos > 0) {
                long served = servedNanos[host];
                double lag = (nowNanos - served) / 1e9 / LAG_STEP_SECONDS;
                if (Arrays.stream(urgentLaunches).anyMatch(launched -> launched - served >= 0)) {
                    // They keep their brakes, without which fetches wait almost until they time out.
                    hurryShortest(here, HURRIED_MAX, lag, backlog).forEach(reducer -> reducer.holdsUpCritical = true);
                } else {
                    int count = (int) Math.min(HURRIED_MAX, 1 + lag);
                    hurryShortest(here, count - Math.max(0, slots - here.size()), lag, backlog);
                }
            }
        }
    }

    /** Returns the most reducers that a host runs, and two at least. */
    private int observe(List<ShuffleState> shuffles, long nowNanos) {
        running.forEach(List::clear);
        for (ShuffleState shuffle : shuffles) {
            if (shuffle.hints.size() > shuffle.hintsSeen
                    && nowNanos - shuffle.launchedNanos.orElse(nowNanos) > QUEUED_NANOS) {
                queuedNanos = OptionalLong.of(nowNanos);
            }
            shuffle.hintsSeen = shuffle.hints.size();
            for (ReducerState reducer : shuffle.reducers.values()) {
                if (shuffle.launchedNanos.isEmpty()) {
                    shuffle.launchedNanos = OptionalLong.of(nowNanos);
                }
                running.get(reducer.host).add(reducer);
                reducer.holdsUpCritical = false;
                servedNanos[reducer.host] += Math.max(0, shuffle.launchedNanos.getAsLong() - servedNanos[reducer.host]);
            }
        }
        int[] counts = running.stream().mapToInt(List::size).sorted().toArray();
        int usual = counts[counts.length - 1 - counts.length / HOSTS_PER_OUTLIER];
        slots = Math.max(shuffles.isEmpty() ? SLOTS_MIN : slots, usual);
        for (int host = 0; host < running.size(); host++) {
            boolean isFull = running.get(host).size() >= slots;
            if (!isFull && fullUntilNanos[host] - nowNanos <= 0) {
                servedNanos[host] = fullUntilNanos[host] = nowNanos;
            }
            if (isFull) {
                fullUntilNanos[host] = nowNanos + FULL_NANOS;
            }
        }
        return Math.max(SLOTS_MIN, counts[counts.length - 1]);
    }

    private static boolean hasWaitingReducers(ShuffleState shuffle) {
        long unclaimedBytes = shuffle.remainingBytes
                - shuffle.reducers.values().stream()
                        .mapToLong(reducer -> reducer.remainingBytes)
                        .sum();
        return (double) unclaimedBytes * shuffle.reducersAnnounced
                > WAITING_MIN * (double) (shuffle.totalBytes - unclaimedBytes);
    }

    /** Returns those that it has hurried. */
    private static List<ReducerState> hurryShortest(
            List<ReducerState> reducers, int count, double lag, Backlog backlog) {
        reducers.sort(Comparator.comparingLong(reducer -> reducer.remainingBytes));
        List<ReducerState> shortest = reducers.subList(0, Math.max(0, Math.min(count, reducers.size())));
        double share = SLOT_SLACK / Math.pow(1 + lag, 2);
        for (ReducerState reducer : shortest) {
            reducer.slackSeconds = Math.min(reducer.slackSeconds, share * backlog.seconds(reducer));
            share *= NEXT_SLACK;
        }
        return shortest;
    }
}
