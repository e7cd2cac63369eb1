package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.kubernetes.Pods;
import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.agent.session.Failures;
import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.Timers;
import io.foreflow.agent.tables.Tables;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.hook.door.HookDoor;
import io.foreflow.hook.door.HookLink;
import io.foreflow.hook.door.HookListener;
import io.foreflow.hook.door.Offers;
import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.protocol.Orders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Makes the hooks on this host a source for the session, and keeps their leases. The event loop owns it. */
public final class Hooks {

    /** The scheduler's and the session's limits come first, as only they know which request should go. */
    private static final Duration HOLD_LIMIT = Duration.ofMillis(Orders.LIMIT_MILLIS_MAX);

    /** For fetches that are held, timed or steered. A busy server would otherwise wake the agent for each block. */
    private static final int EAGER_GATHER_MILLIS = 2;

    private static final int IDLE_GATHER_MILLIS = 20;

    /** About 500 a second. */
    static final int BUSY_ANSWERS = 25;

    final Session session;
    final Timers timers;
    final Paths paths;
    final ServiceWatch services = new ServiceWatch();
    final Tables tables;
    final Endings endings;
    final Failures unmanaged;
    final UnsteeredTasks unsteeredTasks = new UnsteeredTasks();

    /** Counts the seconds in which maps wrote outputs, by whether any hook could show their fetches. */
    private final Failures unhooked;

    private long outputs;
    final long heapBytes;

    private final Set<Hook> connected = new CopyOnWriteArraySet<>();
    private final Map<Hook, HookLink> links = new ConcurrentHashMap<>();
    private final Map<String, Long> letGo = new TreeMap<>();
    private final Starvation starvation;
    private final Allowance heap;
    /** Jobs together get half, and one user's a third of that, so that a shuffle service always has room. */
    private final Allowance guestsHeap;

    private final Map<Integer, Allowance> heapByGuest = new HashMap<>();
    private volatile String directory = "";
    private volatile Supplier<Optional<String>> doorProblem = Optional::empty;
    private volatile BooleanSupplier hasDoor = () -> false;
    private boolean schedulesTables = true;
    private long refusedStreams;
    private long steeredReads;
    private long steeredReplicas;

    public Hooks(
            Session session, Timers timers, Paths paths, Tables tables, long heapBytes, LongSupplier coreWaitNanos) {
        this.starvation = new Starvation(coreWaitNanos, timers.nanoTime());
        this.session = session;
        this.timers = timers;
        this.paths = paths;
        this.tables = tables;
        this.endings = new Endings(timers);
        this.unmanaged = new Failures(timers::nanoTime);
        this.unhooked = new Failures(timers::nanoTime);
        this.heapBytes = heapBytes;
        this.heap = new Allowance(heapBytes);
        this.guestsHeap = heap.part(heapBytes / 2);
        for (Reason reason : Reason.values()) {
            letGo.put(nameOf(reason), 0L);
        }
        session.restUnless(this::needsTicks);
    }

    /**
     * Starts answering hooks. It blocks, so never call it on the loop.
     *
     * @param disks the framework's local directories
     * @param stopped when to leave the directory to the next agent, which may start before this process has ended
     */
    public HookDoor open(Path at, List<Path> disks, HookDoor.Loop loop, CompletableFuture<?> stopped) {
        try {
            Porter porter = new Porter(at, disks);
            HookDoor door = HookDoor.open(at, terms(loop, link -> {
                Hook hook = admit(link.orders(), link.uid(), porter.trusts(link.uid()), session.adapter()::callsOf);
                links.put(hook, link);
                return hook;
            }));
            ScheduledExecutorService rounds = Chores.thread("hook-porter");
            Chores.repeat(rounds, 0, Porter.LOOK_MILLIS, "Checking the hooks' directory", () -> review(porter));
            stopped.thenRun(rounds::shutdown).thenRun(() -> close(door));
            directory = at.toString();
            hasDoor = () -> !stopped.isDone() && door.problem().isEmpty();
            doorProblem = () -> door.problem().or(porter::problem);
            return door;
        } catch (IOException e) {
            BadInputException refusal = BadInputException.ofFile("cannot meet hooks at " + at, e);
            doorProblem = () -> Optional.ofNullable(refusal.getMessage());
            throw refusal;
        }
    }

