package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.common.model.Shuffle;
import java.util.Map;

/** Shares one {@link Shuffle} among a shuffle's outputs and reducers, since making its key takes a digest. */
final class ShuffleNames {
    private record Key(String application, int number) {}

    private final Map<Key, Shuffle> shuffles = new Recent<>(4096);

    Shuffle of(String application, int number) {
        return shuffles.computeIfAbsent(new Key(application, number), key -> Shuffle.of(application, number));
    }
}
