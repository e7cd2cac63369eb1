package io.foreflow.lab.scenario;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;

/** Numbers the copies of a scenario's jobs in file order, and resolves {@code after} among them. */
final class JobGraph {
    private final List<String> names = new ArrayList<>();
    private final List<Integer> specOfJob = new ArrayList<>();
    private final Map<String, int[]> jobsByName = new HashMap<>();
    private final List<JobSpec> specs;

    /** The names must be unique. */
    JobGraph(List<JobSpec> specs) {
        this.specs = specs;
        for (int position = 0; position < specs.size(); position++) {
            JobSpec spec = specs.get(position);
            int first = names.size();
            for (int copy = 0; copy < spec.count(); copy++) {
                jobsByName.put(spec.nameOfCopy(copy), new int[] {names.size()});
                names.add(spec.nameOfCopy(copy));
                specOfJob.add(position);
            }
            jobsByName.put(spec.name(), IntStream.range(first, names.size()).toArray());
        }
    }

    /** The jobs that a name in {@code after} stands for: none if it is unknown. */
    int[] named(String name) {
        return jobsByName.getOrDefault(name, new int[0]);
    }

    int[] predecessors(JobSpec spec) {
        return spec.after().stream()
                .flatMapToInt(name -> Arrays.stream(named(name)))
                .distinct()
                .toArray();
    }

    int specOf(int job) {
        return specOfJob.get(job);
    }

    String nameOf(int job) {
        return names.get(job);
    }

    /** Every job after those that it waits for. Jobs on a cycle or behind one are left out. */
    int[] order() {
        int[] waiting = new int[names.size()];
        List<List<Integer>> successors = new ArrayList<>();
        names.forEach(name -> successors.add(new ArrayList<>()));
        Queue<Integer> free = new ArrayDeque<>();
        for (int job = 0; job < waiting.length; job++) {
            for (int predecessor : predecessors(specs.get(specOf(job)))) {
                successors.get(predecessor).add(job);
                waiting[job]++;
            }
            if (waiting[job] == 0) {
                free.add(job);
            }
        }
        IntStream.Builder order = IntStream.builder();
        for (Integer job = free.poll(); job != null; job = free.poll()) {
            order.add(job);
            for (int successor : successors.get(job)) {
                if (--waiting[successor] == 0) {
                    free.add(successor);
                }
            }
        }
        return order.build().toArray();
    }

    /** Jobs of which each waits for the next, and the last for the first; empty if there are none. */
    List<Integer> cycle() {
        boolean[] ordered = new boolean[names.size()];
        Arrays.stream(order()).forEach(job -> ordered[job] = true);
        int job = IntStream.range(0, ordered.length)
                .filter(candidate -> !ordered[candidate])
                .findFirst()
                .orElse(-1);
        if (job < 0) {
            return List.of();
        }
        Set<Integer> walked = new LinkedHashSet<>();
        while (walked.add(job)) {
            job = Arrays.stream(predecessors(specs.get(specOf(job))))
                    .filter(predecessor -> !ordered[predecessor])
                    .findFirst()
                    .orElseThrow();
        }
        List<Integer> path = List.copyOf(walked);
        return path.subList(path.indexOf(job), path.size());
    }
}
