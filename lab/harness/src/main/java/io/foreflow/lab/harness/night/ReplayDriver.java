package io.foreflow.lab.harness.night;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.contract.Message.FetchFailed;
import io.foreflow.lab.contract.Message.Output;
import io.foreflow.lab.contract.Message.Pulse;
import io.foreflow.lab.contract.Message.Reduced;
import io.foreflow.lab.contract.Message.WrongBytes;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.harness.night.JobRun.State;
import io.foreflow.lab.harness.night.Slots.Task;
import io.foreflow.lab.report.RunReport.Delivery;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides when each task of a replay runs, and answers failures as Spark's driver does. Pure and single-threaded: time
 * and messages come in, and messages go out.
 */
final class ReplayDriver {
    /** Spark's {@code spark.stage.maxConsecutiveAttempts}. */
    private static final int FETCH_FAILURES_MAX = 4;

    /** Spark's {@code spark.network.timeout}. Tasks are pinned, so the jobs that need a host this silent fail. */
    static final long HOST_SILENCE_MAX_NANOS = TimeUnit.SECONDS.toNanos(120);

    /** Delivers in order, or not at all to a host that has left. */
    @FunctionalInterface
    interface Outbox {
        void send(int host, Message message);
    }

    private static final class Host {
        final Slots maps;
        final Slots reducers;
        boolean up;
        long heardNanos;

        Host(Cluster cluster) {
            maps = new Slots(cluster.mapSlots());
            reducers = new Slots(cluster.reduceSlots());
        }
    }

    private final Script script;
    private final Outbox outbox;
    private final History history;
    private final List<Host> hosts;
    private final List<JobRun> runs;
    private final List<JobRun> waiting = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final Workload unscaled;
    private Pulse seen = Pulse.ZERO;
    private long zeroNanos;
    private long verifiedBytes;
    private int mapsRerun;
    private int tasksRestarted;

    ReplayDriver(Script script, Outbox outbox, History history) {
        this.script = script;
        this.outbox = outbox;
        this.history = history;
        this.unscaled = Workload.of(script.scenario());
        Cluster cluster = script.scenario().cluster();
        this.hosts =
                Stream.generate(() -> new Host(cluster)).limit(cluster.hosts()).toList();
        this.runs = script.jobs().stream().map(JobRun::new).toList();
    }

    /** The jobs' submit times count from now. */
    void submit(List<Job> jobs, long nowNanos) {
        zeroNanos = nowNanos;
        seen = Pulse.ZERO;
        jobs.forEach(job -> waiting.add(runs.get(job.index())));
        tick(nowNanos);
    }

    void tick(long nowNanos) {
        for (JobRun run : List.copyOf(waiting)) {
            List<JobRun> before = run.job.after().stream().map(runs::get).toList();
            if (nowNanos - zeroNanos >= run.job.submitNanos() && before.stream().allMatch(JobRun::hasEnded)) {
                waiting.remove(run);
                run.startNanos = nowNanos;
                if (before.stream().anyMatch(other -> other.state == State.FAILED)) {
                    end(run, State.FAILED, nowNanos);
                } else {
                    start(run);
                }
            }
        }
        for (int number = 0; number < hosts.size(); number++) {
            Host host = hosts.get(number);
            if (nowNanos - host.heardNanos > HOST_SILENCE_MAX_NANOS) {
                Stream.concat(host.maps.all().stream(), host.reducers.all().stream())
                        .map(task -> runs.get(task.job()))
                        .distinct()
                        .forEach(run -> end(run, State.FAILED, nowNanos));
            }
            if (host.up) {
                dispatch(number);
            }
        }
    }

    /** A host has started or restarted, and knows nothing but its files. */
    void joined(int host, long nowNanos) {
        left(host);
        hosts.get(host).up = true;
        hosts.get(host).heardNanos = nowNanos;
        for (JobRun run : runs) {
            if (run.hosts.get(host) && run.hasEnded()) {
                outbox.send(host, new Message.Close(run.job.index()));
            } else if (run.hosts.get(host) && run.state == State.RUNNING) {
                outbox.send(host, new Message.Open(run.job.index()));
                IntStream.range(0, run.job.maps())
                        .filter(run::hasOutput)
                        .forEach(map -> outbox.send(host, run.output(map)));
            }
        }
        dispatch(host);
    }

    void left(int number) {
        Host host = hosts.get(number);
        host.up = false;
        tasksRestarted += host.maps.interrupt() + host.reducers.interrupt();
    }

    void received(int number, Message message, long nowNanos) {
        Host host = hosts.get(number);
        host.heardNanos = nowNanos;
        if (message instanceof Pulse pulse) {
            seen = seen.plus(pulse);
        } else if (message instanceof Output output && host.maps.finish(new Task(output.job(), output.map()))) {
            setOutput(runs.get(output.job()), output.map(), output.taskId());
        } else if (message instanceof Reduced reduced
                && host.reducers.finish(new Task(reduced.job(), reduced.partition()))) {
            reduced(runs.get(reduced.job()), reduced, nowNanos);
        } else if (message instanceof FetchFailed failed
                && host.reducers.finish(new Task(failed.job(), failed.partition()))) {
            fetchFailed(runs.get(failed.job()), failed, nowNanos);
        } else if (message instanceof WrongBytes wrong) {
            wrong(runs.get(wrong.job()), wrong.partition(), "wrong bytes from map " + wrong.map(), nowNanos);
        }
        dispatch(number);
    }

    boolean isUp(int host) {
        return hosts.get(host).up;
    }

    State stateOf(Job job) {
        return runs.get(job.index()).state;
    }

