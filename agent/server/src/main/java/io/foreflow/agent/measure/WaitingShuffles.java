package io.foreflow.agent.measure;

import io.foreflow.agent.measure.Observation.Summary;
import io.foreflow.agent.measure.Observation.Waited;
import io.foreflow.agent.measure.Usage.Fetches;
import io.foreflow.agent.measure.Usage.Period;
import io.foreflow.common.model.Shuffle;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the observed shuffles that waited for the disks, each by its own time, which other fetches do not lengthen. */
final class WaitingShuffles {
    /** A period that brings less than this, and no wait to speak of, is no use of the shuffle. */
    private static final long TRICKLE_BYTES = 10_000;

    private final Map<String, Usage> inUse = new HashMap<>();
    private List<Waited> ended = List.of();

    /** Takes the period's fetches by the names of their shuffles. */
    void add(Period period, Map<String, Fetches> fetched) {
        Map<String, Fetches> notable = new HashMap<>(fetched);
        notable.values()
                .removeIf(fetches -> fetches.bytes() < TRICKLE_BYTES
                        && (fetches.serverNanos() + fetches.sendingNanos()) / 1e9
                                < Observation.NOTABLE_SHARE * period.seconds());
        for (String name : notable.keySet()) {
            if (!inUse.containsKey(name)) {
                inUse.put(name, nextOf(Shuffle.applicationOf(name)));
            }
        }
        inUse.forEach((name, usage) -> usage.add(period, notable.getOrDefault(name, Fetches.NONE)));
        ended = withEnded(inUse.entrySet().stream().filter(shuffle -> hasEnded(shuffle.getValue())));
        inUse.values().removeIf(WaitingShuffles::hasEnded);
    }

    List<Waited> found() {
        return withEnded(inUse.entrySet().stream());
    }

    private Usage nextOf(String application) {
        return inUse.entrySet().stream()
                .filter(shuffle -> Shuffle.applicationOf(shuffle.getKey()).equals(application))
                .map(Map.Entry::getValue)
                .min(Comparator.comparingDouble(Usage::sinceFetchS))
                .map(Usage::next)
                .orElseGet(() -> new Usage(Usage.IDLE_S));
    }

    private static boolean hasEnded(Usage usage) {
        return usage.sinceFetchS() >= Usage.IDLE_S;
    }

    private List<Waited> withEnded(Stream<Map.Entry<String, Usage>> shuffles) {
        Stream<Waited> each = shuffles.map(shuffle -> {
                    Summary seen = shuffle.getValue().summary();
                    return new Waited(seen.fetchedBytes(), seen.diskWaitS(), shuffle.getKey(), seen);
                })
                .filter(shuffle -> shuffle.longest().waitedNotably());
        return Stream.concat(ended.stream(), each)
                .collect(Collectors.toMap(Waited::finding, one -> one, Waited::plus))
                .values()
                .stream()
                .sorted(Comparator.comparing(Waited::finding).reversed())
                .toList();
    }
}
