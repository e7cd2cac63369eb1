package io.foreflow.controller.roster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Gate;
import io.foreflow.common.tls.Handshakes;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.protocol.roster.RosterWatch;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A controller's part in keeping the roster. It passes the log's changes on, and gives the {@link RosterService} its connections and a
 * thread of its own, so that no session waits for a host that joins.
 */
public final class Registrar implements AutoCloseable {
    private static final long FOLLOW_MILLIS = 100;
    private static final long UPKEEP_MILLIS = 2000;
    private static final int USUAL_RACK_HOSTS = 40;

    private final ScheduledExecutorService thread = Chores.thread("registrar");

    /** Apart, so that a disk that hangs holds up no host and no shut-out. */
    private final ScheduledExecutorService diskThread = Chores.thread("registrar-disk");

    /** Apart from the sessions' handshakes, which are more urgent after a failover. */
    private final Handshakes handshakes =
            new Handshakes(1 + Runtime.getRuntime().availableProcessors() / 8);

    private final Optional<Signing> signing;
    private final List<X509Certificate> siteAuthorities;
    private final Network network;
    private final Path countFile;
    private final CompletableFuture<RosterService> service = new CompletableFuture<>();
    private final AtomicInteger askers = new AtomicInteger();

    /** Guarded by this. */
    private long passedVersion;

    /** Written under this. */
    private volatile long heededVersion = -1;

    /** The disk thread's. */
    private int savedCount;

    /** @param tls this replica's certificate, unless it signs its own */
    public Registrar(Optional<RosterSettings> settings, Optional<TlsFiles> tls, ReplicaConfig replica) {
        Optional<Path> site = settings.flatMap(RosterSettings::siteAuthority);
        try {
            this.signing = settings.isPresent() ? Optional.of(new Signing(settings.get(), replica)) : Optional.empty();
            this.siteAuthorities = site.isPresent() ? Certificates.listedIn(site.get()) : List.of();
        } catch (IOException e) {
            throw BadInputException.ofFile("join", e);
        }
        this.network = Network.of(
                signing.map(Signing::ownFiles).or(() -> tls),
                new NodeId(NodeId.Role.CONTROLLER, replica.id()),
                Optional.of(replica.directory()));
        this.countFile = replica.directory().resolve("host-count");
        RosterWatch.doubt(network, () -> true);
    }

    public Network network() {
        return network;
    }

    /** As many hosts as had joined when this replica last ran. A start is sized by that, since the log is read only later. */
    public Topology likeLastTopology() {
        try {
            return likeTopologyOf(Integer.parseInt(Files.readString(countFile)));
        } catch (IOException | NumberFormatException firstStart) {
            return likeTopologyOf(1);
        }
    }

    /** {@code changed} hears each topology of the hosts that have joined. */
    public void start(RosterReplica replica, Consumer<Topology> changed) {
        RosterService opened =
                new RosterService(replica, network, signing, askers::get, InstantSource.system(), System::nanoTime);
        service.complete(opened);
        if (network.certificates().isPresent()) {
            Chores.repeat(thread, 0, FOLLOW_MILLIS, "Following the roster", () -> follow(replica, changed));
            Chores.repeat(thread, 0, UPKEEP_MILLIS, "Keeping the roster", opened::keepUp);
            Chores.repeat(diskThread, 0, FOLLOW_MILLIS, "Saving the count of hosts", () -> saveCount(replica.roster()));
            signing.ifPresent(present -> Chores.repeat(
                    diskThread, 0, UPKEEP_MILLIS, "Renewing this controller's certificate", present::refresh));
        }
    }

    /** Takes a connection that has asked for the roster, before its handshake. */
    public void accept(Channel channel) {
        if (network.certificates().isEmpty() || !service.isDone()) {
            channel.close();
            return;
        }
        askers.incrementAndGet();
        channel.closeFuture().addListener(closed -> askers.decrementAndGet());
        network.secure(channel, true, handshakes.of(channel), Gate.Door.ROSTER, siteAuthorities);
        new RosterEndpoint(thread, service.join()::answer).addTo(channel);
    }

    /** Has this replica go by a roster that is up to date, and tells of its topology, unless it has already. Safe from any thread. */
    public synchronized void passOn(Roster roster, Consumer<Topology> changed) {
        if (roster.version() > heededVersion) {
            // An empty log does not yet say that hosts join by themselves, and would admit any.
            if (signing.isEmpty() || roster.version() > 0) {
                RosterWatch.heed(network, roster);
            }
            heededVersion = roster.version();
        }
        tellTopology(roster, changed);
    }

    private synchronized void tellTopology(Roster roster, Consumer<Topology> changed) {
        if (signing.isPresent()
                && roster.version() > passedVersion
                && !roster.members().isEmpty()) {
            changed.accept(roster.topology());
            passedVersion = roster.version();
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
        diskThread.shutdownNow();
        handshakes.close();
    }

    private Topology likeTopologyOf(int hosts) {
        RosterSettings settings = signing.orElseThrow().settings();
        return Topology.uniform(
                1 + hosts / USUAL_RACK_HOSTS,
                Math.min(1 + hosts, USUAL_RACK_HOSTS),
                1,
                settings.nic(),
                settings.uplink(),
                Roster.RULE_CAPACITY);
    }

    private void follow(RosterReplica replica, Consumer<Topology> changed) {
        signing.ifPresent(present -> replica.controller().signsWith(present.authoritySeconds()));
        boolean knows = heededVersion >= 0 || replica.isCaughtUpFollower();
        Roster roster = heededVersion < 0 ? replica.newestRoster() : replica.roster();
        if (!knows) {
            tellTopology(roster, changed);
            return;
        }
        passOn(roster, changed);
    }

    private void saveCount(Roster roster) throws IOException {
        if (heededVersion >= 0 && roster.members().size() != savedCount) {
            savedCount = roster.members().size();
            Files.writeString(countFile, Integer.toString(savedCount));
        }
    }
}
