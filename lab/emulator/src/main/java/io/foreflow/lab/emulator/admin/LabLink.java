package io.foreflow.lab.emulator.admin;

import io.foreflow.common.Json;
import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's end of {@link FabricAdmin}. Files are touched on a thread of its own, so that they never delay a packet. */
public final class LabLink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LabLink.class);
    private static final long POLL_MILLIS = 20;

    /** Emulated hardware. It is called on the executor that owns it. */
    public interface Hardware {
        void apply(Conditions conditions);

        /** Since the last call. */
        List<Usage> takeUsages();

        /** Since the start. */
        Tally tally();
    }

    private final ScheduledExecutorService files =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("lab-link", true));
    private final Optional<Path> directory;
    private final NodeId node;
    private final Executor owner;
    private final Hardware hardware;
    private byte[] applied = {};
    private Tally recorded = Tally.ZERO;

    /** Without a directory the hardware stays healthy and unmetered. */
    public LabLink(Optional<Path> directory, NodeId node, Executor owner, Hardware hardware) {
        this.directory = directory;
        this.node = node;
        this.owner = owner;
        this.hardware = hardware;
        directory.ifPresent(present -> {
            long readingMillis = FabricAdmin.READING_INTERVAL.toMillis();
            poll(present);
            files.scheduleWithFixedDelay(() -> poll(present), POLL_MILLIS, POLL_MILLIS, TimeUnit.MILLISECONDS);
            files.scheduleAtFixedRate(() -> record(present), readingMillis, readingMillis, TimeUnit.MILLISECONDS);
        });
    }

    /** Writes a last reading, so close it before the owner stops. */
    @Override
    public void close() {
        directory.ifPresent(present ->
                CompletableFuture.runAsync(() -> record(present), files).join());
        files.shutdown();
    }

    private void poll(Path present) {
        try {
            byte[] text = Files.readAllBytes(present.resolve(FabricAdmin.CONDITIONS_FILE));
            if (!Arrays.equals(text, applied)) {
                applied = text;
                Conditions conditions = Json.MAPPER.readValue(text, Conditions.class);
                owner.execute(() -> hardware.apply(conditions));
            }
        } catch (IOException e) {
            LOG.debug("Keeping the last conditions: {}", e.toString());
        }
    }

    private void record(Path present) {
        Reading reading = CompletableFuture.supplyAsync(this::read, owner).join();
        if (reading.usages().isEmpty() && reading.tally().equals(recorded)) {
            return;
        }
        recorded = reading.tally();
        Path file = present.resolve(node + "." + ProcessHandle.current().pid() + FabricAdmin.READINGS_SUFFIX);
        try {
            Files.writeString(
                    file,
                    Json.MAPPER.writeValueAsString(reading) + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException e) {
            LOG.warn("Lost a reading: {}", e.toString());
        }
    }

    private Reading read() {
        List<Usage> used = hardware.takeUsages().stream()
                .filter(usage -> usage.loadSeconds() > 0 || usage.backloggedSeconds() > 0)
                .toList();
        return new Reading(node.toString(), System.currentTimeMillis(), used, hardware.tally());
    }
}
