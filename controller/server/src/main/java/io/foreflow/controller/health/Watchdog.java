package io.foreflow.controller.health;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.controller.ledger.FeatureLevel;
import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.Fitness;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership to a replica that can serve. The log judges a leader only by its peers, so this watches the replica's threads and its
 * agents, compares notes with the other replicas, and has a leader resign in favour of one that would do better. It has
 * a thread of its own, and takes no lock that the watched threads hold.
 */
public final class Watchdog {
    static final int LOOKS_PER_SECOND = 4;

    private static final long LOOK_NANOS = TimeUnit.SECONDS.toNanos(1) / LOOKS_PER_SECOND;

    /** Within a lease, a report must travel, wait up to two syncs for the entries before it, and two for its own. */
    private static final long SYNC_ENDS_LEASES_NANOS = Protocol.LEASE_NANOS / 5;

    /** From here on some report is always a lease old, and then the leader renews none. */
    private static final long SYNC_STOPS_RENEWALS_NANOS = Protocol.LEASE_NANOS / 2;

    /** The four syncs of a commit then look like a log that has stalled. */
    private static final long SYNC_STALLS_LOG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Twice what a busy night of 2,400 hosts brings. A planner that takes so many is on no sick machine. */
    private static final int OVERLOAD_MESSAGES_PER_LOOK = 30_000 / LOOKS_PER_SECOND;
    /** Until leases that an overload has ended count as lasting again. */
    private static final int OVERLOAD_LOOKS = 5 * LOOKS_PER_SECOND;

    private static final int LOOKS_BETWEEN_WARNINGS = 60 * LOOKS_PER_SECOND;

    /** Far longer than an election or a start takes. */
    private static final int ADRIFT_LOOKS = 10 * LOOKS_PER_SECOND;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

    private record Note(
            int level,
            boolean fit,
            boolean running,
            boolean copes,
            long authoritySeconds,
            BitSet reached,
            OptionalLong syncNanos,
            long look) {}

    private record Shard(Executor thread, Progress progress, AtomicBoolean asked) {
        /** It runs only when it has work, so it is given some. */
        void ask() {
            if (!asked.getAndSet(true)) {
                thread.execute(() -> {
                    progress.step();
                    asked.set(false);
                });
            }
        }
    }

    public final Progress leaderLoop = new Progress("the leader loop");
    public final Progress ledger = new Progress("the ledger's thread");
    public final Progress planning = new Progress("the planning thread");

    public final Progress ordering = new Progress("the ordering thread");
    /** A leader steps it each time that it sets out to renew leases. */
    public final Progress renewals = new Progress("the renewal of leases");

    /** Agents that this replica hears, and that are known to hear it. */
    public final RecentHosts reached = new RecentHosts();

    /** Agents that hold this replica's lease. */
    public final RecentHosts served = new RecentHosts();

    /** Agents that this replica's answers reach too late for a lease. */
    public final RecentHosts distant = new RecentHosts();

    public final TermAudit termAudit = new TermAudit();

    /** The first second of the authority that this replica signs with, or 0. */
    public volatile long authoritySeconds;

    /** 0 until its first look. */
    public volatile int replicaCount;

    private final Progress applying = new Progress("the log");
    private final List<Progress> parts =
            new CopyOnWriteArrayList<>(List.of(leaderLoop, ledger, planning, ordering, applying, renewals));
    private final List<Shard> shards = new CopyOnWriteArrayList<>();
    private final Succession succession = new Succession();
    private final Map<Integer, Note> notes = new HashMap<>();
    private final AtomicBoolean hindered = new AtomicBoolean();
    private final AtomicBoolean plannerLate = new AtomicBoolean();
    private final AtomicInteger messagesTakenLate = new AtomicInteger();
    private long looks;
    private long overloadedUntilLook;
    private long nextWarningLook;
    private long lookedNanos;
    private long appliedIndex;
    private long ledLook;
    private long olderPeerLook;
    private volatile boolean peersUpgraded;
    private volatile boolean metOlderPeer;
    private volatile boolean adrift;
    private volatile List<String> stalled = List.of();
    private volatile BitSet reachedByAny = new BitSet();

    public Watchdog(long nowNanos) {
        lookedNanos = nowNanos;
    }

