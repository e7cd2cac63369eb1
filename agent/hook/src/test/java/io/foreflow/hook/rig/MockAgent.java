package io.foreflow.hook.rig;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.door.HookDoor;
import io.foreflow.hook.door.HookListener;
import io.foreflow.hook.door.Offers;
import io.foreflow.hook.protocol.Orders;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/** An agent with no policy. It writes down what it hears, asks for holds, and releases only what a test tells it to. */
public final class MockAgent implements AutoCloseable {
    /** One call of {@link HookListener}. */
    public record Event(String name, List<Object> fields) {
        public long number(int field) {
            return ((Number) fields.get(field)).longValue();
        }

        public byte[] call() {
            return (byte[]) fields.get(fields.size() - 1);
        }
    }

    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final List<Event> events = new ArrayList<>();
    private final CompletableFuture<Void> alive = new CompletableFuture<>();
    private final Semaphore probesAnswered = new Semaphore(0);
    private final HookDoor door;
    private final Offers offers;
    private volatile Orders orders;
    private volatile boolean renewing = true;
    private volatile boolean holding = true;

    public MockAgent(Path directory, Duration quiet, Duration limit) throws IOException {
        HookDoor.Loop polling = new HookDoor.Loop() {
            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }

            @Override
            public Runnable whileReadable(int descriptor, BooleanSupplier read) {
                Future<?> reads = loop.scheduleWithFixedDelay(
                        () -> {
                            boolean unused = read.getAsBoolean();
                        },
                        0,
                        1,
                        MILLISECONDS);
                return () -> reads.cancel(false);
            }
        };
        HookDoor.Terms terms = new HookDoor.Terms(quiet, limit, polling, link -> {
            orders = link.orders();
            renew();
            return (HookListener) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {HookListener.class}, (self, method, fields) -> {
                        hear(new Event(method.getName(), fields == null ? List.of() : Arrays.asList(fields)));
                        return null;
                    });
        });
        door = HookDoor.open(directory, terms);
        offers = new Offers(() -> List.of(directory), terms);
        loop.scheduleAtFixedRate(this::renew, 0, 10, MILLISECONDS);
    }

    /** As a process that can be killed. Each line that it reads makes it mark every connection, and count what is held. */
    public static void main(String[] args) throws IOException {
        MockAgent agent = new MockAgent(Path.of(args[0]), Duration.ofSeconds(4), Duration.ofSeconds(100));
        agent.awaitHook();
        System.out.println("met");
        while (System.in.read() >= 0) {
            agent.heard("connected").forEach(connection -> agent.orders.mark(connection.number(0), 10));
            System.out.println(agent.heard("asked").stream()
                    .filter(asked -> asked.fields.get(2).equals(true))
                    .count());
        }
        System.exit(0);
    }

    private synchronized void hear(Event event) {
        if (event.name.equals("alive")) {
            alive.complete(null);
        } else if (event.name.equals("probed")) {
            probesAnswered.release();
        } else if (!event.name.equals("batchEnded")) {
            events.add(event);
        }
    }

    private void renew() {
        if (renewing && orders != null) {
            orders.renew(holding, 0, Orders.LEASE_MILLIS);
        }
    }

    public Orders orders() {
        return orders;
    }

    public void renewing(boolean on) {
        renewing = on;
    }

    public void holding(boolean on) {
        holding = on;
    }

    /** Stops the loop, as a stopped process's is, so that it neither renews nor reads until this is completed. */
    public CompletableFuture<Void> freeze() {
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        loop.execute(thaw::join);
        return thaw;
    }

    public CompletableFuture<Void> heardAlive() {
        return alive;
    }

    /** Returns once the hook has its first lease. */
    public MockAgent awaitHook() {
        awaitHeard("replayed", 1);
        awaitOrdersObeyed();
        return this;
    }

    /** Orders are obeyed in turn, so a probe's answer shows that all before it have been. */
    public void awaitOrdersObeyed() {
        orders.probe();
        await().atMost(60, SECONDS).pollInterval(5, MILLISECONDS).until(() -> probesAnswered.tryAcquire());
    }

    public synchronized List<Event> heard() {
        return List.copyOf(events);
    }

    public List<Event> heard(String name) {
        return heard().stream().filter(event -> event.name.equals(name)).toList();
    }

    public List<Event> awaitHeard(String name, int count) {
        await().atMost(60, SECONDS)
                .pollInterval(5, MILLISECONDS)
                .untilAsserted(() -> assertThat(heard(name)).as(name).hasSizeGreaterThanOrEqualTo(count));
        return heard(name);
    }

    @Override
    public void close() throws IOException {
        door.close();
        offers.close();
        loop.shutdown();
    }
}