    /** Also meets a hook in each pod. A pod chooses its own user, so none of them is trusted. */
    public void visit(Pods pods, HookDoor.Loop loop, CompletableFuture<?> stopped) {
        Offers offers = new Offers(pods::hookDirectories, pod -> {
            Function<String, Optional<Calls>> calls = session.adapter().callsOfPod(pod);
            return terms(loop, link -> admit(link.orders(), link.uid(), false, calls));
        });
        stopped.thenRun(offers::close);
    }

    private static HookDoor.Terms terms(HookDoor.Loop loop, Function<HookLink, HookListener> onHook) {
        return new HookDoor.Terms(Duration.ofNanos(HoldLimit.QUIET_NANOS), HOLD_LIMIT, loop, onHook);
    }

    /** A hook whose user has gained or lost a disk is sent away. It knocks again, and repeats all that it knows. */
    private void review(Porter porter) {
        porter.look();
        links.forEach((hook, link) -> {
            if (hook.state.status().trusted() != porter.trusts(hook.uid)) {
                link.close();
            }
        });
    }

    /**
     * Renews the leases. The session calls it from the thread that runs the scheduler, so whatever stops that thread frees every
     * request.
     */
    public void tick() {
        schedulesTables = tables.isActive();
        for (Hook hook : connected) {
            if (hook.hasReplayed()) {
                renew(hook);
            }
        }
        services.roundEnded(timers.nanoTime());
        session.adapter().gatherFor(isSteering() ? 0 : Session.TICK_NANOS);
    }

    public HookStatus status() {
        return new HookStatus(
                directory,
                servers(),
                new TreeMap<>(letGo),
                refusedStreams,
                unmanaged.subjects(),
                unsteeredTasks.reasons(timers.nanoTime()),
                steersTasks(),
                steeredReads,
                steeredReplicas);
    }

    /** Where executors have no service, no hook is connected between jobs. */
    private boolean steersTasks() {
        return connected.stream().anyMatch(Hook::isSteeringTasks)
                || (!hasShuffleServer() && unsteeredTasks.wereLatelySteered(timers.nanoTime()));
    }

    /** Safe from any thread. */
    public List<HookStatus.Server> servers() {
        return connected.stream()
                .filter(Hook::hasReplayed)
                .map(hook -> hook.state.status())
                .toList();
    }

    /** Whether the door is this agent's, so that it may leave advice there. Safe from any thread. */
    public boolean hasDoor() {
        return hasDoor.getAsBoolean();
    }

    /** Why no hook can connect. Safe from any thread. */
    public Optional<String> doorProblem() {
        return doorProblem.get();
    }

    /** Why the shuffle service seems to be down. */
    public Optional<String> serviceProblem() {
        return services.problem();
    }

    /** Why a trusted hook leaves a whole server alone. Safe from any thread. */
    public Optional<String> problem() {
        return servers().stream()
                .filter(HookStatus.Server::trusted)
                .flatMap(server -> server.stoodAside().stream()
                        .filter(HookStatus.Aside::wholly)
                        .map(aside -> "that of process " + server.pid() + " " + aside.describe()))
                .findFirst();
    }

    /** Whose fetches stay unmanaged. Safe from any thread. */
    public Optional<String> unmanagedProblem() {
        return unmanaged.describe(
                "those of %s, whose files the agent cannot find, read or make room for. Run foreflow doctor");
    }

    /** Takes how many map outputs the agent knows, about once a second. */
    public void sampled(long knownOutputs) {
        if (knownOutputs > outputs && session.mode() != Mode.PASS_THROUGH) {
            unhooked.count(Failures.UNKNOWN, hasShuffleServer());
        }
        outputs = knownOutputs;
    }

    /** Whether jobs shuffle on this host with no hook. Safe from any thread. */
    public Optional<String> absenceProblem() {
        return unhooked.describe("maps write outputs here, and no shuffle server has a hook. Run foreflow doctor")
                .filter(cause -> !hasShuffleServer());
    }

    /** Safe from any thread. */
    public boolean hasNameNode() {
        return servers().stream().anyMatch(HookStatus.Server::isNameNode);
    }

