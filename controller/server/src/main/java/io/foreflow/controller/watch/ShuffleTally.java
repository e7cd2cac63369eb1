package io.foreflow.controller.watch;

import io.foreflow.common.status.Intervals;
import io.foreflow.common.status.Traffic;
import io.foreflow.common.status.Waits;
import io.foreflow.controller.watch.Measured.Open;
import io.foreflow.controller.watch.Measured.Place;
import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each host's latest word on one shuffle. Reports are totals and not increments, so a repeated or lost one does no harm,
 * and a new leader arrives at the same sums.
 */
final class ShuffleTally {
    private static final int PLACES_MAX = 3;
    /** With so many, some host has always just reported, and each reader of the page would have them all added up. */
    private static final int WIDE_PARTS = 500;

    private static final int WHOLE_HOST = -1;
    private static final int INTERVALS_MAX = 256;

    /** Every report tells of open fetches, so word of them that is this much overdue is from an agent that has gone. */
    private static final long OPEN_MILLIS = 3000;

    /** One agent's account of the shuffle; see {@code ShuffleReport.life}. */
    record AgentRun(int host, long incarnation, int life) {}

    private record Part(
            int host,
            long incarnation,
            int life,
            boolean isInherited,
            long heardMillis,
            long writtenBytes,
            int outputs,
            int reducersStarted,
            Traffic traffic,
            long readAheadBytes,
            long loadedBytes,
            Waits waits,
            int slowestDisk,
            double slowestDiskS,
            int slowestReceiver,
            double slowestReceiverS,
            Open open) {
        AgentRun run() {
            return new AgentRun(host, incarnation, life);
        }
    }

    /** The time between two reports of an agent. */
    final long reportMillis;

    private final Int2ObjectMap<Part> parts = new Int2ObjectOpenHashMap<>();
    /** From before their agents restarted or counted afresh. The same outputs are then found, or written, again. */
    private final Map<AgentRun, Part> earlier = new LinkedHashMap<>();

    private final IntFunction<String> hostNames;
    private final BitSet cutShortForGood = new BitSet();
    private final Intervals fetching = Intervals.keepingSum(INTERVALS_MAX);
    private boolean passedThrough;
    private long firstSeenMillis = Long.MAX_VALUE;
    private long firstReducerMillis;
    private long firstFetchMillis;
    private long lastFetchMillis;
    private long lastDeletionMillis;
    private long summedMillis;
    private boolean closed;
    private boolean hasChanged;
    private @Nullable Measured sum;

    ShuffleTally(IntFunction<String> hostNames, long reportMillis) {
        this.reportMillis = reportMillis;
        this.hostNames = hostNames;
    }

    void take(int host, long incarnation, ShuffleReport report, long nowMillis) {
        if (closed) {
            return;
        }
        Part before = parts.get(host);
        Part part = note(host, incarnation, false, report, nowMillis);
        if (before != null && before.incarnation == incarnation && before.life > part.life) {
            earlier.put(part.run(), part);
            return;
        }
        if (before != null) {
            earlier.put(before.run(), before);
        }
        if (before != null && before.outputs > 0 && report.getOutputs() == 0) {
            lastDeletionMillis = nowMillis;
        }
        earlier.remove(part.run());
        parts.put(host, part);
    }

    /** What an agent that has ended left to its successor. It may be a little ahead of its last report, or behind. */
    void inherit(int host, ShuffleReport report, long nowMillis) {
        if (closed) {
            return;
        }
        Part part = note(host, report.getIncarnation(), true, report, nowMillis);
        Part latest = parts.get(host);
        boolean isLatest = latest == null || latest.run().equals(part.run());
        Part known = partOf(part.run());
        if (known == null || part.traffic.totalBytes() > known.traffic.totalBytes()) {
            if (isLatest) {
                parts.put(host, part);
            } else {
                earlier.put(part.run(), part);
            }
        }
    }

    private @Nullable Part partOf(AgentRun run) {
        Part latest = parts.get(run.host);
        return latest != null && latest.run().equals(run) ? latest : earlier.get(run);
    }

