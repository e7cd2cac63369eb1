package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.SettingsWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A trace, on its way to becoming a scenario file.
 *
 * @param assumptions what the trace does not say, for the comment at the top of the file
 * @param hardware the scenario's {@code cluster} and {@code framework} sections, as YAML
 */
record TracedNight(List<String> assumptions, String hardware, List<TracedJob> jobs) {
    /** A job that waited for one that is left out waits for that one's predecessors instead. */
    TracedNight largest(int count) {
        Set<String> kept = jobs.stream()
                .sorted(Comparator.comparingLong(TracedJob::shuffleBytes).reversed())
                .limit(count)
                .map(TracedJob::name)
                .collect(Collectors.toSet());
        Map<String, List<String>> standIns = new HashMap<>();
        List<TracedJob> remaining = new ArrayList<>();
        for (TracedJob job : jobs) {
            List<String> after = job.after().stream()
                    .flatMap(name -> standIns.getOrDefault(name, List.of(name)).stream())
                    .distinct()
                    .toList();
            if (kept.contains(job.name())) {
                remaining.add(job.withAfter(after));
            } else {
                standIns.put(job.name(), after);
            }
        }
        return new TracedNight(assumptions, hardware, remaining);
    }

    String toYaml(Path source) {
        if (jobs.isEmpty()) {
            throw new BadInputException(source + ": no job in it shuffles any bytes");
        }
        Map<String, Object> rest = new LinkedHashMap<>();
        rest.put("name", String.valueOf(source.toAbsolutePath().normalize().getFileName()));
        rest.put("jobs", jobs.stream().map(TracedJob::entry).toList());
        return assumptions.stream().map(line -> "# " + line + "\n").collect(Collectors.joining())
                + hardware
                + SettingsWriter.toYaml(rest);
    }
}