    /** Safe from any thread. */
    public void watchShard(Executor thread) {
        Progress progress = new Progress("I/O shard " + shards.size());
        shards.add(new Shard(thread, progress, new AtomicBoolean()));
        parts.add(progress);
    }

    /** The ledger has lacked room, as it would under any leader. Safe from any thread. */
    public void ledgerWasFull() {
        hindered.set(true);
    }

    /** No leader may renew a lease until the other replicas are upgraded. Safe from any thread. */
    public void awaitedUpgrade() {
        hindered.set(true);
        renewals.step();
    }

    /**
     * Renewals wait for a planner that is behind. While it works, that is no stall: an heir would have the same load, and
     * every agent's join as well. Safe from any thread.
     */
    public void awaitedPlanner() {
        plannerLate.set(true);
        renewals.step();
    }

    /** Safe from any thread. */
    public void plannerTook(int messages, boolean late) {
        if (late) {
            messagesTakenLate.addAndGet(messages);
        }
    }

    /** Safe from any thread. */
    public boolean isStalled() {
        return !stalled.isEmpty();
    }

    /** Safe from any thread. */
    public boolean isAdrift() {
        return adrift;
    }

    /** Whether the other replicas have been found to read the newest feature level. Safe from any thread. */
    public boolean arePeersUpgraded() {
        return peersUpgraded;
    }

    /** Whether it waits for a replica that it has found to run an earlier release. Safe from any thread. */
    public boolean hasOlderPeer() {
        return metOlderPeer && !peersUpgraded;
    }

    /** Whether any replica has lately been in touch with the host's agent. Safe from any thread. */
    public boolean isReached(int host) {
        return reachedByAny.get(host);
    }

    public void lookIfDue(ReplicatedLog log, long nowNanos) {
        if (nowNanos - lookedNanos < LOOK_NANOS) {
            return;
        }
        lookedNanos = nowNanos;
        looks++;
        replicaCount = log.replicaCount();
        termAudit.act(log, nowNanos);
        ReplicaStatus status = log.status();
        ledLook = status.leader().isPresent() ? looks : ledLook;
        adrift = looks - ledLook >= ADRIFT_LOOKS;
        findStalls(status);
        BitSet own = reached.at(nowNanos);
        compareNotes(log, status, own);
        compareLevels(status);
        if (status.role() != ReplicaStatus.Role.LEADER) {
            succession.follow(
                    status.leader().stream().boxed().findFirst().map(notes::get).map(Note::copes));
            return;
        }
        // No follower can keep up with a log that has stopped, whether or not it would lead well.
        boolean logStalled = stalled.contains(applying.name);
        Map<Integer, Succession.Peer> fitPeers = new HashMap<>();
        notes.forEach((replica, note) -> {
            if (note.fit() || (logStalled && note.running())) {
                fitPeers.put(
                        replica,
                        new Succession.Peer(note.reached().cardinality(), note.authoritySeconds() - authoritySeconds));
            }
        });
        succession.look(service(status, own.cardinality(), nowNanos), fitPeers).ifPresent(heir -> {
            LOG.warn("Handing term {} over to controller{}, because {}", status.term(), heir.replica(), heir.reason());
            log.resign(status.term(), heir.replica());
        });
    }

    /** A minority that stays silent is not waited for, since it may be gone for good. */
    private void compareLevels(ReplicaStatus status) {
        List<Integer> older = notes.entrySet().stream()
                .filter(note -> note.getValue().level() < FeatureLevel.NEWEST)
                .map(Map.Entry::getKey)
                .toList();
        if (older.isEmpty()) {
            int needed = looks - olderPeerLook < ADRIFT_LOOKS ? replicaCount - 1 : replicaCount / 2;
            peersUpgraded = arePeersUpgraded() || notes.size() >= needed;
            return;
        }
        olderPeerLook = looks;
        peersUpgraded = false;
        metOlderPeer = true;
        if (status.role() == ReplicaStatus.Role.LEADER && looks >= nextWarningLook) {
            nextWarningLook = looks + LOOKS_BETWEEN_WARNINGS;
            LOG.warn(
                    "Controllers {} run an earlier release. Upgraded agents work alone until those are upgraded too",
                    older);
        }
    }

