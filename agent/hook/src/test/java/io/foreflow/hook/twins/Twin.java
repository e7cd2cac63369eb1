package io.foreflow.hook.twins;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.rig.Host;
import io.foreflow.hook.rig.Jvm;
import io.foreflow.lab.fixtures.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One side of a comparison: a server on a disk of its own, with the hook and an agent or with neither. */
final class Twin implements AutoCloseable {
    private static final int READS = 12;
    private static final int TRIES = 4;

    /**
     * @param failure null if it got every byte
     * @param time that of its longest try, less any for which its disk hung
     */
    record Outcome(Served.Reader reader, Exception failure, Duration time) {}

    private final Path home;
    private final Host host;
    private final Served served;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<String, String> variables = new HashMap<>(Map.of("AGENT", ""));
    private int statusPort;

    Twin(Path home, Served served) throws IOException {
        this.home = Files.createDirectory(home).toRealPath();
        this.served = served;
        host = new Host(this.home).mindingModes();
    }

    Twin start(boolean isHooked, boolean onSpindle) throws Exception {
        variables.put("SPINDLE", home.resolve("disk").toString());
        if (onSpindle) {
            host.own(() -> shell("../../lab/spindle/device.sh down $SPINDLE"));
            shell("../../lab/spindle/device.sh up $SPINDLE 600M && mount -o remount,atime,relatime $SPINDLE/mnt");
        }
        Path local = Files.createDirectories(home.resolve("disk/mnt/data/local"));
        if (isHooked) {
            statusPort = host.own(new Ports()).next();
            Jvm agent = host.realAgent(served.framework(), local, statusPort, "mode: active");
            variables.put("AGENT", Long.toString(agent.pid()));
            agent.discardOutput();
        }
        served.start(host.hooked(isHooked), home, local.getParent());
        host.server().discardOutput();
        if (isHooked) {
            host.awaitServing(statusPort);
        }
        return this;
    }

    /** Half of the reads begin before the fault, and half within it. */
    List<Outcome> play(Fault fault, long seed) throws Exception {
        variables.put("DATA", served.write().toString());
        shell("find $DATA -type f -size +100k -exec sync {} ';' -exec dd if={} iflag=nocache count=0 status=none ';'");
        Random random = new Random(seed);
        CountDownLatch tried = new CountDownLatch(READS);
        CompletableFuture<Long> healedNanos = new CompletableFuture<>();
        List<Future<Outcome>> reads = new ArrayList<>();
        try {
            for (int read = 0; read < READS; read++) {
                if (read == READS / 2) {
                    shell(fault.begin);
                }
                Served.Reader reader = Served.Reader.values()[read % Served.Reader.values().length];
                int dice = random.nextInt(Integer.MAX_VALUE);
                reads.add(threads.submit(() -> read(reader, dice, fault, tried, healedNanos)));
                Thread.sleep(random.nextInt(10));
            }
            assertThat(fault == Fault.HANG || tried.await(120, SECONDS))
                    .as("every read had an answer")
                    .isTrue();
        } finally {
            shell(fault.end);
            healedNanos.complete(System.nanoTime());
        }
        List<Outcome> outcomes = new ArrayList<>();
        for (Future<Outcome> read : reads) {
            outcomes.add(read.get(120, SECONDS));
        }
        return outcomes;
    }

    String page(String path) throws IOException {
        return Host.page(statusPort, path);
    }

    /** Like a real client's, its tries outlast the fault. */
    private Outcome read(Served.Reader reader, int dice, Fault fault, CountDownLatch tried, Future<Long> healedNanos)
            throws Exception {
        long longestNanos = 0;
        for (int tries = 1; ; tries++) {
            long beganNanos = System.nanoTime();
            Exception failure = null;
            try {
                served.read(reader, dice);
            } catch (Exception e) {
                failure = e;
            } finally {
                tried.countDown();
            }
            long endedNanos = System.nanoTime();
            long healed = healedNanos.get();
            longestNanos = Math.max(longestNanos, endedNanos - (fault == Fault.HANG ? healed : beganNanos));
            if (!(failure instanceof IOException) || tries == TRIES) {
                return new Outcome(reader, failure, Duration.ofNanos(longestNanos));
            }
        }
    }

    void shell(String command) throws IOException, InterruptedException {
        ProcessBuilder shell = new ProcessBuilder("sh", "-uc", command).redirectErrorStream(true);
        shell.environment().putAll(variables);
        Process process = shell.start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s: %s", command, said).isZero();
    }

    @Override
    public void close() throws Exception {
        threads.shutdownNow();
        host.close();
    }
}
