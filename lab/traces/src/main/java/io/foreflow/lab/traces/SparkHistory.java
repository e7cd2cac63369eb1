package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The applications in a history directory, each once and whole. One log that cannot be used does not refuse the others.
 *
 * @param warnings what was left out, and why
 */
record SparkHistory(List<SparkApplication> applications, List<String> warnings) {
    private static final String LEFT_OUT = ". It is left out.";

    static SparkHistory read(Path source) {
        List<String> refusals = Collections.synchronizedList(new ArrayList<>());
        List<SparkApplication> readable = LogFiles.at(source).parallelStream()
                .flatMap(files -> {
                    try {
                        return Stream.of(new SparkApplication(files));
                    } catch (BadInputException refusal) {
                        refusals.add(String.valueOf(refusal.getMessage()));
                        return Stream.empty();
                    }
                })
                .toList();
        Collections.sort(refusals);
        if (readable.isEmpty()) {
            throw new BadInputException(refusals.isEmpty() ? source + ": holds no file" : refusals.get(0));
        }
        List<String> warnings = new ArrayList<>();
        refusals.forEach(refusal -> warnings.add(refusal + LEFT_OUT));
        return new SparkHistory(finished(distinct(readable, warnings), warnings), warnings);
    }

    /** Of two copies, keeps the more complete. */
    private static Collection<SparkApplication> distinct(List<SparkApplication> all, List<String> warnings) {
        Comparator<SparkApplication> completeness = Comparator.comparingLong(SparkApplication::taskCount)
                .thenComparing(application -> application.unfinished().isEmpty());
        Map<String, SparkApplication> byId = new LinkedHashMap<>();
        for (SparkApplication application : all) {
            byId.merge(application.id(), application, (one, other) -> {
                warnings.add(one.file() + " and " + other.file() + " are logs of one application. It counts once.");
                return completeness.compare(other, one) > 0 ? other : one;
            });
        }
        return byId.values();
    }

    /** Part of an application is imported only when there is nothing else. */
    private static List<SparkApplication> finished(Collection<SparkApplication> all, List<String> warnings) {
        List<SparkApplication> finished = all.stream()
                .filter(application -> application.unfinished().isEmpty())
                .toList();
        for (SparkApplication application : all) {
            application
                    .unfinished()
                    .ifPresent(cause -> warnings.add(
                            cause + (finished.isEmpty() ? ". It is imported as far as it goes." : LEFT_OUT)));
        }
        return finished.isEmpty() ? List.copyOf(all) : finished;
    }
}