    /** What would hinder every leader is not held against this one, unless it is seen to be at fault too. */
    private Succession.Service service(ReplicaStatus status, int reachedCount, long nowNanos) {
        long syncNanos = majoritySyncNanos(status);
        boolean disksSlow = syncNanos >= SYNC_ENDS_LEASES_NANOS;
        boolean allHindered = hindered.getAndSet(false) || disksSlow;
        boolean atFault =
                plannerLate.getAndSet(false) || 2 * distant.at(nowNanos).cardinality() > reachedCount;
        if (messagesTakenLate.getAndSet(0) >= OVERLOAD_MESSAGES_PER_LOOK) {
            overloadedUntilLook = looks + OVERLOAD_LOOKS;
        }
        Succession.Service service = new Succession.Service(
                stalled.stream().anyMatch(part -> !waitsForDisks(part, syncNanos)),
                reachedCount,
                served.at(nowNanos).cardinality(),
                (allHindered && !atFault) || looks < overloadedUntilLook);
        if (disksSlow && !atFault && service.served() < reachedCount && looks >= nextWarningLook) {
            nextWarningLook = looks + LOOKS_BETWEEN_WARNINGS;
            LOG.warn(
                    "Commits wait {} ms for the replicas' disks, and {} of {} agents hold a lease. No other leader would do better",
                    TimeUnit.NANOSECONDS.toMillis(syncNanos),
                    service.served(),
                    reachedCount);
        }
        return service;
    }

    /** How long the quickest majority of disks takes to sync, or 0 if no majority has said. */
    private long majoritySyncNanos(ReplicaStatus own) {
        return LongStream.concat(
                        LongStream.of(own.syncNanos()),
                        notes.values().stream().flatMapToLong(note -> note.syncNanos().stream()))
                .sorted()
                .skip(replicaCount / 2)
                .findFirst()
                .orElse(0);
    }

    private boolean waitsForDisks(String part, long syncNanos) {
        return (part.equals(renewals.name) && syncNanos >= SYNC_STOPS_RENEWALS_NANOS)
                || (part.equals(applying.name) && syncNanos >= SYNC_STALLS_LOG_NANOS);
    }

    private void findStalls(ReplicaStatus status) {
        if (status.appliedIndex() != appliedIndex || appliedIndex >= status.lastIndex()) {
            appliedIndex = status.appliedIndex();
            applying.step();
        }
        if (status.role() != ReplicaStatus.Role.LEADER) {
            renewals.step();
        }
        List<String> found = new ArrayList<>();
        for (Progress part : parts) {
            if (part.look()) {
                found.add(part.name);
            }
        }
        // A replica that knows no leader can apply nothing, and says so in its own way.
        if (status.leader().isEmpty()) {
            found.remove(applying.name);
        }
        if (found.isEmpty() && isStalled()) {
            LOG.info("Nothing is stalled any longer");
        } else if (!found.equals(stalled)) {
            LOG.warn("Stalled for a second: {}", String.join(", ", found));
        }
        stalled = found;
        shards.forEach(Shard::ask);
    }

    private void compareNotes(ReplicatedLog log, ReplicaStatus status, BitSet own) {
        Fitness fitness = Fitness.newBuilder()
                .setFit(status.caughtUp() && !isStalled())
                .setRunning(stalled.stream().allMatch(applying.name::equals))
                .setCopes(succession.copes())
                .setAuthoritySeconds(authoritySeconds)
                .setSyncNanos(status.syncNanos())
                .setFeatureLevel(FeatureLevel.NEWEST)
                .setLeaderless(status.leader().isEmpty())
                .setReached(ByteString.copyFrom(own.toByteArray()))
                .build();
        log.exchangeNotes(fitness.toByteArray()).forEach(this::takeNote);
        notes.values().removeIf(note -> looks - note.look() > LOOKS_PER_SECOND);
        BitSet all = (BitSet) own.clone();
        notes.values().forEach(note -> all.or(note.reached()));
        reachedByAny = all;
    }

    private void takeNote(int replica, byte[] bytes) {
        try {
            Fitness its = Fitness.parseFrom(bytes);
            notes.put(
                    replica,
                    new Note(
                            its.getFeatureLevel(),
                            its.getFit(),
                            its.getRunning(),
                            its.getCopes(),
                            its.getAuthoritySeconds(),
                            BitSet.valueOf(its.getReached().toByteArray()),
                            its.getLeaderless() ? OptionalLong.empty() : OptionalLong.of(its.getSyncNanos()),
                            looks));
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Ignoring a note of controller{}: {}", replica, e.getMessage());
        }
    }
}
