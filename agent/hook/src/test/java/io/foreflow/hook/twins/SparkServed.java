package io.foreflow.hook.twins;

import io.foreflow.hook.rig.Host;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.Reducer;
import io.foreflow.hook.rig.Shuffle;
import io.foreflow.hook.rig.Wiretap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** Spark's shuffle service. The unscheduled application's directory is on the same disk, but not among the agent's. */
final class SparkServed implements Served {
    private static final int PARTITIONS = 8;

    private Host host;
    private Path data;
    private Shuffle scheduled;
    private Shuffle unscheduled;
    private Reducer shared;
    private Reducer stranger;

    @Override
    public String framework() {
        return "spark";
    }

    @Override
    public void start(Host on, Path home, Path disk) throws Exception {
        host = on.start(Line.SPARK_4);
        data = disk;
        shared = host.reducer(host.port(), Map.of("application", "scheduled"));
        stranger = host.reducer(host.port(), Map.of("application", "unscheduled"));
        scheduled = write(shared, disk.resolve("local"));
        unscheduled = write(stranger, disk.resolve("elsewhere"));
    }

    private static Shuffle write(Reducer reducer, Path local) throws Exception {
        Shuffle shuffle = new Shuffle(local.resolve("blockmgr-1"), 0, 16, PARTITIONS, 300_000).write();
        Files.createDirectories(local.resolve("merge_manager/00"));
        reducer.register(shuffle.executor());
        // With the indexes in the server's memory, a fault fails a fetch in the way that is retried.
        shuffle.fetch(reducer, 0).awaitEveryByte();
        return shuffle;
    }

    @Override
    public Path write() {
        return data;
    }

    @Override
    public void read(Reader reader, int dice) throws Exception {
        int partition = dice % PARTITIONS;
        try {
            switch (reader) {
                case ORDINARY -> scheduled.fetch(shared, partition).awaitEveryByte();
                case UNSCHEDULED -> unscheduled.fetch(stranger, partition).awaitEveryByte();
                case SLOW -> readSlowly(partition);
            }
        } catch (ExecutionException e) {
            // This is the rule of Spark's RetryingBlockTransferor.
            if (e.getCause() instanceof IOException || e.getCause().getCause() instanceof IOException) {
                throw new IOException(e);
            }
            throw e;
        }
    }

    private void readSlowly(int partition) throws Exception {
        try (Wiretap wire = new Wiretap(host.port(), 100_000);
                Reducer slow = Line.SPARK_4.reducer(wire.port(), Map.of("application", "scheduled"))) {
            Shuffle.Fetch fetch = scheduled.fetch(slow, partition);
            Thread.sleep(SLOW_MILLIS);
            wire.resume();
            fetch.awaitEveryByte();
        }
    }
}
