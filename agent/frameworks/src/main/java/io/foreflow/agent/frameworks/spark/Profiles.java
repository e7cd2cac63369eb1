package io.foreflow.agent.frameworks.spark;

import io.foreflow.common.model.MapOutput;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link ShuffleProfile}s of all applications, in one bounded memory. Those that were used longest ago make room. */
final class Profiles {
    /** About 25 MB, and as much again for the ranges that stages work out from them. */
    static final int PARTITIONS_MAX = 1 << 20;

    /** What a profile takes besides its partitions, in partitions. */
    private static final int OVERHEAD = 256;

    private record Key(Reducers application, int shuffle) {}

    private final Map<Key, ShuffleProfile> byUse = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Reducers, Set<Integer>> shufflesOf = new HashMap<>();
    private int partitions;

    @Nullable
    ShuffleProfile get(Reducers application, int shuffle) {
        return byUse.get(new Key(application, shuffle));
    }

    void add(Reducers application, int shuffle, MapOutput output) {
        byUse.computeIfAbsent(new Key(application, shuffle), key -> {
                    partitions += output.partitions() + OVERHEAD;
                    shufflesOf
                            .computeIfAbsent(application, first -> new HashSet<>())
                            .add(shuffle);
                    return new ShuffleProfile(output.partitions());
                })
                .add(output);
        while (partitions > PARTITIONS_MAX) {
            Key oldest = byUse.keySet().iterator().next();
            drop(oldest);
            oldest.application.profileDropped(oldest.shuffle);
        }
    }

    /** A profile goes with its shuffle's last output, so that deleted shuffles do not displace one that waits to be read. */
    void remove(Reducers application, int shuffle) {
        ShuffleProfile profile = get(application, shuffle);
        if (profile != null && profile.removeOutput()) {
            drop(new Key(application, shuffle));
        }
    }

    /** For an application that has no files left, which its profiles would otherwise keep in memory. */
    void dropAllOf(Reducers application) {
        List.copyOf(shufflesOf.getOrDefault(application, Set.of()))
                .forEach(shuffle -> drop(new Key(application, shuffle)));
    }

    private void drop(Key key) {
        partitions -= Objects.requireNonNull(byUse.remove(key)).partitions() + OVERHEAD;
        shufflesOf.computeIfPresent(
                key.application, (same, own) -> own.remove(key.shuffle) && own.isEmpty() ? null : own);
    }
}
