package io.foreflow.agent.frameworks.files;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Things that no event tells of, looked at a few at a time and in turn, so that their number does not set the cost. */
final class Rota<K> {
    private final Map<K, BooleanSupplier> looks = new LinkedHashMap<>();
    private final int perTurn;

    Rota(int perTurn) {
        this.perTurn = perTurn;
    }

    /** The look returns whether it is to be repeated. It may add and remove others. */
    void add(K key, BooleanSupplier look) {
        looks.put(key, look);
    }

    void remove(K key) {
        looks.remove(key);
    }

    void takeTurn() {
        if (looks.isEmpty()) {
            return;
        }
        List<K> due = looks.keySet().stream().limit(perTurn).toList();
        for (K key : due) {
            BooleanSupplier look = looks.remove(key);
            if (look != null && look.getAsBoolean()) {
                looks.putIfAbsent(key, look);
            }
        }
    }
}
