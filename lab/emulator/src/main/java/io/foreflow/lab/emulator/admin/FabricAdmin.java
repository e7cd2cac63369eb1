package io.foreflow.lab.emulator.admin;

import io.foreflow.common.Json;
import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The launcher's handle on every switch and disk whose {@code lab} setting names one directory. It works through files,
 * so that it never waits for a paused node, a restarted node finds the present conditions, and a killed node's readings
 * are kept. Changes take hold within about 20 ms. Safe from any thread.
 */
public final class FabricAdmin {
    /** How long work may take to appear in {@link #report}. */
    public static final Duration READING_INTERVAL = Duration.ofMillis(250);

    static final String CONDITIONS_FILE = "conditions.json";
    static final String READINGS_SUFFIX = ".readings.jsonl";

    private record Pause(String node, long fromMillis, long toMillis) {
        boolean covers(Reading reading) {
            return reading.node().equals(node) && reading.atMillis() >= fromMillis && reading.atMillis() <= toMillis;
        }
    }

    private final Path directory;
    private final Map<String, Conditions.Link> uplinks = new HashMap<>();
    private final Map<String, Double> diskCapacities = new HashMap<>();
    private final Set<String> cuts = new HashSet<>();
    private final List<Pause> pauses = new ArrayList<>();

    public FabricAdmin(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        publish();
    }

    /** Sets both directions of an uplink, in shares of its nominal rate. A healthy one has capacity 1 and no background. */
    public synchronized void setLink(int rack, int spine, double capacity, double background) {
        uplinks.put(Conditions.uplinkName(rack, spine), new Conditions.Link(capacity, background));
        publish();
    }

    /** Hosts are numbered across the cluster, as in the topology. */
    public synchronized void setDisk(int host, int disk, double capacity) {
        diskCapacities.put(Conditions.diskName(host, disk), capacity);
        publish();
    }

    /** Silently loses what one neighbour sends another: a host (named as its agent) and its leaf, or a leaf and a spine. */
    public synchronized void cut(NodeId from, NodeId to) {
        cuts.add(Conditions.directionName(from, to));
        publish();
    }

    public synchronized void mend(NodeId from, NodeId to) {
        cuts.remove(Conditions.directionName(from, to));
        publish();
    }

    /** Says that a switch, or a host's disks (named as its agent), stood still by design and not for lack of CPU. */
    public synchronized void excusePause(NodeId node, Instant from, Instant to) {
        long settledMillis = to.plus(READING_INTERVAL.multipliedBy(2)).toEpochMilli();
        pauses.add(new Pause(node.toString(), from.toEpochMilli(), settledMillis));
    }

    /** Call it after the nodes have closed, or at least {@link #READING_INTERVAL} after {@code end}. */
    public synchronized FabricReport report(Instant start, Instant end) throws IOException {
        long lastMillis = end.plus(READING_INTERVAL).toEpochMilli();
        List<Reading> readings = new ArrayList<>();
        Tally total = Tally.ZERO;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + READINGS_SUFFIX)) {
            for (Path file : files) {
                Tally latest = Tally.ZERO;
                String text = Files.readString(file);
                // The last line may be half written.
                for (String line :
                        text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
                    Reading reading = Json.MAPPER.readValue(line, Reading.class);
                    latest = reading.tally();
                    if (reading.atMillis() >= start.toEpochMilli() && reading.atMillis() <= lastMillis) {
                        readings.add(reading);
                    }
                }
                total = total.plus(latest);
            }
        }
        return FabricReport.of(
                total, readings, start, end, reading -> pauses.stream().anyMatch(p -> p.covers(reading)));
    }

    private void publish() {
        try {
            Path draft = directory.resolve(CONDITIONS_FILE + ".draft");
            Json.MAPPER.writeValue(draft.toFile(), new Conditions(uplinks, diskCapacities, cuts));
            Files.move(draft, directory.resolve(CONDITIONS_FILE), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
