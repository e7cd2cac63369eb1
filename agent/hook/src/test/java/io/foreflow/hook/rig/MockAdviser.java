package io.foreflow.hook.rig;

import io.foreflow.hook.door.AdviceWriter;
import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Advises these shares until it is closed, and then leaves its file behind as a killed agent would. */
public final class MockAdviser implements AutoCloseable {
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final AdviceWriter writer;
    private final byte[] body;

    public MockAdviser(Path hookDirectory, String name, List<Path> directories, double... shares) throws IOException {
        Files.setAttribute(Files.createDirectories(Door.in(hookDirectory)), "unix:mode", 0755);
        Map<String, DiskPace> byDirectory = new HashMap<>();
        for (int i = 0; i < shares.length; i++) {
            byDirectory.put(directories.get(i).toString(), new DiskPace(shares[i], 0));
        }
        writer = new AdviceWriter(hookDirectory, name);
        body = new DiskShares(byDirectory).encode();
        writer.advise(body);
        thread.submit(this::keepRenewing);
    }

    private Void keepRenewing() throws IOException, InterruptedException {
        while (!thread.isShutdown()) {
            writer.advise(body);
            Thread.sleep(10);
        }
        return null;
    }

    @Override
    public void close() {
        thread.shutdown();
        try {
            thread.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