    NightOutcome outcome() {
        List<JobSpan> ended = script.night().stream()
                .map(job -> runs.get(job.index()))
                .filter(JobRun::hasEnded)
                .map(run -> new JobSpan(
                        run.job.name(),
                        seconds(run.startNanos - zeroNanos),
                        seconds(run.endNanos - zeroNanos),
                        run.state == State.FAILED))
                .toList();
        double scaledBytes = (double) unscaled.bytes() / script.scenario().scale();
        return new NightOutcome(
                ended,
                script.night().stream()
                        .map(job -> runs.get(job.index()))
                        .filter(run -> run.state == State.RUNNING)
                        .map(run -> new JobSpan(
                                run.job.name(), seconds(run.startNanos - zeroNanos), Double.POSITIVE_INFINITY, false))
                        .toList(),
                script.night().size() - ended.size(),
                Math.min(1, (double) seen.fetchedBytes() / Math.max(1, scaledBytes)),
                new Delivery(unscaled.bytes(), verifiedBytes, mapsRerun, seconds(seen.waitMaxNanos())),
                List.copyOf(violations),
                new TreeMap<>(Map.of(
                        "fetch_max_s", seconds(seen.fetchMaxNanos()),
                        "fetch_retries", seen.retries(),
                        "map_late_max_s", seconds(seen.mapLateMaxNanos()),
                        "tasks_restarted", tasksRestarted)));
    }

    private void start(JobRun run) {
        run.state = State.RUNNING;
        record("job_started", run);
        run.hosts.stream().forEach(host -> outbox.send(host, new Message.Open(run.job.index())));
        IntStream.range(0, run.job.maps()).forEach(map -> queueMap(run, map));
        launchReducersIfDue(run);
    }

    private void setOutput(JobRun run, int map, long taskId) {
        run.outputTaskIds[map] = taskId;
        run.outputs += taskId == Output.NONE ? -1 : 1;
        run.reducerHosts.stream().forEach(host -> outbox.send(host, run.output(map)));
        launchReducersIfDue(run);
    }

    private void launchReducersIfDue(JobRun run) {
        if (!run.reducersLaunched
                && run.outputs >= script.scenario().framework().mapsBeforeReducers(run.job.maps())) {
            run.reducersLaunched = true;
            IntStream.range(0, run.job.reducers()).forEach(partition -> queueReducer(run, partition));
        }
    }

    private void reduced(JobRun run, Reduced reduced, long nowNanos) {
        int partition = reduced.partition();
        long dueBytes = JobRun.partitionBytes(run.job, partition);
        if (reduced.verifiedBytes() != dueBytes) {
            wrong(run, partition, reduced.verifiedBytes() + " bytes in place of " + dueBytes, nowNanos);
            return;
        }
        if (run.job.index() < unscaled.jobs().size()) {
            verifiedBytes += JobRun.partitionBytes(unscaled.jobs().get(run.job.index()), partition);
        }
        run.reduced.set(partition);
        if (run.reduced.cardinality() == run.job.reducers()) {
            end(run, State.DONE, nowNanos);
        }
    }

    /** Like Spark, gives up on all the job's outputs on the host that could not be reached. */
    private void fetchFailed(JobRun run, FetchFailed failed, long nowNanos) {
        if (++run.reducerFetchFailures[failed.partition()] >= FETCH_FAILURES_MAX) {
            end(run, State.FAILED, nowNanos);
            return;
        }
        if (run.outputTaskIds[failed.map()] == failed.taskId()) {
            for (int map = 0; map < run.job.maps(); map++) {
                if (run.job.mapHost(map) == run.job.mapHost(failed.map()) && run.hasOutput(map)) {
                    mapsRerun++;
                    setOutput(run, map, Output.NONE);
                    queueMap(run, map);
                }
            }
        }
        queueReducer(run, failed.partition());
    }

    private void wrong(JobRun run, int partition, String what, long nowNanos) {
        violations.add("reducer " + partition + " of " + run.job.name() + " got " + what);
        if (!run.hasEnded()) {
            end(run, State.FAILED, nowNanos);
        }
    }

    private void end(JobRun run, State state, long nowNanos) {
        run.state = state;
        run.endNanos = nowNanos;
        record(state == State.DONE ? "job_finished" : "job_failed", run);
        run.hosts.stream().forEach(host -> {
            hosts.get(host).maps.drop(run.job.index());
            hosts.get(host).reducers.drop(run.job.index());
            outbox.send(host, new Message.Close(run.job.index()));
        });
    }

    private void queueMap(JobRun run, int map) {
        hosts.get(run.job.mapHost(map)).maps.add(new Task(run.job.index(), map));
    }

    private void queueReducer(JobRun run, int partition) {
        hosts.get(run.job.reducerHost(partition)).reducers.add(new Task(run.job.index(), partition));
    }

    private void dispatch(int host) {
        hosts.get(host).maps.fill(task -> {
            JobRun run = runs.get(task.job());
            outbox.send(
                    host, new Message.RunMap(task.job(), task.index(), run.mapAttempts[task.index()]++, run.serials++));
        });
        hosts.get(host).reducers.fill(task -> {
            JobRun run = runs.get(task.job());
            outbox.send(
                    host,
                    new Message.RunReducer(
                            task.job(), task.index(), run.reducerAttempts[task.index()]++, run.serials++));
        });
    }

    private void record(String event, JobRun run) {
        Shuffle shuffle = Shuffle.of(Script.application(run.job), 0);
        history.record(
                event,
                "job",
                run.job.name(),
                "shuffle",
                shuffle.key(),
                "maps",
                run.job.maps(),
                "reducers",
                run.job.reducers());
    }

    private static double seconds(long nanos) {
        return (double) nanos / 1e9;
    }
}
