package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.foreflow.hook.protocol.Events;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All that one JVM's hook remembers, with or without an agent. Each change and the event that tells of it happen under one
 * lock, so a new agent's replay and the events after it fit together. For a chunk that lock is its stream's, which threads
 * do not share, and otherwise the book's. Nothing waits for a pipe while it holds either.
 */
public final class Book {
    static final Events NOBODY = new Events() {};

    private static final long COMPLAINT_GAP_NANOS = SECONDS.toNanos(10);

    final LongSupplier clockNanos;

    /** For open streams and held requests. The rest of the hook's memory is sized from it. */
    final long budgetBytes;

    private final Consumer<String> log;
    private final AtomicLong spentBytes = new AtomicLong();
    private final AtomicLong numbers = new AtomicLong();
    private final Map<Long, Gate> gates = new ConcurrentHashMap<>();
    private final Map<Long, Stream> streams = new ConcurrentHashMap<>();
    private final Map<String, Consumer<Events>> standing = new LinkedHashMap<>();
    private final Set<String> crowded = ConcurrentHashMap.newKeySet();
    private final Calls lasting;
    private final Calls sentEarlier;
    private final AtomicBoolean mayBeHolding = new AtomicBoolean();
    private final AtomicBoolean mayBeMarked = new AtomicBoolean();
    private volatile Events agent = NOBODY;
    private volatile boolean wasScheduled;
    private volatile Lease lease = Lease.NONE;
    private long complainedNanos;
    private @Nullable Thread logging;
    private volatile @Nullable Thread enforcer;

    public Book(long budgetBytes, LongSupplier clockNanos, Consumer<String> log) {
        this.budgetBytes = budgetBytes;
        this.clockNanos = clockNanos;
        this.log = log;
        lasting = new Calls(budgetBytes / 32);
        sentEarlier = new Calls(budgetBytes / 8);
        complainedNanos = clockNanos.getAsLong() - COMPLAINT_GAP_NANOS;
    }

    public void release(String name) {
        stand("release", to -> to.release(name));
    }

    public void serving(String framework, String version) {
        log.accept("serving " + framework + " " + version);
        stand(framework + " " + version, to -> to.serving(framework, version));
    }

    public void standAside(String framework, String why) {
        log.accept("leaving " + framework + " alone: " + why);
        stand(framework + " " + why, to -> to.stoodAside(framework, true, why));
    }

    public void steersTasks() {
        stand("steers tasks", Events::steersTasks);
    }

    public synchronized void steeredBlocks(long reads, long replicas) {
        agent.steeredBlocks(reads, replicas);
    }

    /** Part of a server is left alone. A cause that strikes every connection must not flood the server's log. */
    public synchronized void complain(String framework, String why) {
        long nowNanos = clockNanos.getAsLong();
        if (nowNanos - complainedNanos < COMPLAINT_GAP_NANOS) {
            return;
        }
        complainedNanos = nowNanos;
        stand(framework + " in part", to -> to.stoodAside(framework, false, why));
        // The caller is a server's thread, and the log may lie on a disk that hangs.
        if (logging == null || !logging.isAlive()) {
            logging = Link.newThread(
                    "foreflow-hook-log", () -> log.accept("leaving part of " + framework + " alone: " + why));
            logging.start();
        }
    }

    /**
     * For a server that refuses clients beyond a limit, which is 0 if it has none. Those that are held stay longer, so from half
     * of the limit on, none is.
     */
    public void countClients(String framework, int clients, int limit) {
        if (limit <= 0 || 2L * clients <= limit) {
            crowded.remove(framework);
        } else if (crowded.add(framework)) {
            gates.values().forEach(Gate::poke);
            if (hasActiveAgent()) {
                complain(framework, "nothing is held while the server has over half of its " + limit + " clients");
            }
        }
    }

    /** Whether the agent did more than watch when it was last heard. */
    public boolean hasActiveAgent() {
        return lease.asksForHolds();
    }

    public boolean isCrowded(String framework) {
        return crowded.contains(framework);
    }

    /** Later agents hear the latest news of each subject. A NodeManager may run several versions of Spark's service. */
    private synchronized void stand(String subject, Consumer<Events> news) {
        standing.put(subject, news);
        news.accept(agent);
    }

