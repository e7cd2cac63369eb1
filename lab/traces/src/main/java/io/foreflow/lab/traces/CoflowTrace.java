package io.foreflow.lab.traces;

import io.foreflow.eventlogs.Lines;
import io.foreflow.lab.traces.TracedJob.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The coflow-benchmark format. The first line counts ports and shuffles. Each other line has an id, an arrival in
 * milliseconds, a counted list of the mappers' ports, and a counted list of {@code port:megabytes} for the reducers.
 */
final class CoflowTrace {
    static final int HEADER_FIELDS = 2;

    private static final int PORTS_MAX = 4096;
    private static final long MEGABYTE = 1 << 20;
    private static final String SETTINGS = """
            cluster:
              racks: 1
              hosts_per_rack: %d
              nic: 125MiB/s
              disks_per_host: 1
              disk: {rate: 1TB/s, collapsed: 1TB/s, knee: 1000000, seek: 0ms}
              map_slots: 1000000
              reduce_slots: 1000000
            framework: {parallel_fetches: 10000, launch_delay: 0ms}
            """;

    private final Lines lines;
    private final int ports;

    private CoflowTrace(Lines lines, int ports) {
        this.lines = lines;
        this.ports = ports;
    }

    static TracedNight read(Lines lines) {
        int ports = (int) lines.whole(lines.fields()[0], "the number of ports", PORTS_MAX);
        long promised = lines.whole(lines.fields()[1], "the number of shuffles", Integer.MAX_VALUE);
        CoflowTrace trace = new CoflowTrace(lines, ports);
        List<TracedJob> jobs = new ArrayList<>();
        Set<String> names = new HashSet<>();
        while (lines.advance()) {
            TracedJob job = trace.job(List.of(lines.fields()).iterator());
            if (!names.add(job.name())) {
                throw lines.error("this id has been used before");
            }
            jobs.add(job);
        }
        if (jobs.size() != promised) {
            throw lines.error("the first line promises " + promised + " shuffles, and there are " + jobs.size());
        }
        jobs.removeIf(job -> job.shuffleBytes() == 0);
        return new TracedNight(
                List.of(
                        "As in CoflowSim: each port is a host on one non-blocking switch, with no limit from disks or slots."),
                List.of(),
                SETTINGS.formatted(ports),
                Optional.empty(),
                jobs);
    }

    private TracedJob job(Iterator<String> fields) {
        String name = "coflow" + next(fields);
        Duration arrival = Duration.ofMillis(lines.whole(next(fields), "the arrival", Integer.MAX_VALUE));
        List<Integer> mapHosts = new ArrayList<>();
        for (long left = lines.whole(next(fields), "the number of mappers", Integer.MAX_VALUE); left > 0; left--) {
            mapHosts.add(port(next(fields)));
        }
        List<Integer> reduceHosts = new ArrayList<>();
        List<Double> megabytes = new ArrayList<>();
        for (long left = lines.whole(next(fields), "the number of reducers", Integer.MAX_VALUE); left > 0; left--) {
            String reducer = next(fields);
            if (!reducer.matches("\\d+:\\d{1,9}(\\.\\d+)?")) {
                throw lines.error("a reducer is '" + reducer + "', not PORT:MEGABYTES such as 65:1.5");
            }
            reduceHosts.add(port(reducer.substring(0, reducer.indexOf(':'))));
            megabytes.add(Double.valueOf(reducer.substring(reducer.indexOf(':') + 1)));
        }
        if (fields.hasNext() || mapHosts.isEmpty()) {
            throw lines.error(
                    mapHosts.isEmpty() ? "a shuffle needs a mapper" : "the line goes on after its last reducer");
        }
        return new TracedJob(
                name,
                Math.round(
                        MEGABYTE * megabytes.stream().mapToDouble(size -> size).sum()),
                arrival,
                List.of(),
                new Phase(mapHosts.size(), Duration.ZERO, mapHosts, List.of()),
                new Phase(reduceHosts.size(), Duration.ZERO, reduceHosts, megabytes));
    }

    private int port(String field) {
        return (int) lines.whole(field, "a port", ports - 1);
    }

    private String next(Iterator<String> fields) {
        if (!fields.hasNext()) {
            throw lines.error("the line ends before all its mappers and reducers");
        }
        return fields.next();
    }
}
