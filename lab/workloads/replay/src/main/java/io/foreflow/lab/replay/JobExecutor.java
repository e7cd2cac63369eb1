package io.foreflow.lab.replay;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.contract.Message.Output;
import io.foreflow.lab.replay.ExecutorLogWriter.Task;
import io.foreflow.lab.scenario.FetchPattern;
import io.foreflow.lab.scenario.Job;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One job's tasks on one host, as a Spark executor would run them. Owned by the host's main thread. */
final class JobExecutor {
    /** What the executors of one host share. */
    record Services(
            FetchPattern framework,
            Threads threads,
            BlockSource blocks,
            FetchMeter meter,
            History history,
            Consumer<Message> driver) {}

    private final Job job;
    private final ExecutorFiles files;
    private final ExecutorLogWriter log;
    private final Services host;
    private final long shuffleKey;
    private final AtomicLongArray outputTaskIds;
    private final Set<ReplayReducer> fetching = new HashSet<>();
    private volatile boolean closed;

    JobExecutor(Job job, ExecutorFiles files, ExecutorLogWriter log, Services host) {
        this.job = job;
        this.files = files;
        this.log = log;
        this.host = host;
        this.shuffleKey =
                Shuffle.of(files.application(), ExecutorFiles.SHUFFLE_ID).key();
        this.outputTaskIds = new AtomicLongArray(job.maps());
        IntStream.range(0, job.maps()).forEach(map -> outputTaskIds.set(map, Output.NONE));
    }

    /** The data is written during the task's compute time, so that writing adds nothing to it. */
    void run(Message.RunMap order) {
        int map = order.map();
        long dueNanos = System.nanoTime() + job.mapNanos(map);
        Task task =
                new Task(Task.MAP_STAGE, map, order.attempt(), files.taskIdOnDisk(order.serial(), job.mapDisk(map)));
        log.running(task);
        long[] sizesBytes = IntStream.range(0, job.reducers())
                .mapToLong(partition -> job.blockBytes(map, partition))
                .toArray();
        MapOutputFiles output = new MapOutputFiles(files, task.id(), sizesBytes);
        host.threads().onFiles(whileOpen(() -> {
            long[] checksums = output.writeData(partition -> BlockContents.of(job.index(), map, partition));
            host.history()
                    .record(
                            "map_output",
                            "shuffle",
                            shuffleKey,
                            "map",
                            map,
                            "attempt",
                            task.id(),
                            "sizes",
                            sizesBytes,
                            "checksums",
                            checksums);
            long leftNanos = dueNanos - System.nanoTime();
            host.meter().mapWasLate(-leftNanos);
            later(leftNanos, () -> {
                output.commit();
                log.finished(task);
                host.driver().accept(new Output(job.index(), map, task.id()));
            });
        }));
    }

    void run(Message.RunReducer order) {
        Task task = new Task(
                Task.REDUCE_STAGE, order.partition(), order.attempt(), ExecutorFiles.firstTaskId(order.serial()));
        log.running(task);
        ReplayReducer reducer = new ReplayReducer(
                job,
                order.partition(),
                host.framework().parallelFetches(),
                outputTaskIds::get,
                host.blocks(),
                (result, receipt) -> later(0, () -> fetchingEnded(task, result, receipt)));
        later(host.framework().launchDelay().toNanos(), () -> {
            fetching.add(reducer);
            reducer.proceed();
        });
    }

    void learn(Output output) {
        outputTaskIds.set(output.map(), output.taskId());
        fetching.forEach(ReplayReducer::proceed);
    }

    void close() throws IOException {
        closed = true;
        fetching.forEach(ReplayReducer::cancel);
        log.close();
    }

    private void fetchingEnded(Task task, Message result, ReplayReducer.Receipt receipt) {
        fetching.removeIf(ReplayReducer::hasEnded);
        boolean whole = result instanceof Message.Reduced;
        host.history()
                .record(
                        "fetched",
                        "shuffle",
                        shuffleKey,
                        "partition",
                        task.index(),
                        "whole",
                        whole,
                        "maps",
                        receipt.maps().toIntArray(),
                        "sizes",
                        receipt.sizesBytes().toLongArray(),
                        "checksums",
                        receipt.checksums().toLongArray());
        if (whole) {
            later(job.reduceNanos(task.index()), () -> {
                log.finished(task);
                host.driver().accept(result);
            });
        } else {
            log.killed(task, "fetch failed");
            host.driver().accept(result);
        }
    }

    private void later(long delayNanos, Threads.Work work) {
        host.threads().onMain(delayNanos, whileOpen(work));
    }

    private Threads.Work whileOpen(Threads.Work work) {
        return () -> {
            if (!closed) {
                work.run();
            }
        };
    }
}