    /** Returns what must reach the agent before all that is told to {@code next}. New streams wait for this, so it copies no call. */
    synchronized Queue<Consumer<Events>> meet(Events next) {
        long nowNanos = clockNanos.getAsLong();
        Queue<Consumer<Events>> replay = new ArrayDeque<>(standing.values());
        for (Calls.Call call : lasting.oldestFirst()) {
            replay.add(to -> to.accepted(call.framework, NANOSECONDS.toMillis(nowNanos - call.atNanos), call.bytes));
        }
        for (Calls.Call call : sentEarlier.oldestFirst()) {
            replay.add(to -> to.sentEarlier(
                    call.framework, NANOSECONDS.toMillis(nowNanos - call.atNanos), call.chunks, call.bytes));
        }
        gates.values().forEach(gate -> replay.add(gate::introduceTo));
        streams.values().stream()
                .sorted((one, other) -> Long.compare(one.number, other.number))
                .forEach(stream -> replay.add(stream.introduceTo(next)));
        replay.add(Events::replayed);
        agent = next;
        return replay;
    }

    void grant(Lease next) {
        lease = next;
        // So that the new agent hears which clients are slow.
        gates.values().forEach(Gate::poke);
    }

    void agentLeft() {
        lease.end();
        lease = Lease.NONE;
        synchronized (this) {
            agent = NOBODY;
        }
        gates.values().forEach(Gate::poke);
        gates.values().forEach(gate -> gate.mark.takeOff());
    }

    /** Ends whatever the lease no longer covers. */
    void enforceLease() {
        enforcer = Thread.currentThread();
        long nowNanos = clockNanos.getAsLong();
        lease.look(nowNanos);
        if (!lease.allowsHolds(nowNanos) && mayBeHolding.getAndSet(false)) {
            gates.values().forEach(Gate::poke);
        }
        if (!lease.allowsMarks(nowNanos) && mayBeMarked.getAndSet(false)) {
            gates.values().forEach(gate -> gate.mark.takeOff());
        }
    }

    /** Whether nothing can need {@link #enforceLease} before its thread is unparked. */
    boolean mayEnforcerSleep() {
        return !lease.asksForHolds() && !mayBeHolding.get() && !mayBeMarked.get();
    }

    void wakeEnforcer() {
        LockSupport.unpark(enforcer);
    }

    void noteHolding() {
        note(mayBeHolding);
    }

    void noteMarked() {
        note(mayBeMarked);
    }

    private void note(AtomicBoolean needsLease) {
        if (!needsLease.get()) {
            needsLease.set(true);
            wakeEnforcer();
        }
    }

    Lease lease() {
        return lease;
    }

    public boolean hasAgent() {
        return agent != NOBODY;
    }

    @Nullable
    Gate gate(long number) {
        return gates.get(number);
    }

    @Nullable
    Stream stream(long number) {
        return streams.get(number);
    }

    long nextNumber() {
        return numbers.incrementAndGet();
    }

    /** One client cannot take all the room from the others. */
    public boolean spend(long bytes, long clientsBytes) {
        if (clientsBytes + bytes > budgetBytes / 4) {
            return false;
        }
        if (spentBytes.addAndGet(bytes) <= budgetBytes) {
            return true;
        }
        refund(bytes);
        return false;
    }

    /** For what cannot be refused. Whoever calls this has asked {@link #hasRoom} first. */
    public void charge(long bytes) {
        spentBytes.addAndGet(bytes);
    }

    public void noteScheduled() {
        wasScheduled = true;
    }

    /** Whether any agent has scheduled one of the server's answers, and so may have read others ahead. */
    public boolean wasScheduled() {
        return wasScheduled;
    }

    public boolean hasRoom() {
        return spentBytes.get() < budgetBytes;
    }

    public void refund(long bytes) {
        spentBytes.addAndGet(-bytes);
    }

    long spentBytes() {
        return spentBytes.get();
    }

    public synchronized void accepted(String framework, byte[] call, boolean lasts) {
        if (lasts) {
            lasting.add(new Calls.Call(framework, clockNanos.getAsLong(), 0, call));
        }
        agent.accepted(framework, 0, call);
    }

    synchronized void opened(Stream stream) {
        if (gates.put(stream.gate.number, stream.gate) == null) {
            stream.gate.introduceTo(agent);
        }
        streams.put(stream.number, stream);
        stream.introduceTo(agent).accept(agent);
    }

    synchronized void ended(Stream stream) {
        stream.ended = true;
        streams.remove(stream.number);
        if (stream.sent > 0) {
            sentEarlier.add(new Calls.Call(stream.gate.framework, clockNanos.getAsLong(), stream.sent, stream.call));
        }
        agent.ended(stream.number);
    }

    synchronized void closed(Gate gate) {
        if (gates.remove(gate.number) != null) {
            agent.disconnected(gate.number);
        }
    }

    /** For news of an open connection that changes nothing in the book. */
    synchronized void tell(Gate gate, Consumer<Events> news) {
        if (gates.containsKey(gate.number)) {
            news.accept(agent);
        }
    }
}
