package io.foreflow.lab.contract;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.JobSpec;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.util.List;
import java.util.stream.Stream;

/**
 * The jobs that a replay runs, with sizes divided by {@code scale}. The driver and every host work it out for
 * themselves. After the night's jobs comes a warm-up job, which runs before time 0: it loads and compiles every
 * process's classes and opens the connections. Its blocks are small, so it adds nothing to the figures of large ones.
 */
public record Script(Scenario scenario, List<Job> jobs) {
    private static final String WARM_UP = "(warm-up)";
    private static final int WARM_UP_MAPS_MIN = 48;
    private static final long WARM_UP_BLOCK_BYTES = 32_000;

    public static Script of(Scenario scenario) {
        int hosts = scenario.cluster().hosts();
        int maps = Math.max(WARM_UP_MAPS_MIN, 4 * hosts);
        JobSpec warmUp = SettingsFile.parse(
                "{name: %s, maps: %s, reducers: %s, shuffle: %sB, map_time: 100ms, reduce_time: 10ms}"
                        .formatted(WARM_UP, maps, 2 * hosts, WARM_UP_BLOCK_BYTES * maps * 2 * hosts),
                JobSpec.class);
        Scenario extended = new Scenario(
                scenario.name(),
                scenario.seed(),
                scenario.scale(),
                scenario.cluster(),
                scenario.framework(),
                Stream.concat(scenario.jobs().stream(), Stream.of(warmUp)).toList(),
                List.of(),
                scenario.observed());
        return new Script(scenario, Workload.scaled(extended).jobs());
    }

    /** Each job is an application of its own, with one shuffle. */
    public static String application(Job job) {
        if (job.name().equals(WARM_UP)) {
            // No job list names it, so its id is all that the live page can show.
            return "app-warm-up";
        }
        // Every fetch asks, and a formatter costs a sixth of a small one.
        String number = Integer.toString(job.index());
        return "app-replay-" + "0".repeat(Math.max(0, 4 - number.length())) + number;
    }

    public List<Job> night() {
        return jobs.subList(0, jobs.size() - 1);
    }

    public Job warmUp() {
        return jobs.get(jobs.size() - 1);
    }
}
