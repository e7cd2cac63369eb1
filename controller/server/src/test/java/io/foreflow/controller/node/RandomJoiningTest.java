package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.admits;
import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.protocol.roster.JoinedFiles;
import io.foreflow.wire.roster.Order;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Three real controllers and the hosts' own code. Each seed has every kind of event in another order. {@code -Dseeds} asks for more. */
class RandomJoiningTest {
    private enum Event {
        JOIN,
        CLONE,
        RENAME,
        SHUT_OUT,
        LET_IN,
        DISK_FAILS,
        RESTART,
        FAILOVER
    }

    @AutoClose
    private final JoinedCluster cluster = new JoinedCluster(3).start("");

    private final List<Host> sound = new ArrayList<>();
    private final List<Host> clones = new ArrayList<>();
    private final List<JoinedFiles> leaked = new ArrayList<>();
    private final Queue<String> barredNames = new ArrayDeque<>();
    private final List<Path> obstacles = new ArrayList<>();
    private Random random;
    private int serial;

    RandomJoiningTest() throws Exception {}

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noNodeEverAdmitsAShutOutKeyAgainAndEverySoundHostEndsUpServing(long seed) throws Exception {
        random = new Random(new SplittableRandom(seed).nextLong());
        List<Event> events = new ArrayList<>(List.of(Event.values()));
        Collections.shuffle(events, random);
        events.addAll(0, List.of(Event.JOIN, Event.JOIN, Event.JOIN, Event.JOIN, Event.SHUT_OUT));

        for (Event event : events) {
            play(event);
            assertThat(leaked).as("after %s of %s", event, events).noneMatch(this::isAdmitted);
        }

        for (Path obstacle : obstacles) {
            Files.delete(obstacle);
        }
        for (Host clone : clones) {
            restart(clone, newName());
        }
        clones.clear();
        patiently().until(() -> sound.stream()
                .allMatch(host -> host.isLeased()
                        && host.watch.refusal().isEmpty()
                        && host.admits(sound.get(0).files.tls())));
        assertThat(leaked).noneMatch(this::isAdmitted);
    }

    private void play(Event event) throws Exception {
        switch (event) {
            case JOIN -> sound.add(cluster.join(newName()));
            case CLONE -> {
                JoinedFiles image = cluster.copy(pickWithSoundDisk(), newName());
                clones.add(start(image, image.name()));
            }
            case RENAME -> restart(pickWithSoundDisk(), newName());
            case RESTART -> {
                Host host = pickWithSoundDisk();
                restart(host, host.files.name());
            }
            case SHUT_OUT -> shutOut(pickWithSoundDisk());
            case LET_IN -> {
                String name = barredNames.remove();
                cluster.order(Order.newBuilder().setLetIn(name));
                sound.add(cluster.join(newName(), "token: token.pem, name: " + name));
            }
            case DISK_FAILS -> obstacles.add(cluster.failDisk(pickWithSoundDisk()));
            case FAILOVER -> {
                int leader = cluster.leader().id();
                cluster.stopController(leader);
                cluster.leader();
                cluster.startController(leader);
            }
        }
    }

    /** The host runs on, and can read each new token. */
    private void shutOut(Host host) throws IOException {
        JoinedFiles stolen = cluster.copy(host, newName());
        // A node that has yet to hear any roster refuses everyone, which would pass for having heard this.
        patiently()
                .until(() -> Stream.concat(sound.stream(), clones.stream()).allMatch(each -> each.admits(stolen.tls()))
                        && cluster.statuses.stream().allMatch(port -> admits(port, stolen.tls())));
        sound.remove(host);
        clones.removeIf(clone -> clone.files.name().equals(stolen.name()));
        cluster.order(Order.newBuilder().setShutOut(stolen.name()));
        cluster.newToken("token.pem", Duration.ofHours(random.nextInt(-20, 20)));
        patiently().until(() -> !isAdmitted(stolen));
        leaked.add(stolen);
        barredNames.add(stolen.name());
    }

    private boolean isAdmitted(JoinedFiles stolen) {
        return Stream.concat(sound.stream(), clones.stream()).anyMatch(host -> host.admits(stolen.tls()))
                || cluster.statuses.stream().anyMatch(port -> admits(port, stolen.tls()));
    }

    private void restart(Host host, String name) throws InterruptedException {
        host.vanish();
        sound.remove(host);
        sound.add(start(host.files, name));
    }

    private Host start(JoinedFiles machine, String name) throws InterruptedException {
        return cluster.join(machine.directory().toString(), "token: token.pem, name: " + name);
    }

    private Host pickWithSoundDisk() {
        List<Host> hosts = sound.stream()
                .filter(host -> obstacles.stream().noneMatch(path -> path.startsWith(host.files.directory())))
                .toList();
        return hosts.get(random.nextInt(hosts.size()));
    }

    private String newName() {
        return "h" + serial++;
    }
}
