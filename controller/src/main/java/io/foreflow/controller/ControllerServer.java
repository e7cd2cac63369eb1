package io.foreflow.controller;

import io.foreflow.consensus.ReplicatedLog;
import io.foreflow.core.history.History;
import io.foreflow.core.model.Topology;
import io.foreflow.core.net.Network;
import io.foreflow.core.settings.Address;
import io.foreflow.planner.Planner;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a {@link Controller} its threads and its port. */
public final class ControllerServer implements AutoCloseable {
    private static final int HOSTS_PER_LANE = 300;
    private static final int LANES_MAX = 12;
    private static final int ERRANDS_MAX = 64;

    private final List<EventExecutor> threads = new ArrayList<>();
    private final Queue<Runnable> errands = new ArrayBlockingQueue<>(ERRANDS_MAX);
    private final EventLoopGroup loops;
    private final Controller controller;
    private volatile @Nullable Thread planning;
    private volatile boolean closed;

    public ControllerServer(
            Topology topology, Supplier<Planner> planners, long transfersMax, History history, MeterRegistry registry) {
        int cores = Runtime.getRuntime().availableProcessors();
        int lanes = Math.min(topology.hosts().size() / HOSTS_PER_LANE, Math.min(cores / 2, LANES_MAX));
        this.loops = Network.eventLoops("lane", Math.max(1, lanes));
        loops.forEach(threads::add);
        this.controller = new Controller(new Controller.Parts(
                topology,
                planners,
                transfersMax,
                threads,
                () -> LockSupport.unpark(planning),
                System::nanoTime,
                history,
                registry));
    }

    public Controller controller() {
        return controller;
    }

    /** Starts the planning thread, over the log whose state machine is {@link #controller}. */
    public void plan(ReplicatedLog log, Consumer<Throwable> onFailure) {
        Thread thread = new Thread(
                () -> {
                    while (!closed) {
                        Runnable errand = errands.poll();
                        if (errand != null) {
                            errand.run();
                        }
                        if (!controller.runCycle(log)) {
                            LockSupport.parkNanos(Controller.ROUND_NANOS);
                        }
                    }
                },
                "planning");
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failed, cause) -> onFailure.accept(cause));
        planning = thread;
        thread.start();
    }

    /** Runs a short task between two cycles. Throws if many are waiting. */
    void onPlanningThread(Runnable errand) {
        errands.add(errand);
        LockSupport.unpark(planning);
    }

    /** Blocks until bound. */
    public Channel listen(Network network, Address address) {
        return network.listen(
                loops,
                address,
                channel -> PeerHandler.attach(channel, controller.lanes().get(threads.indexOf(channel.eventLoop()))));
    }

    @Override
    public void close() {
        closed = true;
        Thread thread = planning;
        if (thread != null) {
            LockSupport.unpark(thread);
            try {
                thread.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
