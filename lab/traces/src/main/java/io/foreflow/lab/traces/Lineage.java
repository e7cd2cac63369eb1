package io.foreflow.lab.traces;

import io.foreflow.eventlogs.Stage;
import io.foreflow.eventlogs.Stage.Rdd;
import io.foreflow.eventlogs.Stage.Task;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the stages whose shuffles a stage read. A log names no shuffles, and a stage's parents are not enough, because a
 * finished stage gets a new id in each later job. So a shuffle is known by the two RDDs on either side of it.
 */
final class Lineage {
    private record Shuffle(int writtenRdd, int readingRdd) {}

    /** Oldest first. One RDD may be shuffled many times. */
    private final Map<Integer, List<Stage>> writersByRdd = new HashMap<>();

    private final Map<Integer, Stage> writersById = new HashMap<>();
    private final Map<Shuffle, List<Stage>> known = new HashMap<>();
    private final Set<Stage> read = new HashSet<>();
    private final Set<Integer> cachedRdds = new HashSet<>();

    /** Takes one application's stages in the order of their submission. */
    List<Stage> inputsOf(Stage stage) {
        List<Stage> inputs = List.of();
        if (stage.total(Task::readBytes) > 0) {
            inputs = inputsBehind(stage, cachedRdds);
            if (inputs.isEmpty()) {
                // It read something, so the cache had lost that RDD.
                inputs = inputsBehind(stage, Set.of());
            }
        }
        if (stage.total(Task::writtenBytes) > 0) {
            writersByRdd
                    .computeIfAbsent(stage.outputRdd(), rdd -> new ArrayList<>())
                    .add(stage);
            writersById.put(stage.id, stage);
        }
        if (stage.coversItsRdd()) {
            stage.rdds.forEach((id, rdd) -> {
                if (rdd.isPersisted()) {
                    cachedRdds.add(id);
                }
            });
        }
        return inputs;
    }

    /** Walks back from the stage's output, as far as a shuffle or a cached RDD. */
    private List<Stage> inputsBehind(Stage stage, Set<Integer> cached) {
        List<Stage> parents = stage.parentStages.stream()
                .filter(writersById::containsKey)
                .map(writersById::get)
                .toList();
        Set<Stage> inputs = new HashSet<>();
        Set<Integer> seen = new HashSet<>();
        Deque<Integer> open = new ArrayDeque<>(List.of(stage.outputRdd()));
        while (!open.isEmpty()) {
            int id = open.pop();
            Rdd rdd = stage.rdds.get(id);
            if (rdd == null || cached.contains(id) || !seen.add(id)) {
                continue;
            }
            for (int parent : rdd.parents()) {
                List<Stage> named = parents.stream()
                        .filter(writer -> writer.outputRdd() == parent)
                        .toList();
                if (rdd.isShuffled() || !stage.rdds.containsKey(parent) || !named.isEmpty()) {
                    inputs.addAll(writersOf(new Shuffle(parent, id), named));
                }
                open.push(parent);
            }
        }
        return inputs.stream()
                .sorted(Comparator.comparingInt(input -> input.id))
                .toList();
    }

    /** The first reader settles it: the writers that it names as parents, or else the newest that nobody has read. */
    private List<Stage> writersOf(Shuffle shuffle, List<Stage> named) {
        List<Stage> writers =
                known.computeIfAbsent(shuffle, key -> named.isEmpty() ? newestUnread(key.writtenRdd()) : named);
        read.addAll(writers);
        return writers;
    }

    private List<Stage> newestUnread(int rdd) {
        List<Stage> writers = writersByRdd.getOrDefault(rdd, List.of());
        for (int i = writers.size() - 1; i >= 0; i--) {
            if (!read.contains(writers.get(i)) && writers.get(i).coversItsRdd()) {
                return List.of(writers.get(i));
            }
        }
        // Adaptive execution reuses an exchange under a new reading RDD.
        return writers.stream().filter(Stage::coversItsRdd).reduce((older, newer) -> newer).stream()
                .toList();
    }
}
