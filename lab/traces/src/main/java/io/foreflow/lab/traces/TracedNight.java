package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Names;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.lab.scenario.Observed;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.traces.ShuffleAccount.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A trace, on its way to becoming a scenario file.
 *
 * @param assumptions what the trace does not say, for the comment at the top of the file
 * @param warnings what is left out or misrepresented
 * @param hardware the scenario's {@code cluster} and {@code framework} sections, as YAML
 * @param account the bytes that are left out
 */
record TracedNight(
        List<String> assumptions,
        List<String> warnings,
        String hardware,
        Optional<Observed> observed,
        List<TracedJob> jobs,
        ShuffleAccount account) {
    /** With every byte of its trace. */
    TracedNight(
            List<String> assumptions,
            List<String> warnings,
            String hardware,
            Optional<Observed> observed,
            List<TracedJob> jobs) {
        this(assumptions, warnings, hardware, observed, jobs, new ShuffleAccount());
    }

    /** A job that waited for one that is left out waits for that one's predecessors, and its submit time, instead. */
    TracedNight largest(int count) {
        Set<String> kept = jobs.stream()
                .sorted(Comparator.comparingLong(TracedJob::shuffleBytes).reversed())
                .limit(count)
                .map(TracedJob::name)
                .collect(Collectors.toSet());
        Map<String, TracedJob> leftOut = new HashMap<>();
        List<TracedJob> remaining = new ArrayList<>();
        for (TracedJob job : jobs) {
            List<String> after = job.after().stream()
                    .flatMap(name ->
                            Optional.ofNullable(leftOut.get(name)).map(TracedJob::after).orElse(List.of(name)).stream())
                    .distinct()
                    .toList();
            Duration submit = job.after().stream()
                    .flatMap(name -> Stream.ofNullable(leftOut.get(name)))
                    .map(TracedJob::submit)
                    .reduce(job.submit(), BinaryOperator.maxBy(Comparator.naturalOrder()));
            if (kept.contains(job.name())) {
                remaining.add(job.startingAfter(after, submit));
            } else {
                leftOut.put(job.name(), job.startingAfter(after, submit));
            }
        }
        List<String> notes = new ArrayList<>(assumptions);
        if (!leftOut.isEmpty()) {
            notes.add("--largest has left out " + leftOut.size() + " shuffle(s)"
                    + (observed.isPresent() ? ". `observed` is of the whole night." : "."));
        }
        account.leaveOut(Reason.NOT_LARGEST, bytesOf(leftOut.values()));
        return new TracedNight(notes, warnings, hardware, observed, remaining, account);
    }

    /** Where the trace's bytes went. */
    String summary() {
        return account.summary(bytesOf(jobs));
    }

    private static long bytesOf(Collection<TracedJob> some) {
        return some.stream().mapToLong(TracedJob::shuffleBytes).sum();
    }

    /** Never gives a scenario that the simulator would refuse. */
    String toYaml(Path source) {
        if (jobs.isEmpty()) {
            throw new BadInputException(source
                    + (warnings.isEmpty() && account.leftOutBytes() == 0
                            ? ": no job in it shuffles any bytes"
                            : ": it has no shuffle that can be imported. " + summary()));
        }
        Map<String, Object> rest = new LinkedHashMap<>();
        rest.put("name", String.valueOf(source.toAbsolutePath().normalize().getFileName()));
        rest.put("observed", observed);
        rest.put("jobs", jobs.stream().map(TracedJob::entry).toList());
        String yaml = Stream.of(
                                assumptions.stream(),
                                Stream.of(summary()),
                                warnings.stream().map(warning -> "Warning: " + warning))
                        .flatMap(lines -> lines)
                        .map(line -> "# " + Names.masked(line, ' ') + "\n")
                        .collect(Collectors.joining())
                + hardware
                + SettingsWriter.toYaml(rest);
        try {
            Path name = Path.of("scenario");
            Scenario.read(name, yaml).requireSimulable(name);
        } catch (BadInputException refusal) {
            throw new BadInputException(
                    source + ": its " + jobs.size() + " shuffles make a scenario that cannot be simulated ("
                            + refusal.getMessage()
                            + "); keep fewer with --largest N, or for Spark's logs with --from and --until",
                    refusal);
        }
        return yaml;
    }
}
