package io.foreflow.agent.hooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.spark.SentLines;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import io.foreflow.lab.fixtures.ListedOutput;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A framework with one disk. The call {@code APPLICATION PARTITION MAPS} asks for that partition of the application's first
 * maps. The application {@code deleted} has no files, and the others' belong to {@link #OWNER}.
 */
final class ToyCalls implements Adapter, Calls {
    static final int BLOCK_BYTES = 500;
    static final int PARTITIONS = 100;
    static final int OWNER = 1000;

    final List<String> accepted = new ArrayList<>();
    /** While it is set, lookups wait in {@link #lookups}. */
    boolean slow;

    final List<Runnable> lookups = new ArrayList<>();
    int looks;

    /** While it is set, lookups find nothing. */
    boolean timesOut;

    private final Observer observer;
    private final Map<String, MapOutput> outputs = new HashMap<>();

    ToyCalls(Observer observer) {
        this.observer = observer;
    }

    static byte[] call(String application, int partition, int maps) {
        return (application + " " + partition + " " + maps).getBytes(UTF_8);
    }

    MapOutput write(String application, int map) {
        return outputs.computeIfAbsent(application + "/" + map, name -> {
            MapOutput output = new ListedOutput(Shuffle.of(application, 0), map, 0, PARTITIONS, any -> BLOCK_BYTES);
            observer.outputWritten(output, 0);
            return output;
        });
    }

    void finishLookups() {
        List<Runnable> due = List.copyOf(lookups);
        lookups.clear();
        due.forEach(Runnable::run);
    }

    @Override
    public Optional<Calls> callsOf(String framework) {
        return Set.of("toy", SentLines.FRAMEWORK).contains(framework) ? Optional.of(this) : Optional.empty();
    }

    @Override
    public void accepted(byte[] call) {
        accepted.add(new String(call, UTF_8));
    }

    @Override
    public Optional<Opening> opening(byte[] call, OptionalInt owner) {
        String[] words = new String(call, UTF_8).split(" ", -1);
        if (words.length != 3) {
            return Optional.empty();
        }
        int partition = Integer.parseInt(words[1]);
        boolean found = !words[0].equals("deleted") && owner.orElse(OWNER) == OWNER;
        return Optional.of(new Opening() {
            @Override
            public Shuffle shuffle() {
                return Shuffle.of(words[0], 0);
            }

            @Override
            public String writer() {
                return "1";
            }

            @Override
            public int blocks() {
                return Integer.parseInt(words[2]);
            }

            @Override
            public void resolve(Consumer<List<Block>> then) {
                recall(then);
            }

            @Override
            public void recall(Consumer<List<Block>> then) {
                looks++;
                Runnable lookup = () -> then.accept(IntStream.range(0, found && !timesOut ? blocks() : 0)
                        .mapToObj(map -> new Block(write(words[0], map), partition, partition + 1))
                        .toList());
                if (slow) {
                    lookups.add(lookup);
                } else {
                    lookup.run();
                }
            }
        });
    }

    @Override
    public void watch() {}

    @Override
    public Path fileOf(MapOutput output) {
        return Path.of("map" + output.attempt());
    }

    @Override
    public Sight sight() {
        return new Sight(outputs.size(), 0, 0, List.of());
    }

    @Override
    public void close() {}
}
