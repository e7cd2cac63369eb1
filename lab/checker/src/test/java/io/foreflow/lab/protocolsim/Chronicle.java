package io.foreflow.lab.protocolsim;

import io.foreflow.common.Json;
import io.foreflow.common.history.History;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The history that a real run would record, on the simulation's clock. */
final class Chronicle {
    /** {@code process} stands in for a process id. */
    record Event(long atMicros, String node, int process, String name, Object[] fields) {
        Object get(String field) {
            for (int i = 0; i < fields.length; i += 2) {
                if (fields[i].equals(field)) {
                    return fields[i + 1];
                }
            }
            throw new IllegalArgumentException(name + " has no " + field);
        }

        long number(String field) {
            return ((Number) get(field)).longValue();
        }

        String toJson() {
            Map<Object, Object> line = new LinkedHashMap<>();
            line.put("at_us", atMicros);
            line.put("node", node);
            line.put("event", name);
            for (int i = 0; i < fields.length; i += 2) {
                line.put(fields[i], fields[i + 1] instanceof Map<?, ?> map ? new TreeMap<>(map) : fields[i + 1]);
            }
            return Json.MAPPER.valueToTree(line).toString();
        }
    }

    private final Timeline time;
    private final Consumer<Event> reader;
    private final List<Event> events = new ArrayList<>();
    private int processes;

    Chronicle(Timeline time, Consumer<Event> reader) {
        this.time = time;
        this.reader = reader;
    }

    long nowMicros() {
        return time.now() / 1000;
    }

    History open(Object node) {
        String name = node.toString();
        int process = ++processes;
        return (event, fields) -> {
            Event recorded = new Event(nowMicros(), name, process, event, fields);
            events.add(recorded);
            reader.accept(recorded);
        };
    }

    List<String> lines() {
        return events.stream().map(Event::toJson).toList();
    }

    /** One file for each process, as {@code foreflow check} reads them. */
    void writeTo(Path directory) {
        Map<String, List<String>> files = new TreeMap<>();
        events.forEach(event -> files.computeIfAbsent(
                        event.node() + "." + event.process() + ".jsonl", name -> new ArrayList<>())
                .add(event.toJson()));
        try {
            for (Map.Entry<String, List<String>> file : files.entrySet()) {
                Files.write(Files.createDirectories(directory).resolve(file.getKey()), file.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
