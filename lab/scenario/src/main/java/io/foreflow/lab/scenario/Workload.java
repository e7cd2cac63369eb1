package io.foreflow.lab.scenario;

import io.foreflow.common.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A scenario's jobs with every copy spelled out. Every policy, simulated or real, moves exactly these bytes. */
public record Workload(Scenario scenario, List<Job> jobs) {
    /** Sizes as the scenario states them. */
    public static Workload of(Scenario scenario) {
        return expand(scenario, 1);
    }

    /** The same tasks in the same places, with sizes divided by the scenario's {@code scale}. */
    public static Workload scaled(Scenario scenario) {
        if (scenario.cluster().linux().isPresent()) {
            throw new BadInputException("only `foreflow simulate` can play a scenario with `linux` under `cluster`");
        }
        return expand(scenario, scenario.scale());
    }

    private static Workload expand(Scenario scenario, int scale) {
        JobGraph graph = new JobGraph(scenario.jobs());
        List<Job> jobs = new ArrayList<>();
        for (JobSpec spec : scenario.jobs()) {
            List<Integer> after = IntStream.of(graph.predecessors(spec)).boxed().toList();
            for (int copy = 0; copy < spec.count(); copy++) {
                jobs.add(new Job(jobs.size(), spec, copy, after, scenario, scale));
            }
        }
        return new Workload(scenario, List.copyOf(jobs));
    }

    public long bytes() {
        return jobs.stream().mapToLong(Job::shuffleBytes).sum();
    }

    /** Counts empty blocks too. */
    public long blocks() {
        return jobs.stream()
                .mapToLong(job -> (long) job.maps() * job.reducers())
                .sum();
    }
}
