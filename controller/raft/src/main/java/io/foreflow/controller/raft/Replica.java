package io.foreflow.controller.raft;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.disk.DiskStorage;
import io.foreflow.controller.raft.logic.Loop;
import io.foreflow.controller.raft.logic.RaftTiming;
import io.foreflow.controller.raft.logic.ReplicaLogic;
import io.foreflow.controller.raft.logic.StoredState;
import io.foreflow.controller.raft.net.PeerLinks;
import io.foreflow.controller.raft.net.PeerServer;
import io.foreflow.wire.replica.Hello;
import io.foreflow.wire.replica.PeerMessage;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** A running replica: {@link ReplicaLogic} with real threads, sockets and files. */
public final class Replica extends ReplicaLogic {
    private final Deque<Runnable> closers;

    private Replica(
            ReplicaConfig config,
            StoredState stored,
            StateMachine machine,
            Environment world,
            Deque<Runnable> closers) {
        super(config.id(), config.peers(), RaftTiming.standard(config.electionTimeout()), stored, machine, world);
        this.closers = closers;
        closers.push(super::close);
    }

    /**
     * Returns once the disk is read and the port is open. The replica takes part when its peers have answered.
     *
     * @param onFailure is told why the replica has stopped for good, such as a full disk. It must not block
     */
    public static Replica start(
            ReplicaConfig config, Network network, StateMachine machine, Consumer<Throwable> onFailure) {
        Deque<Runnable> closers = new ArrayDeque<>();
        try {
            DiskStorage storage = new DiskStorage(config.directory(), config.quota());
            closers.push(storage::close);
            PeerLinks links = new PeerLinks(network, config.id(), config.peers(), config.electionTimeout());
            closers.push(links::close);
            Worker applyThread = new Worker("replica-apply");
            closers.push(applyThread::finish);
            Worker loop = new Worker("replica-raft");
            closers.push(loop::finish);
            Environment world = new Environment(
                    loop,
                    applyThread,
                    storage,
                    links,
                    new SecureRandom(),
                    System::nanoTime,
                    InstantSource.system(),
                    onFailure);
            Replica replica = new Replica(config, storage.recover(), machine, world, closers);
            PeerServer server = new PeerServer(config.id(), config.peers().size(), new Inbox(config, network, replica));
            closers.push(server::close);
            server.listen(network, listenAddress(config));
            storage.prepare();
            storage.watch(replica::storageFailed);
            links.start(replica::dismissed, replica::nameArrived);
            replica.start();
            return replica;
        } catch (RuntimeException e) {
            closers.forEach(Runnable::run);
            throw e;
        }
    }

    /** Installers often map a machine's own name to loopback, where peers on other machines could never connect. */
    private static Address listenAddress(ReplicaConfig config) {
        Address own = config.peers().get(config.id());
        if (!own.isLoopback() || config.peers().stream().allMatch(Address::isLoopback)) {
            return own;
        }
        LoggerFactory.getLogger(Replica.class)
                .warn(
                        "{} is a loopback address on this machine, and other replicas are not, so this one listens on every address",
                        own);
        return new Address("0.0.0.0", own.port());
    }

    /** Waits for the replica's threads, so never call it from one of them. */
    @Override
    public synchronized void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    private record Inbox(ReplicaConfig config, Network network, ReplicaLogic logic) implements PeerServer.Listener {
        @Override
        public boolean received(int replica, PeerMessage message) {
            return logic.receive(replica, message);
        }

        @Override
        public void disconnected(int replica, long incarnation) {
            logic.disconnected(replica, incarnation);
        }

        @Override
        public CompletableFuture<Void> move(int replica, Address address) {
            if (replica < 0 || replica >= config.peers().size() || replica == config.id()) {
                throw new IllegalArgumentException("replica " + replica + " is not a peer of this one");
            }
            network.requireAllowed(address);
            return logic.move(replica, address);
        }

        @Override
        public Hello.Standing standing() {
            ReplicaStatus status = logic.status();
            return Hello.Standing.newBuilder()
                    .setRole(status.role().name().toLowerCase(Locale.ROOT))
                    .setTerm(status.term())
                    .setAppliedIndex(status.appliedIndex())
                    .addAllAwaited(status.awaited())
                    .addAllGenerations(logic.generations())
                    .setCluster(logic.clusterName())
                    .addAllPeers(config.peers().stream().map(Address::toString).toList())
                    .build();
        }
    }

    /** One thread, which drops what it is given after it has finished. */
    private static final class Worker implements Loop {
        private final ScheduledThreadPoolExecutor executor;

        Worker(String name) {
            executor = new ScheduledThreadPoolExecutor(
                    1, new DefaultThreadFactory(name, true), new ThreadPoolExecutor.DiscardPolicy());
            executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        }

        @Override
        public void execute(Runnable task) {
            executor.execute(task);
        }

        @Override
        public void schedule(Runnable task, long delayNanos) {
            executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        }

        void finish() {
            executor.shutdown();
            try {
                executor.awaitTermination(1, TimeUnit.MINUTES);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
