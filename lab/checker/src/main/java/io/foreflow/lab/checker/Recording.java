package io.foreflow.lab.checker;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Every process's history of one run, in order of time. */
final class Recording {
    private final Path directory;
    private final Map<String, List<HistoryEvent>> byName;
    private final Map<String, Map<String, List<HistoryEvent>>> byNodeAndName;

    private Recording(Path directory, List<HistoryEvent> events) {
        this.directory = directory;
        byName = events.stream().collect(Collectors.groupingBy(HistoryEvent::name));
        byNodeAndName = events.stream()
                .collect(Collectors.groupingBy(HistoryEvent::node, Collectors.groupingBy(HistoryEvent::name)));
    }

    static boolean isHistory(Path file) {
        return file.toString().endsWith(".jsonl");
    }

    static Recording read(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            return new Recording(
                    directory,
                    MarkedPackets.blameAgents(files.filter(Recording::isHistory).sorted().toList().parallelStream()
                            .flatMap(file -> eventsOf(file).stream())
                            .sorted(Comparator.comparingLong(HistoryEvent::atUs))
                            .toList()));
        } catch (IOException e) {
            throw BadInputException.ofFile(directory + ": cannot be read", e);
        }
    }

    /** Whether it has this file, with that many bytes at least. The zeros that a power loss can leave do not count. */
    boolean hasFile(String name, long bytes) {
        Path file = directory.resolve(name);
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try {
            byte[] content = Files.readAllBytes(file);
            return content.length >= bytes && IntStream.range(0, (int) bytes).allMatch(at -> content[at] != 0);
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be read", e);
        }
    }

    boolean isEmpty() {
        return byName.isEmpty();
    }

    List<HistoryEvent> all(String name) {
        return byName.getOrDefault(name, List.of());
    }

    /** Across the node's restarts. */
    List<HistoryEvent> of(String node, String name) {
        return byNodeAndName.getOrDefault(node, Map.of()).getOrDefault(name, List.of());
    }

    /** The nodes that wrote such an event. */
    List<String> nodesWith(String name) {
        return all(name).stream().map(HistoryEvent::node).distinct().toList();
    }

    /** A node's events after {@code fromUs}, up to and including {@code toUs}. */
    List<HistoryEvent> between(String node, String name, long fromUs, long toUs) {
        List<HistoryEvent> events = of(node, name);
        int first = countUpTo(events, fromUs);
        return events.subList(first, Math.max(first, countUpTo(events, toUs)));
    }

    private static int countUpTo(List<HistoryEvent> events, long atUs) {
        int low = 0;
        for (int high = events.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (events.get(middle).atUs() <= atUs) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static List<HistoryEvent> eventsOf(Path file) {
        List<HistoryEvent> events = new ArrayList<>();
        try {
            String[] lines = Files.readString(file).split("\n", -1);
            // What follows the last newline is empty, or was being written when the process died.
            for (int line = 1; line < lines.length; line++) {
                events.add(new HistoryEvent(file, line, Json.MAPPER.readTree(lines[line - 1])));
            }
            return events;
        } catch (JsonProcessingException e) {
            throw new BadInputException(file + ":" + (events.size() + 1) + ": not a line of JSON", e);
        } catch (IOException e) {
            throw BadInputException.ofFile(file + ": cannot be read", e);
        }
    }
}
