package io.foreflow.protocol.client;

import io.foreflow.common.history.History;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.protocol.receiver.ControllerLinks;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.ReceiverIo;
import io.foreflow.protocol.receiver.Safeguards;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.ToController;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Gives a {@link Receiver} sockets and a timer, on one event loop. */
final class Connections implements ControllerLinks {
    /** Receivers on one loop wake together. Netty spins through the last half millisecond before each deadline. */
    private static final long TICK_GRID_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    // A tick is about 50 ms. By the first of these a lost leader's successor has spoken, so a failover costs no probes.
    private static final int SILENT_TICKS_BEFORE_PROBES = 7;
    private static final int SILENT_TICKS_BEFORE_DETOUR = 10;

    private static final SecureRandom SEEDS = new SecureRandom();

    private final EventLoop loop;
    private final ControllerAccess access;
    private final long home;
    private final List<ControllerConnection> controllers = new ArrayList<>();
    private final Runnable flush = this::flush;
    private Runnable beforeFlush = () -> {};
    private boolean flushScheduled;
    private int silentTicks;
    private volatile boolean closed;
    private volatile int guide = -1;

    Connections(EventLoop loop, ControllerAccess access) {
        this.loop = loop;
        this.access = access;
        this.home = Home.of(access.network());
        access.controllers().forEach(access.network()::requireAllowed);
        if (!access.controllers().isEmpty()) {
            loadCiphers();
        }
    }

    ReceiverIo surroundings(History history) {
        return new ReceiverIo(
                access.controllers().size(),
                this,
                new SplittableRandom(SEEDS.nextLong()),
                history,
                Safeguards.STANDARD,
                access.topology(),
                access.ciphers());
    }

    void start(Receiver receiver, MeterRegistry registry) {
        Gauge.builder("foreflow.lease.held", receiver, held -> held.status().leased() ? 1 : 0)
                .description("1 while a controller's guidance applies")
                .register(registry);
        Gauge.builder("foreflow.lease.term", receiver, held -> held.status().term())
                .description("The term of the newest epoch accepted")
                .register(registry);
        FunctionCounter.builder(
                        "foreflow.lease.lapses", receiver, held -> held.status().lapses())
                .description("Falls back to default routing")
                .register(registry);
        FunctionCounter.builder("foreflow.epochs.refused", receiver, held -> held.status()
                        .epochsRefused())
                .description("Controller messages refused as stale")
                .register(registry);
        Gauge.builder(
                        "foreflow.lease.relayed",
                        receiver,
                        held -> isRelayed(held.status().controller()) ? 1 : 0)
                .description("1 while the session goes through one of the rack's relays")
                .register(registry);
        for (int controller = 0; controller < access.controllers().size(); controller++) {
            controllers.add(new ControllerConnection(loop, access, home, controller, receiver));
        }
        if (!controllers.isEmpty()) {
            loop.execute(() -> {
                controllers.forEach(ControllerConnection::start);
                tick(receiver);
            });
        }
    }

    /** The controller whose lease it held at the last tick, or -1. Safe from any thread. */
    int guide() {
        return guide;
    }

    /** False for -1, which is no controller. */
    boolean isRelayed(int controller) {
        return controller >= 0 && controllers.get(controller).isRelayed();
    }

    void relaysChanged(List<Address> relays) {
        controllers.forEach(each -> each.relaysChanged(access.allowed(relays)));
    }

    void close() {
        closed = true;
        if (!loop.isShuttingDown()) {
            loop.execute(() -> controllers.forEach(ControllerConnection::close));
        }
    }

    @Override
    public void send(int controller, ToController message) {
        controllers.get(controller).send(message);
        if (!ControllerLinks.canWait(message)) {
            flushSoon();
        }
    }

    /** Whatever {@code sender} sends just before each flush shares a packet with all else that is waiting. */
    void beforeEachFlush(Runnable sender) {
        beforeFlush = sender;
    }

    void flushSoon() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(flush);
        }
    }

    @Override
    public void reconnect(int controller) {
        loop.execute(controllers.get(controller)::reconnect);
    }

    /** A JVM's first use of them takes much of a lease. */
    private static void loadCiphers() {
        ExcerptCipher cipher = new ExcerptCipher(Seal.newKey());
        new Seal(Seal.newKey()).seal(new Stamp(0, 0, 0), cipher.digest(cipher.encrypt(Excerpt.getDefaultInstance())));
    }

    private void flush() {
        try {
            beforeFlush.run();
        } finally {
            flushScheduled = false;
        }
        controllers.forEach(ControllerConnection::flush);
    }

    /** When no controller is heard through the session's relay, that is likelier to be at fault than they are. */
    private void watchRelay(Receiver receiver) {
        int leader = receiver.status().controller();
        Optional<Address> relay =
                leader < 0 ? Optional.empty() : controllers.get(leader).relay();
        boolean heard = relay.isEmpty();
        for (ControllerConnection controller : controllers) {
            heard |= controller.takeHeard() && controller.relay().equals(relay);
        }
        silentTicks = heard ? 0 : silentTicks + 1;
        if (silentTicks == SILENT_TICKS_BEFORE_PROBES) {
            receiver.hastenProbes(System.nanoTime());
        } else if (silentTicks == SILENT_TICKS_BEFORE_DETOUR) {
            controllers.stream().filter(each -> each.relay().equals(relay)).forEach(ControllerConnection::tryStandby);
        }
    }

    private void tick(Receiver receiver) {
        if (!closed) {
            long nowNanos = System.nanoTime();
            long dueNanos = nowNanos + Protocol.RENEWAL_NANOS;
            try {
                watchRelay(receiver);
                dueNanos = nowNanos + receiver.tick(nowNanos);
                guide = receiver.status().leased() ? receiver.status().controller() : -1;
            } finally {
                dueNanos += Math.floorMod(-dueNanos, TICK_GRID_NANOS);
                // The clock is read again, or a stall during this tick would put off the lease's end by as long.
                loop.schedule(() -> tick(receiver), dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            }
        }
    }
}
