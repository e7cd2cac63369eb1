package io.foreflow.lab.scenario;

import io.foreflow.common.settings.SettingsFile;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The checks on a scenario file that take more than one value to make. */
final class ScenarioCheck {
    private static final long JOBS_MAX = 1_000_000;
    private static final long TASKS_MAX = 50_000_000;
    private static final long WAITS_MAX = 10_000_000;
    private static final double BYTES_MAX = 1e18;
    private static final int CONTROLLERS_MAX = 5;
    /** Keeps sums of times, in nanoseconds, far inside a long. */
    private static final Duration TIME_MAX = Duration.ofDays(366);

    private static final Pattern NAME = Pattern.compile("[^\\p{Cntrl}]{1,200}");

    private final SettingsFile<Scenario> file;
    private final Cluster cluster;
    private final List<JobSpec> jobs;

    ScenarioCheck(SettingsFile<Scenario> file) {
        this.file = file;
        this.cluster = file.value().cluster();
        this.jobs = file.value().jobs();
    }

    void run() {
        checkTime(cluster.statsDelay(), "cluster", "stats_delay");
        checkTime(cluster.disk().seek(), "cluster", "disk", "seek");
        checkTime(file.value().framework().launchDelay(), "framework", "launch_delay");
        cluster.linux().ifPresent(linux -> checkTime(linux.revolution(), "cluster", "linux", "revolution"));
        checkTotals();
        Set<String> names = new HashSet<>();
        for (int position = 0; position < jobs.size(); position++) {
            checkJob(position, names);
        }
        checkOrder();
        for (int position = 0; position < file.value().events().size(); position++) {
            checkEvent(position);
        }
    }

    private void checkTotals() {
        long copies = 0;
        long tasks = 0;
        double bytes = 0;
        for (int position = 0; position < jobs.size(); position++) {
            JobSpec job = jobs.get(position);
            copies += job.count();
            tasks += (long) job.count() * (job.maps() + job.reducers());
            bytes += (double) job.count() * (double) job.shuffle().bytes();
            require(copies <= JOBS_MAX, "too large: more than " + JOBS_MAX + " jobs", "jobs", position);
            require(tasks <= TASKS_MAX, "too large: more than " + TASKS_MAX + " tasks", "jobs", position);
            require(bytes <= BYTES_MAX, "too large: more than 1000PB of shuffles", "jobs", position);
        }
    }

    private void checkJob(int position, Set<String> names) {
        JobSpec job = jobs.get(position);
        require(
                NAME.matcher(job.name()).matches(),
                "a name is one line of up to 200 characters",
                "jobs",
                position,
                "name");
        claim(job.name(), position, names);
        for (int copy = 0; job.count() > 1 && copy < job.count(); copy++) {
            claim(job.nameOfCopy(copy), position, names);
        }
        checkTime(job.submit(), "jobs", position, "submit");
        checkTime(job.every().multipliedBy(job.count() - 1), "jobs", position, "every");
        checkTime(job.driverTime(), "jobs", position, "driver_time");
        require(
                cluster.linux().isPresent() || !job.needsLinux(),
                "scan, spill, output, driver_time and executors need `linux` under `cluster`",
                "jobs",
                position);
        checkTime(job.mapTime(), "jobs", position, "map_time");
        checkTime(job.reduceTime(), "jobs", position, "reduce_time");
        job.mapRacks().forEach(rack -> exists("rack", rack, cluster.racks(), "jobs", position, "map_racks"));
        job.reduceRacks().forEach(rack -> exists("rack", rack, cluster.racks(), "jobs", position, "reduce_racks"));
        job.mapHosts().forEach(host -> exists("host", host, cluster.hosts(), "jobs", position, "map_hosts"));
        job.reduceHosts().forEach(host -> exists("host", host, cluster.hosts(), "jobs", position, "reduce_hosts"));
    }

    private void claim(String name, int position, Set<String> names) {
        require(names.add(name), "there is already a job named '" + name + "'", "jobs", position, "name");
    }

    private void checkOrder() {
        JobGraph graph = new JobGraph(jobs);
        long waits = 0;
        for (int position = 0; position < jobs.size(); position++) {
            for (String name : jobs.get(position).after()) {
                int named = graph.named(name).length;
                require(named > 0, "after: there is no job named '" + name + "'", "jobs", position, "after");
                waits += (long) named * jobs.get(position).count();
                require(waits <= WAITS_MAX, "too large: after links over " + WAITS_MAX + " pairs", "jobs", position);
            }
        }
        List<Integer> cycle = graph.cycle();
        if (!cycle.isEmpty()) {
            String chain = cycle.stream().limit(10).map(graph::nameOf).collect(Collectors.joining(" -> "));
            throw file.errorAt(
                    "a cycle in after: " + chain + (cycle.size() > 10 ? " -> ... -> " : " -> ")
                            + graph.nameOf(cycle.get(0)),
                    "jobs",
                    graph.specOf(cycle.get(0)),
                    "after");
        }
    }

    private void checkEvent(int position) {
        Event event = file.value().events().get(position);
        checkTime(event.until().orElse(event.at()), "events", position);
        Target target;
        try {
            target = event.effect().target();
        } catch (IllegalArgumentException e) {
            throw file.errorAt(String.valueOf(e.getMessage()), "events", position);
        }
        exists("rack", target.rack(), cluster.racks(), "events", position);
        exists("disk", target.disk(), cluster.disksPerHost(), "events", position);
        switch (target.kind()) {
            case CONTROLLER -> exists("controller", target.index(), CONTROLLERS_MAX, "events", position);
            case SPINE, LINK -> exists("spine", target.index(), cluster.spines(), "events", position);
            case MACHINE, AGENT, DISK -> exists("host", target.index(), cluster.hostsPerRack(), "events", position);
            case RELAY -> exists("relay", target.index(), cluster.hostsPerRack() < 2 ? 0 : 2, "events", position);
            case LEADER, FOLLOWER, CONTROLLERS, LEAF -> {}
        }
    }

    private void exists(String what, int number, int count, Object... path) {
        if (number < 0 || number >= count) {
            throw file.errorAt(what + " " + number + " does not exist; they are numbered 0 to " + (count - 1), path);
        }
    }

    private void checkTime(Duration time, Object... path) {
        require(time.compareTo(TIME_MAX) <= 0, "too large: a time may be a year at most", path);
    }

    private void require(boolean condition, String complaint, Object... path) {
        if (!condition) {
            throw file.errorAt(complaint, path);
        }
    }
}