    private Part note(int host, long incarnation, boolean isInherited, ShuffleReport report, long nowMillis) {
        boolean open = report.getHeld() + report.getReading() + report.getSending() > 0;
        Part part = new Part(
                host,
                incarnation,
                report.getLife(),
                isInherited,
                nowMillis,
                report.getWrittenBytes(),
                report.getOutputs(),
                report.getReducersStarted(),
                Traffic.of(report.getTraffic()),
                report.getReadAheadBytes(),
                report.getLoadedBytes(),
                Waits.of(report.getWaits()),
                report.getSlowestDisk(),
                report.getSlowestDiskMicros() / 1e6,
                report.getSlowestReceiver(),
                report.getSlowestReceiverMicros() / 1e6,
                open
                        ? new Open(report.getHeld(), report.getReading(), report.getSending(), hostNames.apply(host))
                        : Open.NONE);
        passedThrough |= report.getPassedThrough();
        firstSeenMillis = Math.min(firstSeenMillis, nowMillis - report.getFirstSeenAgeMillis());
        if (report.getReducersStarted() > 0) {
            firstReducerMillis = earlierOf(firstReducerMillis, nowMillis - report.getFirstReducerAgeMillis());
        }
        if (report.hasFirstFetchAgeMillis()) {
            firstFetchMillis = earlierOf(firstFetchMillis, nowMillis - report.getFirstFetchAgeMillis());
            lastFetchMillis = Math.max(lastFetchMillis, nowMillis - report.getLastFetchAgeMillis());
        }
        fetching.addFetches(report, nowMillis);
        hasChanged = true;
        return part;
    }

    /** The report, less the fetching that it tells again. That would be dated a little differently, and so count twice. */
    ShuffleReport newsIn(int host, long incarnation, ShuffleReport report, long nowMillis) {
        Part known = partOf(new AgentRun(host, incarnation, report.getLife()));
        if (report.getFetchingAgeMillisCount() == 0 || (known == null && !closed)) {
            return report;
        }
        long unheardMillis = known == null ? 0 : nowMillis - known.heardMillis;
        ShuffleReport.Builder news = report.toBuilder().clearFetchingAgeMillis();
        List<Long> ages = report.getFetchingAgeMillisList();
        for (int end = 1; end < ages.size(); end += 2) {
            if (ages.get(end) < unheardMillis) {
                news.addFetchingAgeMillis(Math.min(ages.get(end - 1), unheardMillis))
                        .addFetchingAgeMillis(ages.get(end));
            }
        }
        // With no intervals, a first fetch would stand for one that has lasted since.
        return (news.getFetchingAgeMillisCount() == 0 ? news.clearFirstFetchAgeMillis() : news).build();
    }

    long firstSeenMillis() {
        return firstSeenMillis;
    }

    int countParts() {
        return parts.size() + earlier.size();
    }

    /** Keeps the sums and frees the rest. Later reports are ignored. */
    void close(long nowMillis, BitSet cutShort) {
        cutShortForGood.or(cutShort);
        sum = add(nowMillis + reportMillis + OPEN_MILLIS);
        closed = true;
        hasChanged = false;
        parts.clear();
        earlier.clear();
    }

    /** The last moment at which some host was taken to hold its outputs, or 0 if none ever was. */
    long heldUntilMillis(long nowMillis) {
        return sum(nowMillis).outputs() > 0 ? nowMillis : lastDeletionMillis;
    }

    /** Whether this leader saw its last output go by then. */
    boolean wasDeletedBefore(long millis) {
        return lastDeletionMillis != 0
                && lastDeletionMillis < millis
                && parts.values().stream().allMatch(part -> part.outputs == 0);
    }

    long bytesServedBy(int host) {
        Part part = parts.get(host);
        return part == null ? 0 : part.traffic.totalBytes();
    }

    boolean hasPartOn(int host) {
        return parts.containsKey(host);
    }

    boolean involves(IntPredicate hosts) {
        return parts.keySet().intStream().anyMatch(hosts);
    }

    /** No report will bring what the host may have served. */
    void doubt(int host) {
        cutShortForGood.set(host);
    }

    /** The hosts that are doubted, and those at which an agent still had outputs to serve at its last word, and may have measured more. */
    BitSet hostsCutShort(Predicate<AgentRun> mayHaveMore) {
        BitSet hosts = (BitSet) cutShortForGood.clone();
        allParts()
                .filter(part -> part.outputs > 0 && mayHaveMore.test(part.run()))
                .forEach(part -> hosts.set(part.host));
        return hosts;
    }

    /** Those at which all its outputs went, and it was written again. */
    List<String> hostsThatRewrote() {
        return earlier.values().stream()
                .filter(part -> part.outputs == 0 && part.writtenBytes > 0)
                .map(Part::host)
                .distinct()
                .filter(host -> parts.get(host.intValue()).writtenBytes > 0)
                .map(hostNames::apply)
                .toList();
    }

    private Stream<Part> allParts() {
        return Stream.concat(parts.values().stream(), earlier.values().stream());
    }

    Measured sum(long nowMillis) {
        // Open fetches may have gone stale since.
        long ageMillis = nowMillis - summedMillis;
        if (sum == null
                || (hasChanged && (parts.size() < WIDE_PARTS || ageMillis >= reportMillis / 2))
                || (sum.open().total() > 0 && ageMillis >= Math.max(OPEN_MILLIS / 3, reportMillis / 2))) {
            hasChanged = false;
            summedMillis = nowMillis;
            sum = add(nowMillis);
        }
        return sum;
    }

