package io.foreflow.controller.raft;

import static org.awaitility.Awaitility.await;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.fixtures.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;

/** Replicas in this process, with real sockets and files. */
final class LocalCluster implements AutoCloseable {
    private static final Ports PORTS = new Ports();

    record Member(int id, Replica replica, Notebook notebook, CompletableFuture<Throwable> failure) {}

    private final Path root;
    private final IntFunction<Network> networks;
    private final List<Address> addresses = new ArrayList<>();
    private final Map<Integer, Member> running = new ConcurrentHashMap<>();
    private final int[] disks;

    LocalCluster(Path root, int size, IntFunction<Network> networks) {
        this.root = root;
        this.networks = networks;
        disks = new int[size];
        IntStream.range(0, size).forEach(id -> addresses.add(freeAddress()));
    }

    static ConditionFactory soon() {
        return await().pollInterval(Duration.ofMillis(5)).atMost(Duration.ofSeconds(60));
    }

    static Address freeAddress() {
        return Address.loopback(PORTS.next());
    }

    List<Address> addresses() {
        return List.copyOf(addresses);
    }

    Path directory(int id) {
        return root.resolve("replica" + id + "." + disks[id]);
    }

    LocalCluster startAll() {
        IntStream.range(0, disks.length).forEach(this::start);
        return this;
    }

    Member start(int id) {
        return start(id, addresses());
    }

    Member start(int id, List<Address> peers) {
        ReplicaConfig config =
                new ReplicaConfig(id, peers, directory(id), Duration.ofMillis(300), Optional.of(Size.parse("1GB")));
        Notebook notebook = new Notebook();
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        running.put(
                id,
                new Member(
                        id, Replica.start(config, networks.apply(id), notebook, failure::complete), notebook, failure));
        return member(id);
    }

    Member member(int id) {
        return running.get(id);
    }

    void stop(int id) {
        running.remove(id).replica().close();
    }

    void loseDisk(int id) {
        stop(id);
        disks[id]++;
    }

    /** It runs on, and the caller must close it. The next to start in its place has an empty directory. */
    Member abandon(int id) {
        disks[id]++;
        return running.remove(id);
    }

    Member leader() {
        return soon().until(
                        () -> running.values().stream()
                                .filter(member -> member.notebook().ledTerm() != 0)
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    int follower() {
        return (leader().id() + 1) % disks.length;
    }

    /** Commits a number, under whichever leader will. */
    void commit(int number, int sizeBytes) {
        soon().pollDelay(Duration.ZERO)
                .ignoreException(CompletionException.class)
                .until(() -> {
                    Member leader = leader();
                    leader.replica()
                            .append(leader.notebook().ledTerm(), Notebook.entry(number, sizeBytes))
                            .join();
                    return true;
                });
    }

    @Override
    public void close() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }
}
