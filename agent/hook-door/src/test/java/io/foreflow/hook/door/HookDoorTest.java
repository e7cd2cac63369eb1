package io.foreflow.hook.door;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.Door;
import io.foreflow.hook.protocol.EventCodec;
import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Inbox;
import io.foreflow.hook.protocol.Knock;
import io.foreflow.hook.protocol.Offer;
import io.foreflow.hook.protocol.OrderCodec;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.protocol.Outbox;
import io.foreflow.hook.protocol.Pipes;
import io.foreflow.linux.Libc;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HookDoorTest {
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();
    private final HookDoor.Loop polling = new HookDoor.Loop() {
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
                    TimeUnit.MILLISECONDS);
            return () -> reads.cancel(false);
        }
    };
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final BlockingQueue<HookLink> links = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    private final BlockingQueue<IOException> refusals = new LinkedBlockingQueue<>();
    private final List<AutoCloseable> opened = new ArrayList<>();

    @TempDir
    private Path home;

    @AfterEach
    void stop() throws Exception {
        threads.shutdownNow();
        for (AutoCloseable each : opened) {
            each.close();
        }
        loop.shutdown();
    }

    @Test
    void aHookThatStartedFirstMeetsTheAgent() throws Exception {
        Future<FakeHook> early = threads.submit(() -> new FakeHook(Events.VERSION));
        openDoor();
        FakeHook hook = early.get();

        assertThat(heard.take()).isEqualTo("hello 1");
        HookLink link = links.take();
        assertThat(link.uid()).isEqualTo(Files.getAttribute(home, "unix:uid"));
        link.orders().release(7, 3);
        assertThat(hook.orders(2)).containsExactly("welcome[1, 5000, 100000]", "release[7, 3]");
        await().untilAsserted(() ->
                assertThat(Door.in(directory()).resolve(Door.PIPES)).isEmptyDirectory());
    }

    @Test
    void aHookInAPodMeetsEachAgentInTurn() throws Exception {
        for (int agent = 0; agent < 3; agent++) {
            Offers offers = visit(home.resolve("pod with no such volume"), home);
            FakeHook hook = new FakeHook(1, Offer.connect(home, "spark-1", refusals::add));
            links.take().orders().release(7, agent);

            assertThat(hook.orders(2)).containsExactly("welcome[1, 5000, 100000]", "release[7, " + agent + "]");
            assertThat(home.toFile().list()).containsExactly("application");
            assertThat(Files.readSymbolicLink(home.resolve("application"))).hasToString("spark-1");
            offers.close();
            assertThatIOException().isThrownBy(() -> hook.orders(1));
        }
        assertThat(refusals).isEmpty();
    }

    @Test
    void aPodCanOfferOnlyPipesOfItsOwn() throws Exception {
        Path elsewhere = Files.createDirectory(home.resolve("elsewhere"));
        Path withLinks = Files.createDirectory(home.resolve("links"));
        Path withFiles = Files.createDirectory(home.resolve("files"));
        Outbox hello = new Outbox(1000);
        for (Path name : List.of(Offer.EVENTS, Offer.ORDERS)) {
            Libc.mkfifo(elsewhere.resolve(name).toString(), 0600);
            for (Path file : List.of(
                    Files.createSymbolicLink(withLinks.resolve(name), elsewhere.resolve(name)),
                    Files.createFile(withFiles.resolve(name)))) {
                FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
                opened.add(channel);
                new EventCodec(hello).hello(9, 1234);
                hello.flushTo(channel);
            }
        }
        visit(withLinks, withFiles, home);

        for (int look = 0; look < 2; look++) {
            FakeHook hook = new FakeHook(1, Offer.connect(home, "spark-1", refusals::add));
            assertThat(heard.take()).isEqualTo("hello 1");
            hook.pipes.close();
            assertThat(heard.take()).startsWith("closed");
        }
    }

    @Test
    void aNewerHookIsSpokenToInThisVersion() throws Exception {
        openDoor();

        assertThat(new FakeHook(9).orders(1)).containsExactly("welcome[1, 5000, 100000]");
    }

    @Test
    void eachSideSeesTheOtherGo() throws Exception {
        HookDoor door = openDoor();
        FakeHook leaving = new FakeHook(1);
        assertThat(heard.take()).isEqualTo("hello 1");
        leaving.pipes.close();
        assertThat(heard.take()).startsWith("closed").contains("has gone");

        FakeHook staying = new FakeHook(1);
        staying.orders(1);
        door.close();
        assertThatIOException().isThrownBy(() -> staying.orders(1));
    }

    @Test
    void rubbishOrAListenersErrorClosesOnlyThatLink() throws Exception {
        openDoor();
        List<FakeHook> hooks = List.of(new FakeHook(1), new FakeHook(1), new FakeHook(1));
        assertThat(List.of(heard.take(), heard.take(), heard.take())).containsOnly("hello 1");

        hooks.get(0).pipes.out().write(ByteBuffer.wrap(new byte[] {127, 1, 2, 3}));
        assertThat(heard.take()).contains("closed", "no frame has");
        hooks.get(1).events.ended(-1);
        assertThat(heard.take()).contains("closed", "no such stream");
        hooks.get(2).events.opened(1, 2, 3, 0, 0, new byte[Events.CALL_BYTES_MAX]);
        assertThat(heard.take()).isEqualTo("opened " + Events.CALL_BYTES_MAX);
    }

    /** The same loop renews the leases. Each of these events takes it a millisecond or more. */
    @Test
    void aBurstOfEventsLeavesTheLoopTurnsAndIsHeardInOrder() throws Exception {
        openDoor();
        FakeHook hook = new FakeHook(1);
        assertThat(heard.take()).isEqualTo("hello 1");
        Outbox burst = new Outbox(Integer.MAX_VALUE);
        IntStream.range(0, 150).forEach(new EventCodec(burst)::disconnected);

        burst.flushTo(hook.pipes.out());

        await().atMost(Duration.ofSeconds(50)).until(() -> heard.size() == 151);
        assertThat(List.copyOf(heard).indexOf("turn")).isBetween(1, 10);
        heard.remove("turn");
        assertThat(heard).map(Integer::valueOf).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aHookThatDoesNotReadIsDropped() throws Exception {
        openDoor();
        new FakeHook(1);
        HookLink link = links.take();
        assertThat(heard.take()).isEqualTo("hello 1");

        for (int i = 0; i < 1_000_000; i++) {
            link.orders().release(i, 0);
        }

        assertThat(heard.take()).contains("closed", "does not read");
    }

    @Test
    void aSecondAgentIsRefusedUntilTheFirstHasGone() throws Exception {
        HookDoor first = openDoor();

        assertThatIOException().isThrownBy(this::openDoor).withMessageContaining("another agent");
        first.close();
        openDoor();
        assertThat(new FakeHook(1).orders(1)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "door", "door/knocks", "door/lock"})
    void whatIsTakenAwayOfTheDoorIsMadeAgain(String part) throws Exception {
        openDoor();
        FakeHook older = new FakeHook(1);
        older.orders(1);

        Files.move(directory().resolve(part), home.resolve("taken"));

        await().atMost(Duration.ofSeconds(50))
                .until(() -> Files.exists(directory().resolve(part)));
        assertThat(new FakeHook(1).orders(1)).hasSize(1);
        assertThatIOException().isThrownBy(this::openDoor).withMessageContaining("another agent");
        links.take().orders().release(7, 3);
        assertThat(older.orders(1)).containsExactly("release[7, 3]");
    }

    @Test
    void onlyTheAgentMayListKnocksAndPipes() throws Exception {
        openDoor();

        assertThat(Stream.of("", "knocks", "pipes", "lock")
                        .map(part -> mode(Door.in(directory()).resolve(part))))
                .containsExactly("755", "1733", "711", "600");
    }

    @Test
    void aHookDoesNotKnockAtADoorThatOthersMayWrite() throws Exception {
        openDoor();
        Files.setAttribute(Door.in(directory()), "unix:mode", 0777);

        threads.submit(() -> new FakeHook(1));

        assertThat(refusals.take()).hasMessageContaining("others than its owner");
        assertThat(links).isEmpty();
    }

    @Test
    void oneUserCannotTakeEveryPlace() throws Exception {
        openDoor();
        Path knocks = Door.in(directory()).resolve(Door.KNOCKS);
        Files.createFile(knocks.resolve(UUID.randomUUID().toString()));
        for (int i = 0; i < Places.PER_USER_MAX + 5; i++) {
            knock(knocks);
        }

        await().until(() -> knocks.toFile().list().length == 5);
        assertThat(Door.in(directory()).resolve(Door.PIPES).toFile().list()).hasSize(2 * Places.PER_USER_MAX);
    }

    /** No order of listing puts all the knocks first. */
    @Test
    void whatTheAgentCannotDeleteHidesNoKnock() throws Exception {
        Path knocks = Files.createDirectories(Door.in(directory()).resolve(Door.KNOCKS));
        Files.setAttribute(directory(), "unix:mode", 0755);
        for (int i = 0; i < 6000; i++) {
            Files.createFile(Files.createDirectory(knocks.resolve("litter" + i)).resolve("x"));
        }
        openDoor();

        for (int i = 0; i < 50; i++) {
            knock(knocks);
        }

        await().atMost(40, TimeUnit.SECONDS).until(() -> knocks.toFile().list().length == 6000);
    }

    private static void knock(Path knocks) throws IOException {
        String name = UUID.randomUUID().toString();
        Files.createSymbolicLink(knocks.resolve(name), Path.of(name));
    }

    private Path directory() {
        return home.resolve("hook");
    }

    private static String mode(Path path) {
        try {
            return Integer.toOctalString((Integer) Files.getAttribute(path, "unix:mode") & 07777);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private HookDoor openDoor() throws IOException {
        HookDoor door = HookDoor.open(directory(), terms());
        opened.add(door);
        return door;
    }

    private Offers visit(Path... pods) {
        Offers offers = new Offers(() -> List.of(pods), terms());
        opened.add(offers);
        return offers;
    }

    private HookDoor.Terms terms() {
        return new HookDoor.Terms(Duration.ofSeconds(5), Duration.ofSeconds(100), polling, link -> {
            links.add(link);
            return new Listener();
        });
    }

    private final class Listener implements HookListener {
        @Override
        public void hello(int version, long pid) {
            heard.add("hello " + version);
        }

        @Override
        public void opened(long connection, long stream, int chunks, int asked, int answered, byte[] call) {
            heard.add("opened " + call.length);
        }

        @Override
        public void disconnected(long connection) {
            heard.add(Long.toString(connection));
            if (connection == 0) {
                loop.execute(() -> heard.add("turn"));
            }
            for (long beganNanos = System.nanoTime(); System.nanoTime() - beganNanos < 1_000_000; ) {
                Thread.onSpinWait();
            }
        }

        @Override
        public void ended(long stream) {
            throw new IllegalArgumentException("no such stream");
        }

        @Override
        public void closed(String why) {
            heard.add("closed: " + why);
        }
    }

    private final class FakeHook {
        final Pipes pipes;
        final Outbox outbox = new Outbox(Integer.MAX_VALUE);
        final Events events = new EventCodec(outbox);
        final Inbox inbox;

        FakeHook(int version) throws InterruptedException {
            this(version, Knock.connect(directory(), refusals::add));
        }

        FakeHook(int version, Pipes pipes) {
            this.pipes = pipes;
            this.inbox = Inbox.ofOrders(pipes.in());
            opened.add(pipes);
            events.hello(version, 1234);
            threads.submit(() -> {
                outbox.drainTo(pipes.out());
                return null;
            });
        }

        List<String> orders(int count) throws IOException {
            List<String> orders = new ArrayList<>();
            Orders recorder = (Orders) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Orders.class}, (self, method, arguments) -> {
                        orders.add(method.getName() + Arrays.toString(arguments));
                        return null;
                    });
            while (orders.size() < count) {
                inbox.next().forEach(frame -> OrderCodec.decode(frame, recorder));
            }
            return orders;
        }
    }
}