    private static long earlierOf(long knownMillisOrZero, long millis) {
        return knownMillisOrZero == 0 ? millis : Math.min(knownMillisOrZero, millis);
    }

    /** The fullest word on each agent's run, and the most that each machine has written, added up. */
    private record Distinct(List<Part> parts, long writtenBytes) {}

    private Distinct distinct() {
        List<Part> told = allParts().toList();
        if (earlier.isEmpty() && told.stream().noneMatch(Part::isInherited)) {
            return new Distinct(
                    told, told.stream().mapToLong(Part::writtenBytes).sum());
        }
        // A machine that is renamed or copied tells, as another host, what its earlier agents measured.
        Set<Long> handedOn =
                told.stream().filter(Part::isInherited).map(Part::incarnation).collect(Collectors.toSet());
        Map<Long, Integer> firstHosts = new HashMap<>();
        Map<Integer, Integer> machines = new HashMap<>();
        Map<AgentRun, Part> fullest = new LinkedHashMap<>();
        for (Part part : told) {
            int host = handedOn.contains(part.incarnation)
                    ? firstHosts.computeIfAbsent(part.incarnation, first -> machines.getOrDefault(part.host, part.host))
                    : part.host;
            if (host != part.host) {
                machines.put(part.host, host);
            }
            fullest.merge(
                    new AgentRun(host, part.incarnation, part.life),
                    part,
                    (one, other) -> other.traffic.totalBytes() > one.traffic.totalBytes() ? other : one);
        }
        List<Part> all = List.copyOf(fullest.values());
        Map<Integer, Long> writtenBytes = all.stream()
                .collect(Collectors.toMap(
                        part -> machines.getOrDefault(part.host, part.host), Part::writtenBytes, Math::max));
        return new Distinct(
                all, writtenBytes.values().stream().mapToLong(Long::longValue).sum());
    }

    private Measured add(long nowMillis) {
        Distinct distinct = distinct();
        List<Part> all = distinct.parts();
        List<Open> open = parts.values().stream()
                .filter(part -> nowMillis - part.heardMillis < reportMillis + OPEN_MILLIS)
                .map(Part::open)
                .toList();
        return new Measured(
                distinct.writtenBytes(),
                parts.values().stream().mapToLong(Part::outputs).sum(),
                all.stream().mapToLong(Part::reducersStarted).sum(),
                passedThrough,
                all.stream().map(Part::traffic).reduce(Traffic.NONE, Traffic::plus),
                all.stream().mapToLong(Part::readAheadBytes).sum(),
                all.stream().mapToLong(Part::loadedBytes).sum(),
                all.stream().map(Part::waits).reduce(Waits.NONE, Waits::plus),
                firstSeenMillis,
                firstReducerMillis,
                firstFetchMillis,
                lastFetchMillis,
                fetching.bounds(),
                longest(all, Part::host, Part::slowestDisk, Part::slowestDiskS),
                longest(all, Part::host, part -> WHOLE_HOST, part -> part.waits.sendingS()),
                longest(all, Part::slowestReceiver, part -> WHOLE_HOST, Part::slowestReceiverS),
                new Open(
                        open.stream().mapToInt(Open::held).sum(),
                        open.stream().mapToInt(Open::reading).sum(),
                        open.stream().mapToInt(Open::sending).sum(),
                        open.stream()
                                .max(Comparator.comparingInt(Open::total))
                                .orElse(Open.NONE)
                                .busiestHost()));
    }

    /** A host has a part for each of its agents. Each tells only of its own slowest disk, so a disk's sum may be short. */
    private List<Place> longest(
            List<Part> all, ToIntFunction<Part> host, ToIntFunction<Part> disk, ToDoubleFunction<Part> seconds) {
        Long2DoubleLinkedOpenHashMap places = new Long2DoubleLinkedOpenHashMap(all.size());
        for (Part part : all) {
            places.addTo(
                    (long) host.applyAsInt(part) << 32 | Integer.toUnsignedLong(disk.applyAsInt(part)),
                    seconds.applyAsDouble(part));
        }
        List<Place> longest = new ArrayList<>();
        while (longest.size() < PLACES_MAX) {
            Optional<Long2DoubleMap.Entry> most = places.long2DoubleEntrySet().stream()
                    .filter(place -> place.getDoubleValue() > 0)
                    .max(Comparator.comparingDouble(Long2DoubleMap.Entry::getDoubleValue));
            if (most.isEmpty()) {
                break;
            }
            long key = most.get().getLongKey();
            longest.add(placeOf((int) (key >> 32), (int) key, places.remove(key)));
        }
        return List.copyOf(longest);
    }

    private Place placeOf(int host, int disk, double seconds) {
        return new Place(host, hostNames.apply(host) + (disk == WHOLE_HOST ? "" : "/disk" + disk), seconds);
    }
}
