package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Executors;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/** Every host's slots: for maps, for reducers, and for each application that has executors. */
final class ClusterSlots {
    private static final int MAPS = 0;
    private static final int REDUCERS = 1;
    private static final int FIRST_APPLICATION = 2;

    private final List<Executors> applications;
    private final List<List<SimulatedSlots>> byHost = new ArrayList<>();

    ClusterSlots(Scenario scenario) {
        Cluster cluster = scenario.cluster();
        applications = scenario.jobs().stream()
                .flatMap(job -> job.executors().stream())
                .distinct()
                .toList();
        Map<Executors, Queue<Reducer>> unplaced = new HashMap<>();
        for (int host = 0; host < cluster.hosts(); host++) {
            int number = host;
            byHost.add(Stream.concat(
                            Stream.of(
                                    new SimulatedSlots(number, cluster.mapSlots(), null),
                                    new SimulatedSlots(number, cluster.reduceSlots(), null)),
                            applications.stream()
                                    .map(executors -> new SimulatedSlots(
                                            number,
                                            executors.slots(),
                                            unplaced.computeIfAbsent(executors, key -> new ArrayDeque<>()))))
                    .toList());
        }
    }

    SimulatedSlots ofMap(Job job, int map) {
        return of(job, job.mapHost(map), MAPS);
    }

    /** Executors give the next partition to whichever host has a slot free, as Spark does. */
    void submit(Reducer reducer) {
        Job job = reducer.running.job;
        Queue<Reducer> unplaced = of(job, reducer.host, REDUCERS).unplaced;
        if (unplaced == null) {
            of(job, reducer.host, REDUCERS).submit(reducer);
            return;
        }
        int first = reducer.host;
        unplaced.add(reducer);
        for (int i = 0; i < byHost.size() && unplaced.size() == 1; i++) {
            of(job, (first + i) % byHost.size(), REDUCERS).fill();
        }
    }

    void release(Reducer reducer) {
        of(reducer.running.job, reducer.host, REDUCERS).release(reducer);
    }

    List<SimulatedSlots> on(int host) {
        return byHost.get(host);
    }

    Stream<SimulatedSlots> all() {
        return byHost.stream().flatMap(List::stream);
    }

    Stream<Task> running() {
        return all().flatMap(slots -> slots.running().stream());
    }

    private SimulatedSlots of(Job job, int host, int otherwise) {
        return on(host).get(job.spec()
                .executors()
                .map(own -> FIRST_APPLICATION + applications.indexOf(own))
                .orElse(otherwise));
    }
}