    /** A trusted hook that stands aside counts, since {@link #problem} names it. */
    private boolean hasShuffleServer() {
        return servers().stream()
                .anyMatch(server ->
                        server.showsFetches() || (server.trusted() && server.isAside() && !server.isOfHdfs()));
    }

    /** Whether any hook is a job's. */
    public boolean hasGuests() {
        return connected.stream()
                .map(hook -> hook.state.status())
                .anyMatch(server -> !server.trusted() && !server.isOfHdfs());
    }

    public int connections() {
        return connected.stream().mapToInt(Hook::connections).sum();
    }

    Hook admit(Orders orders, int uid, boolean trusted, Function<String, Optional<Calls>> calls) {
        Allowance users = trusted ? heap : heapByGuest.computeIfAbsent(uid, guest -> guestsHeap.part(heapBytes / 6));
        Hook hook = new Hook(this, orders, uid, trusted, users.part(heapBytes), calls);
        connected.add(hook);
        return hook;
    }

    void closed(Hook hook) {
        connected.remove(hook);
        links.remove(hook);
        services.left(hook);
        heapByGuest.keySet().removeIf(uid -> connected.stream().noneMatch(other -> other.uid == uid));
    }

    private boolean needsTicks() {
        for (Hook hook : connected) {
            if (hook.renewals.isLeased() || mayHold(hook) || mayMark(hook)) {
                return true;
            }
        }
        return false;
    }

    /** A hold that the agent would end at once only adds a round trip, unless it lets a mark go on first. */
    private boolean mayHold(Hook hook) {
        return session.isActive()
                && ((hook.hasDataNode() && schedulesTables)
                        || (hook.mayServeShuffles()
                                && (!session.scheduler().wouldHoldNothing() || hasTransfersUnderWay())));
    }

    /** While all seems cached, the scheduler follows only the fetches that may be large. */
    private boolean hasTransfersUnderWay() {
        return (paths.hasMarks() || session.isFollowingFetches()) && isSteering();
    }

    private boolean mayMark(Hook hook) {
        return hook.mayServeShuffles() && paths.hasMarks();
    }

    void renew(Hook hook) {
        boolean isBusy = hook.takeRecentAnswers(timers.nanoTime()) >= BUSY_ANSWERS;
        renew(hook, isBusy);
        if (hook.renewals.isLeased() && (!hook.isIdle(timers.nanoTime()) || mayMark(hook))) {
            // Twice a tick, so that the lease outlasts a turn of the loop, or a collection, of 80 ms.
            timers.after(
                    timers.untilRoundNanos(Session.TICK_NANOS / 2),
                    () -> renew(hook, isBusy || hook.recentAnswers() >= BUSY_ANSWERS));
        }
    }

    /** Where all seems cached, only the longest blocks are still read ahead. A busy server's are mostly short. */
    private void renew(Hook hook, boolean isBusy) {
        boolean holds = session.isActive()
                && !starvation.isStarved(timers.nanoTime())
                && mayHold(hook)
                && !(session.scheduler().hasNothingToGain() && isBusy);
        boolean isEager = session.mode() == Mode.OBSERVE || (isSteering() && mayHold(hook));
        // A quiet server's calls come at once even if they are not held, since a job may delete the files as soon as it
        // has them.
        boolean isPrompt = !isBusy && (holds || (session.isActive() && hook.mayServeShuffles()));
        int gatherMillis = isPrompt ? 0 : holds || isEager ? EAGER_GATHER_MILLIS : IDLE_GATHER_MILLIS;
        long nowNanos = timers.nanoTime();
        hook.marks.renew(nowNanos);
        hook.renewals.renew(holds, mayMark(hook), gatherMillis, nowNanos);
    }

    /** Only a path must be chosen in the few milliseconds between a reducer's start and its requests. */
    private boolean isSteering() {
        return session.isActive() && paths.areMarked() && session.scheduler().expectsTransfers(session.nowNanos());
    }

    void letGo(Reason reason) {
        letGo.merge(nameOf(reason), 1L, Long::sum);
    }

    void steeredBlocks(long reads, long replicas) {
        steeredReads += reads;
        steeredReplicas += replicas;
    }

    void refusedStream() {
        refusedStreams++;
    }

    private static void close(HookDoor door) {
        try {
            door.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String nameOf(Reason reason) {
        return reason.name().toLowerCase(Locale.ROOT);
    }
}
