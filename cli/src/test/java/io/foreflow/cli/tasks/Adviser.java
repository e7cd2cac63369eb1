package io.foreflow.cli.tasks;

import io.foreflow.hook.door.AdviceWriter;
import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Stands in for the agent, and advises what a test says. */
final class Adviser implements AutoCloseable {
    static final double SLOW = 0.02;

    /** The agent's share for a disk that is avoided by hand. */
    static final double LAST_RESORT = 1e-9;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final AdviceWriter writer;
    private final List<Path> disks;
    private final Path door;
    private byte[] advice;

    Adviser(Path hookDirectory, List<Path> disks) {
        this.disks = disks;
        door = Door.in(hookDirectory);
        writer = new AdviceWriter(hookDirectory, DiskShares.FOR_TASKS);
        thread.scheduleAtFixedRate(this::renew, 0, 20, TimeUnit.MILLISECONDS);
    }

    /** These get a trickle of the new files, and the others equal shares. */
    void avoid(Integer... slow) {
        give(SLOW, slow);
    }

    void give(double share, Integer... slow) {
        give(disk -> new DiskPace(List.of(slow).contains(disk) ? share : 1, 0));
    }

    synchronized void give(IntFunction<DiskPace> paceOf) {
        Map<String, DiskPace> shares = new HashMap<>();
        for (int disk = 0; disk < disks.size(); disk++) {
            shares.put(disks.get(disk).toString(), paceOf.apply(disk));
        }
        advice = new DiskShares(shares).encode();
        renew();
    }

    /** Leaves its last advice behind, as a killed agent does. */
    synchronized void die() {
        advice = null;
    }

    private synchronized void renew() {
        try {
            if (advice != null) {
                Files.createDirectories(door);
                writer.advise(advice);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        die();
        thread.shutdown();
    }
}
