package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.FetchPattern;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Workload;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.fetch.Output;
import io.foreflow.lab.simulator.fetch.Server;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** Plays the job framework: starts each job when it may, and runs its tasks in their hosts' slots. The hub owns it. */
public final class JobRunner {
    final Clock clock;
    final FetchPattern framework;
    final FlowNetwork network;
    final ClusterSlots slots;

    private final List<Job> jobs;
    private final List<Server> servers;

    private final List<List<Job>> successors;
    private final Set<RunningJob> running = new LinkedHashSet<>();
    /** For each job, its unfinished predecessors, and one more until its submit time. */
    private final int[] obstacles;

    private final double[] startSeconds;
    private final double[] endSeconds;
    private final BitSet failed = new BitSet();
    private int unsubmitted;
    private int unfinished;
    private long deliveredBytes;
    private long retries;
    private int mapsRerun;

    public JobRunner(Clock clock, Workload workload, List<Server> servers, FlowNetwork network) {
        this.clock = clock;
        this.framework = workload.scenario().framework();
        this.network = network;

        this.jobs = workload.jobs();
        this.servers = servers;
        slots = new ClusterSlots(workload.scenario());
        successors = jobs.stream().<List<Job>>map(job -> new ArrayList<>()).toList();
        obstacles = jobs.stream().mapToInt(job -> job.after().size() + 1).toArray();
        startSeconds = new double[jobs.size()];
        Arrays.fill(startSeconds, Double.POSITIVE_INFINITY);
        endSeconds = startSeconds.clone();
        unsubmitted = jobs.size();
        unfinished = jobs.size();
    }

    public void begin() {
        for (Job job : jobs) {
            job.after().forEach(predecessor -> successors.get(predecessor).add(job));
            clock.after(job.submitNanos(), () -> {
                unsubmitted--;
                clearObstacle(job);
            });
        }
    }

    public boolean isOver() {
        return unfinished == 0;
    }

    /** Whether anything but a transfer is under way: a task's compute, or the wait for a submit time. */
    public boolean isWorking() {
        return unsubmitted > 0
                || running.stream().anyMatch(job -> job.isPlanning)
                || slots.running().anyMatch(Task::isComputing);
    }

    /** Each block counts once, however often it was fetched. */
    public long deliveredBytes() {
        return deliveredBytes;
    }

    /** Attempts after a request's first. */
    public long retries() {
        return retries;
    }

    public int mapsRerun() {
        return mapsRerun;
    }

    /** What a resource manager shows: each application, from its first job's start. One that is running has an infinite end. */
    public List<JobSpan> started() {
        Map<String, JobSpan> applications = new LinkedHashMap<>();
        for (Job job : jobs) {
            String name = RunningJob.applicationOf(job);
            applications.merge(
                    name,
                    new JobSpan(name, startSeconds[job.index()], endSeconds[job.index()], failed.get(job.index())),
                    (one, other) -> new JobSpan(
                            name,
                            Math.min(one.startS(), other.startS()),
                            Math.max(one.endS(), other.endS()),
                            one.failed() || other.failed()));
        }
        return applications.values().stream()
                .filter(span -> Double.isFinite(span.startS()))
                .toList();
    }

    /** Gives up every open fetch, and says how each job went. One that has not ended has failed. */
    public List<JobSpan> close() {
        reducers().forEach(Reducer::abortRequests);
        return jobs.stream()
                .map(job -> new JobSpan(
                        job.name(),
                        Math.min(startSeconds[job.index()], clock.nowSeconds()),
                        Math.min(endSeconds[job.index()], clock.nowSeconds()),
                        failed.get(job.index()) || Double.isInfinite(endSeconds[job.index()])))
                .toList();
    }

    /** Stops or resumes the compute of a machine's tasks. */
    public void setFrozen(int host, boolean frozen) {
        slots.on(host).forEach(some -> some.setFrozen(frozen));
        if (isLinux()) {
            network.cores(host).setCapacityShare(frozen ? 0 : 1);
        }
    }

    /** Every connection to or from a host is reset, and its requests are retried as the framework would. */
    public void resetConnections(int host) {
        requestsThrough(host).forEach(BlockRequest::retryLater);
    }

    public void killAgent(int host) {
        server(host).killAgent();
    }

    public void restartAgent(int host) {
        server(host).restartAgent(outputsOn(host));
    }

    /** A machine starts afresh, and takes up the requests that have waited for it. Its tasks start over. */
    public void restartMachine(int host, Runnable startAgent) {
        List<BlockRequest> waiting = new ArrayList<>(requestsThrough(host));
        waiting.removeIf(request -> !request.disconnect());
        server(host).restart(outputsOn(host));
        startAgent.run();
        waiting.forEach(BlockRequest::send);
        slots.on(host).forEach(some -> some.running().forEach(Task::begin));
    }

    private List<Output> outputsOn(int host) {
        return running.stream().flatMap(job -> job.outputsOn(host).stream()).toList();
    }

    int hosts() {
        return servers.size();
    }

    Server server(int host) {
        return servers.get(host);
    }

    boolean isLinux() {
        return network.cluster().linux().isPresent();
    }

    void countDelivered(long bytes) {
        deliveredBytes += bytes;
    }

    void countRetry() {
        retries++;
    }

    void countMapRerun() {
        mapsRerun++;
    }

    void jobFailed(RunningJob given) {
        running.remove(given);
        failWithSuccessors(given.job);
    }

    void jobFinished(RunningJob finished) {
        running.remove(finished);
        endSeconds[finished.job.index()] = clock.nowSeconds();
        unfinished--;
        successors.get(finished.job.index()).forEach(this::clearObstacle);
    }

    private void failWithSuccessors(Job first) {
        for (Queue<Job> doomed = new ArrayDeque<>(List.of(first)); !doomed.isEmpty(); ) {
            int job = doomed.remove().index();
            if (!failed.get(job)) {
                failed.set(job);
                endSeconds[job] = clock.nowSeconds();
                startSeconds[job] = Math.min(startSeconds[job], clock.nowSeconds());
                unfinished--;
                doomed.addAll(successors.get(job));
            }
        }
    }

    private List<BlockRequest> requestsThrough(int host) {
        return reducers()
                .flatMap(reducer -> reducer.requestsThrough(host).stream())
                .toList();
    }

    private Stream<Reducer> reducers() {
        return slots.running().filter(Reducer.class::isInstance).map(Reducer.class::cast);
    }

    private void clearObstacle(Job job) {
        if (--obstacles[job.index()] == 0) {
            startSeconds[job.index()] = clock.nowSeconds();
            RunningJob started = new RunningJob(this, job);
            running.add(started);
            started.start();
        }
    }
}
