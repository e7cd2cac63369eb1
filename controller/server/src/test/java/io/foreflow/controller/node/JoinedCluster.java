package io.foreflow.controller.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.authority.Signer;
import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusClient;
import io.foreflow.common.status.StatusServer;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.common.tls.Token;
import io.foreflow.controller.core.Lapses;
import io.foreflow.controller.raft.Replica;
import io.foreflow.controller.warmup.WarmUpAgent;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.AgentClient;
import io.foreflow.protocol.roster.Enrolment;
import io.foreflow.protocol.roster.JoinSettings;
import io.foreflow.protocol.roster.JoinedFiles;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.protocol.roster.RosterClient;
import io.foreflow.protocol.roster.RosterWatch;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.TopologySummary;
import io.foreflow.wire.roster.Claim;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.RosterQuestion;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;

/** Real controllers in this process, with hosts that run the agent's own code for joining and for its session. */
final class JoinedCluster implements AutoCloseable {
    final Path certificates;
    final Signer signer;
    final List<Address> listens;
    final List<Address> statuses;
    final Map<Integer, ControllerNode> controllers = new HashMap<>();

    /** A node outlives its test, and would write its records again while their folder was being deleted. */
    final Path root = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "joined");

    ControllerNode.LogStarter logs = Replica::start;

    /** Of hosts that join from now on. */
    BiFunction<String, String, Optional<String>> racks = (name, address) -> Optional.empty();

    private final Ports ports = new Ports();
    private final EventLoopGroup loops = Network.eventLoops("hosts", 2);
    private final List<Host> hosts = new CopyOnWriteArrayList<>();
    private final List<Address> peers;
    private final AtomicInteger addresses = new AtomicInteger();
    private String keys = "";

    JoinedCluster(int replicas) throws IOException {
        certificates = root.resolve("certs");
        Authority.in(certificates).issue(NodeId.OPERATOR);
        signer = Authority.existing(certificates).signer();
        listens = Stream.generate(this::address).limit(replicas).toList();
        statuses = Stream.generate(this::address).limit(replicas).toList();
        peers = Stream.generate(this::address).limit(replicas).toList();
        Files.writeString(root.resolve("token.pem"), signer.token(Duration.ofDays(1)));
    }

    static ConditionFactory patiently() {
        return await().atMost(Duration.ofMinutes(2)).pollInSameThread();
    }

    Address address() {
        return Address.loopback(ports.next());
    }

    /** With further keys under {@code join}. */
    JoinedCluster start(String joinKeys) throws InterruptedException {
        return startWith("join: {authority: certs/authority.pem, key: certs/authority.key, " + joinKeys + "}");
    }

    /** {@code $ID} stands for each one's number. */
    JoinedCluster startWith(String controllersKeys) throws InterruptedException {
        keys = controllersKeys;
        for (int id = 0; id < peers.size(); id++) {
            startController(id);
        }
        leader();
        return this;
    }

    void startController(int id) throws InterruptedException {
        String settings =
                "%s\nlisten: %s\nstatus: %s\nreplica: {id: %d, peers: %s, directory: replica%4$d, election_timeout: 1s}"
                        .formatted(
                                keys.replace("$ID", Integer.toString(id)),
                                listens.get(id),
                                statuses.get(id),
                                id,
                                peers);
        controllers.put(id, new ControllerNode(read(settings, ControllerConfig.class), logs));
    }

    void stopController(int id) {
        controllers.remove(id).close();
    }

    /** Stops every controller, and takes its directory away. */
    void loseLog() throws IOException {
        for (int id : List.copyOf(controllers.keySet())) {
            stopController(id);
            Files.move(root.resolve("replica" + id), root.resolve("lost-" + UUID.randomUUID()));
        }
    }

    ControllerStatus leader() {
        return patiently()
                .until(
                        () -> controllers.values().stream()
                                .map(ControllerNode::status)
                                .filter(ControllerStatus::leads)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    Roster order(Order.Builder order) {
        return patiently()
                .ignoreExceptions()
                .until(() -> RosterClient.askAsOperator(listens, certificates, order.build()), any -> true);
    }

    Roster roster() {
        return order(Order.newBuilder());
    }

    List<String> servingNames() {
        return roster().members().stream()
                .filter(member -> member.getState() == Member.State.SERVING)
                .map(Member::getName)
                .toList();
    }

    /** As {@code foreflow token} makes it, on a machine whose clock is this far ahead. */
    Certificates newToken(String file, Duration skew) throws IOException {
        String text = Authority.existing(certificates)
                .signer()
                .token(
                        Instant.now().plus(skew),
                        Duration.ofDays(7),
                        roster().policy().getTokenRevocation(),
                        Certificates.listedIn(certificates.resolve("authority.pem")));
        return Token.read(Files.writeString(root.resolve(file), text));
    }

    /** Why the leader does not answer this question as asked. */
    String refusalOf(Certificates as, RosterQuestion.Builder question) {
        try (RosterClient client = new RosterClient(listens, Roster.EMPTY)) {
            client.ask(as, question);
            return "";
        } catch (IOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    /** A machine's claim to a name. Each machine has a folder, and so a key, of its own. */
    RosterQuestion.Builder claim(String machine, String name) throws IOException {
        NodeKey key =
                NodeKey.in(new JoinedFiles(root.resolve(machine), name).tls().key());
        return RosterQuestion.newBuilder()
                .setClaim(Claim.newBuilder()
                        .setName(name)
                        .setAddress("127.9.9.9")
                        .setPublicKey(ByteString.copyFrom(key.publicKey().getEncoded()))
                        .setSignature(ByteString.copyFrom(key.sign(name.getBytes(UTF_8)))));
    }

    /** The host can save nothing until the path that this returns is deleted. */
    Path failDisk(Host host) {
        Path copy = host.files.directory().resolve("roster");
        return patiently()
                .ignoreExceptions()
                .until(
                        () -> {
                            Files.deleteIfExists(copy);
                            return Files.createDirectory(copy);
                        },
                        Files::isDirectory);
    }

    /** Makes a machine from another's image. */
    JoinedFiles copy(Host original, String machine) throws IOException {
        JoinedFiles copy = new JoinedFiles(Files.createDirectory(root.resolve(machine)), original.files.name());
        for (Path file : List.of(
                copy.tls().authority(),
                copy.tls().certificate(),
                copy.tls().key(),
                copy.directory().resolve("roster"))) {
            Files.copy(original.files.directory().resolve(file.getFileName()), file);
        }
        return copy;
    }

    Host join(String name) throws InterruptedException {
        return join(name, "token: token.pem, name: " + name);
    }

    Host join(String machine, String joinKeys) throws InterruptedException {
        int serial = addresses.getAndIncrement();
        Host host = new Host(
                root.resolve(machine),
                read(
                        "{address: 127.1.%d.%d, %s}".formatted(serial / 250, 1 + serial % 250, joinKeys),
                        JoinSettings.class));
        hosts.add(host);
        return host;
    }

    static boolean admits(Address statusPort, TlsFiles visitor) {
        try (StatusClient client = new StatusClient(Network.of(Optional.of(visitor)), Duration.ofMinutes(1))) {
            return client.get(statusPort, "/metrics")
                    .handle((reply, failure) -> failure == null)
                    .join();
        }
    }

    @Override
    public void close() throws IOException {
        hosts.forEach(Host::vanish);
        controllers.values().forEach(ControllerNode::close);
        Network.stop(loops);
        ports.close();
    }

    private <T extends Record> T read(String yaml, Class<T> type) {
        return SettingsFile.read(root.resolve("settings.yaml"), yaml, type).value();
    }

    final class Host implements Guidance {
        final AtomicInteger sessions = new AtomicInteger();
        final AtomicInteger restarts = new AtomicInteger();
        final Lapses lapses = new Lapses();
        final JoinedFiles files;
        final int number;
        final Network network;
        final RosterWatch watch;
        final AgentClient client;
        volatile String machineName;
        volatile Topology topology;
        private final EventLoop loop = loops.next();
        private final WarmUpAgent traffic;
        private final Map<Address, StatusServer> statusPorts = new HashMap<>();

        private Host(Path state, JoinSettings settings) throws InterruptedException {
            machineName = settings.filesIn(state).name();
            Enrolment enrolment = new Enrolment(settings, () -> new JoinedFiles(state, machineName), listens, racks);
            topology = enrolment.join(() -> {});
            files = settings.filesIn(state);
            number = files.number();
            network = Network.of(Optional.of(files.tls()));
            client = new AgentClient(
                    loop,
                    new ControllerAccess(
                            network,
                            listens,
                            List.of(),
                            TopologySummary.newBuilder().setOfRoster(true).build()),
                    number,
                    History.NONE,
                    new SimpleMeterRegistry());
            // It also names hosts that have yet to join.
            traffic = new WarmUpAgent(number, number + 10, client);
            client.start(this);
            watch = enrolment.follow(network, client::guide, next -> topology = next, restarts::incrementAndGet);
        }

        Host leased() {
            patiently().until(this::isLeased);
            return this;
        }

        boolean isLeased() {
            return client.status().session().leased();
        }

        /** Whether its status port would admit that visitor. */
        boolean admits(TlsFiles visitor) {
            if (statusPorts.isEmpty()) {
                statusPorts.put(address(), new StatusServer());
                statusPorts.forEach((port, server) -> server.listen(port, network, Optional::empty));
            }
            return JoinedCluster.admits(statusPorts.keySet().iterator().next(), visitor);
        }

        Certificates certificates() {
            return Certificates.read(files.tls());
        }

        /** Announces and ends transfers, and starts reducers. */
        void work() {
            loop.execute(traffic::report);
        }

        void vanish() {
            if (hosts.remove(this)) {
                watch.close();
                patiently()
                        .pollDelay(Duration.ZERO)
                        .pollInterval(Duration.ofMillis(1))
                        .until(watch::hasEnded);
                client.close();
                statusPorts.values().forEach(StatusServer::close);
            }
        }

        @Override
        public void resumed(long nowNanos) {
            sessions.incrementAndGet();
            lapses.resumed(nowNanos);
        }

        @Override
        public void advised(Advice advice, long nowNanos) {}

        @Override
        public void assigned(Assignments assignments, long nowNanos) {}

        @Override
        public void lapsed(long nowNanos) {
            lapses.lapsed(nowNanos);
        }

        @Override
        public void restored(long nowNanos) {
            lapses.restored(nowNanos);
        }
    }
}
