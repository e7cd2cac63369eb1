package io.foreflow.protocol.roster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.Chores.Step;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Gate;
import io.foreflow.wire.roster.RosterQuestion;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node refuse whomever the replicated log shuts out. All that the node stores may have gone back, so from its start until
 * it has heard the roster, its ports admit no other host or switch.
 */
public final class RosterWatch implements AutoCloseable {
    /** After this, an operator gets in even if no leader has answered, since that is when one is needed. */
    private static final long OPERATOR_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RETRY_MAX_MILLIS = 30_000;
    private static final long LEASE_LOOK_MILLIS = 250;
    private static final Logger LOG = LoggerFactory.getLogger(RosterWatch.class);

    /** Once it has been closed, it ignores work, such as being closed again. */
    private final ScheduledExecutorService thread =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("roster", true), new DiscardPolicy());

    /** Apart, since a question may wait long for a leader that has fallen silent. */
    private final ScheduledExecutorService leaseThread = Chores.thread("roster-lease");

    private final Network network;
    private final IntSupplier guide;
    private final Supplier<Optional<String>> trouble;
    private final RosterClient client;
    private final Runnable look;
    private Optional<Roster> heard = Optional.empty();
    private long waitMillis = 250;
    private Future<?> nextLook = CompletableFuture.completedFuture(null);
    private boolean unanswered;

    /** The lease's thread's. */
    private int lastGuide = -1;

    private volatile boolean hasAsked;
    private volatile Optional<String> refusal = Optional.empty();

    RosterWatch(
            Network network, RosterClient client, IntSupplier guide, Step step, Supplier<Optional<String>> trouble) {
        this.network = network;
        this.guide = guide;
        this.trouble = trouble;
        this.client = client;
        this.look = Chores.guarded("Asking for the roster", () -> look(step));
    }

    /**
     * For a node of a topology file. It does nothing without TLS or without controllers.
     *
     * @param guide the controller whose lease the node holds, or -1
     */
    public static RosterWatch start(Network network, List<Address> controllers, IntSupplier guide) {
        RosterClient client = new RosterClient(controllers, Roster.EMPTY);
        RosterWatch watch = new RosterWatch(
                network,
                client,
                guide,
                () -> client.ask(network.certificates().orElseThrow(), RosterQuestion.newBuilder()),
                Optional::empty);
        return network.certificates().isPresent() && !controllers.isEmpty() ? watch.start() : watch;
    }

    /** Call it before the node opens a port. */
    RosterWatch start() {
        long startNanos = System.nanoTime();
        doubt(network, () -> hasAsked || System.nanoTime() - startNanos > OPERATOR_WAIT_NANOS);
        thread.execute(this::run);
        Chores.repeat(leaseThread, 0, LEASE_LOOK_MILLIS, "Following the lease", this::followLease);
        return this;
    }

    /** Until {@link #heed}, the node's ports admit only itself, controllers and, when this says so, operators. */
    public static void doubt(Network network, BooleanSupplier admitsOperators) {
        Optional<NodeId> self = network.certificates().flatMap(own -> Certificates.nodeOf(own.own()));
        Predicate<NodeId> admitted = node -> self.equals(Optional.of(node))
                || node.role() == NodeId.Role.CONTROLLER
                || (node.role() == NodeId.Role.OPERATOR && admitsOperators.getAsBoolean());
        network.guardBy((peer, door) -> door != Gate.Door.VISIT
                        || Certificates.nodeOf(peer).filter(admitted).isPresent()
                ? Optional.empty()
                : Optional.of("must wait until a leader has told this node who is shut out"));
    }

    public static void heed(Network network, Roster roster) {
        network.learnTrust(roster.policy().getTrust());
        network.guardBy((peer, door) -> door == Gate.Door.ROSTER ? Optional.empty() : roster.objectionTo(peer));
    }

    /** Why the leader last turned this node away, unless it has taken it since, or what else threatens its place. */
    public Optional<String> refusal() {
        return refusal.or(trouble);
    }

    @Override
    public void close() {
        leaseThread.shutdownNow();
        thread.execute(() -> {
            client.close();
            thread.shutdownNow();
        });
    }

    /** Whether it has been closed, and its last question is over. */
    public boolean hasEnded() {
        return thread.isShutdown();
    }

    private void run() {
        // Until there is an answer, each try costs every controller a handshake.
        waitMillis = Math.max(waitMillis, Math.min(2 * waitMillis, RETRY_MAX_MILLIS));
        look.run();
        hasAsked = true;
        if (guide.getAsInt() >= 0) {
            waitMillis = client.period().toMillis();
        }
        nextLook = thread.schedule(this::run, waitMillis, TimeUnit.MILLISECONDS);
    }

    private void followLease() {
        int leader = guide.getAsInt();
        client.turnTo(leader);
        if (leader >= 0 && leader != lastGuide) {
            thread.execute(() -> {
                if (unanswered && nextLook.cancel(false)) {
                    run();
                }
            });
        }
        lastGuide = leader;
    }

    private void look(Step step) {
        unanswered = true;
        try {
            step.take();
            unanswered = false;
            waitMillis = client.period().toMillis();
            refusal = Optional.empty();
        } catch (RosterClient.RefusedException | BadInputException e) {
            Optional<String> cause = Optional.of(String.valueOf(e.getMessage()));
            if (!cause.equals(refusal)) {
                LOG.error("This node is refused: {}", e.getMessage());
            }
            refusal = cause;
        } catch (IOException e) {
            // The node's lease tells of that.
            LOG.debug("Cannot ask for the roster: {}", e.getMessage());
        } finally {
            if (client.hasBeenAnswered() && !heard.equals(Optional.of(client.roster()))) {
                heed(network, client.roster());
                heard = Optional.of(client.roster());
            }
        }
    }
}
