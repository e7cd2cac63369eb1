package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.management.ThreadMXBean;
import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Orders;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gate under a made-up clock, with a server that answers at once. */
class GateTest {
    private static final int BUDGET_BYTES = 1 << 20;

    private record Request(long key, int chunk, boolean inLine, int arrival) {}

    private record Alarm(long atNanos, FutureTask<?> task) {}

    /** One connection and its agent. */
    private static final class Rig implements Connection {
        final PriorityQueue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::atNanos));
        final List<Request> served = new ArrayList<>();
        final List<String> heard = new ArrayList<>();
        final List<Long> streams = new ArrayList<>();
        // The clock wraps during each test.
        final long startNanos = Long.MAX_VALUE - MILLISECONDS.toNanos(100);
        long elapsedNanos;
        final Book book = new Book(BUDGET_BYTES, () -> startNanos + elapsedNanos, message -> {});
        int signsOfLife;
        final Gate gate = new Gate(book, "spark", this, this::pass, () -> signsOfLife++);
        Lease lease;
        int arrivals;
        int dscp;
        int eventsUntilError = -1;
        Runnable whileServing = () -> {};

        Rig() {
            meetAgent();
        }

        void meetAgent() {
            book.agentLeft();
            Events agent = (Events) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Events.class}, (self, method, fields) -> {
                        if (eventsUntilError-- == 0) {
                            throw new OutOfMemoryError("made up");
                        }
                        heard.add(method.getName());
                        if (method.getName().equals("opened")) {
                            streams.add((Long) fields[1]);
                        }
                        return null;
                    });
            book.meet(agent).forEach(news -> news.accept(agent));
            lease = new Lease(4000, Integer.MAX_VALUE);
            book.grant(lease);
            renew();
        }

        void renew() {
            lease.renew(startNanos + elapsedNanos, true, Integer.MAX_VALUE);
        }

        /** As a framework's handler does. */
        void ask(long key, int chunk, boolean inLine) {
            Request request = new Request(key, chunk, inLine, arrivals++);
            try {
                if (gate.holds(key, chunk, inLine, request)) {
                    return;
                }
            } catch (OutOfMemoryError e) {
                gate.standAside(e, request);
            }
            pass(request);
        }

        void release(long number, int chunk) {
            Stream stream = book.stream(number);
            if (stream != null) {
                gate.release(stream, chunk);
            }
        }

        void passMillis(int millis, boolean renewing) {
            for (int left = millis; left > 0; left -= 5) {
                elapsedNanos += MILLISECONDS.toNanos(5);
                if (renewing) {
                    renew();
                }
                book.enforceLease();
                runDueTasks();
            }
        }

        void runDueTasks() {
            while (!alarms.isEmpty() && alarms.peek().atNanos <= elapsedNanos) {
                alarms.remove().task.run();
            }
        }

        @Override
        public InetSocketAddress server() {
            return new InetSocketAddress(1);
        }

        @Override
        public InetSocketAddress client() {
            return new InetSocketAddress(2);
        }

        @Override
        public void execute(Runnable task) {
            schedule(task, 0);
        }

        @Override
        public Future<?> schedule(Runnable task, long delayNanos) {
            Alarm alarm = new Alarm(elapsedNanos + delayNanos, new FutureTask<>(task, null));
            alarms.add(alarm);
            return alarm.task;
        }

        void pass(Object passed) {
            Request request = (Request) passed;
            served.add(request);
            whileServing.run();
            Gate.Answer answer = gate.answering(request.key, request.chunk);
            if (answer != null) {
                answer.finished(1);
            }
        }

        @Override
        public void mark(int wanted) {
            dscp = wanted;
        }
    }

    private final Rig rig = new Rig();

    @Test
    void anAgentThatOnlyRenewsGetsTheHooksOwnLimitAndTheClientSignsOfLife() {
        rig.gate.opened(1, 1, new byte[0]);
        rig.ask(1, 0, false);

        rig.passMillis(Orders.LIMIT_MILLIS_MAX - 5, true);
        assertThat(rig.served).isEmpty();
        assertThat(rig.signsOfLife).isEqualTo(Orders.LIMIT_MILLIS_MAX / 4000);
        rig.passMillis(5, true);
        assertThat(rig.served).hasSize(1);
    }

    @Test
    void aMarkComesOffWithTheLeaseEvenWhileTheConnectionsThreadIsStuck() {
        rig.gate.opened(1, 1, new byte[0]);
        rig.gate.order(46, rig.lease);
        rig.passMillis(Orders.LEASE_MILLIS - 5, false);
        assertThat(rig.dscp).isEqualTo(46);

        rig.elapsedNanos += MILLISECONDS.toNanos(5);
        rig.book.enforceLease();

        assertThat(rig.dscp).isZero();
    }

    @Test
    void theLeasesThreadSleepsOnlyWhileNothingIsHeldOrMarked() {
        rig.gate.opened(1, 1, new byte[0]);
        assertThat(rig.book.mayEnforcerSleep()).as("while holds are asked for").isFalse();
        rig.ask(1, 0, false);
        rig.lease.renew(rig.startNanos, false, Orders.LEASE_MILLIS);
        assertThat(rig.book.mayEnforcerSleep()).as("with a request held").isFalse();
        rig.passMillis(5, false);
        assertThat(rig.served).hasSize(1);
        assertThat(rig.book.mayEnforcerSleep()).isTrue();

        rig.gate.order(46, rig.lease);
        rig.runDueTasks();
        assertThat(rig.book.mayEnforcerSleep()).as("with a mark on").isFalse();
        rig.passMillis(Orders.LEASE_MILLIS, false);
        assertThat(rig.dscp).isZero();
        assertThat(rig.book.mayEnforcerSleep()).isTrue();
    }

    @Test
    void aMarkWakesTheLeasesThread() {
        rig.gate.opened(1, 1, new byte[0]);
        rig.lease.renew(rig.startNanos, false, Orders.LEASE_MILLIS);
        Thread enforcer = new Thread(() -> {
            rig.book.enforceLease();
            while (rig.book.mayEnforcerSleep()) {
                LockSupport.park();
            }
        });
        enforcer.setDaemon(true);
        enforcer.start();
        await().until(() -> enforcer.getState() == Thread.State.WAITING);

        rig.gate.order(46, rig.lease);
        rig.runDueTasks();

        await().until(() -> !enforcer.isAlive());
    }

    @Test
    void anOrderTakesAMarkOffEvenWhileTheConnectionsThreadIsStuck() {
        rig.gate.opened(1, 1, new byte[0]);
        rig.gate.order(46, rig.lease);
        rig.passMillis(5, true);

        rig.gate.order(10, rig.lease);
        rig.gate.order(0, rig.lease);

        assertThat(rig.dscp).isZero();
        rig.passMillis(5, true);
        assertThat(rig.dscp).isZero();
    }

    @Test
    void aClientHasItsWholeTimeoutForRequestsThatALapseSendsToTheDisk() {
        rig.gate.opened(1, 1, new byte[0]);
        rig.ask(1, 0, false);
        rig.passMillis(3000, true);
        List<Integer> signsBefore = new ArrayList<>();
        rig.whileServing = () -> signsBefore.add(rig.signsOfLife);

        rig.passMillis(Orders.LEASE_MILLIS, false);

        assertThat(signsBefore).containsExactly(1);
    }

    @Test
    void aStreamIsNotScheduledWhileTheLeaseHasLapsed() {
        rig.gate.opened(1, 2, new byte[0]);
        rig.ask(1, 0, false);
        assertThat(rig.gate.mayHold(1)).isTrue();

        rig.passMillis(Orders.LEASE_MILLIS, false);

        assertThat(rig.gate.mayHold(1)).isFalse();
    }

    @Test
    void aComplaintIsNotWrittenByTheServersThread() {
        CompletableFuture<Thread> writer = new CompletableFuture<>();

        new Book(BUDGET_BYTES, () -> 0, line -> writer.complete(Thread.currentThread())).complain("spark", "made up");

        assertThat(writer.join()).isNotSameAs(Thread.currentThread());
    }

    /** After a pause of the whole server, its own threads may wake before the one that keeps the lease. */
    @ParameterizedTest(name = "in mid-answer: {0}")
    @ValueSource(booleans = {false, true})
    void aServerThatWakesTakesItsMarkOffBeforeItSendsMore(boolean inMidAnswer) {
        rig.gate.opened(1, 2, new byte[0]);
        Gate.Answer first = rig.gate.answering(1, 0);
        rig.gate.order(46, rig.lease);
        rig.passMillis(5, true);
        first.progressed(1);
        assertThat(rig.dscp).isEqualTo(46);

        rig.elapsedNanos += MILLISECONDS.toNanos(Orders.LEASE_MILLIS);
        if (inMidAnswer) {
            first.progressed(2);
        } else {
            rig.gate.answering(1, 1);
        }

        assertThat(rig.dscp).isZero();
    }

    /** A request that misses the cache keeps the connection's thread until the disk has answered. */
    @Test
    void aLapseLetsGoOnlyWhatTheServerTakesBeforeTheNextRenewal() {
        rig.gate.opened(1, 3, new byte[0]);
        IntStream.range(0, 3).forEach(chunk -> rig.ask(1, chunk, false));
        rig.whileServing = rig::renew;

        rig.passMillis(Orders.LEASE_MILLIS + 5, false);

        assertThat(rig.served).hasSize(1);
    }

    @Test
    void aLapseThatEndedBeforeTheGateCouldLookDoesNotHideTheNext() {
        rig.gate.opened(1, 1, new byte[0]);
        rig.ask(1, 0, false);
        rig.elapsedNanos += MILLISECONDS.toNanos(Orders.LEASE_MILLIS);
        rig.book.enforceLease();
        rig.passMillis(5, true);
        assertThat(rig.served).isEmpty();

        rig.passMillis(Orders.LEASE_MILLIS + 5, false);

        assertThat(rig.served).hasSize(1);
    }

    /** As after a collection of garbage. The agent's renewals are in the pipe, and the thread that reads them wakes last. */
    @ParameterizedTest
    @ValueSource(ints = {90, 200, 5000})
    void aPauseOfTheServerLetsNothingGo(int pauseMillis) {
        rig.gate.opened(1, 2, new byte[0]);
        rig.ask(1, 0, false);
        rig.passMillis(50, true);

        rig.elapsedNanos += MILLISECONDS.toNanos(pauseMillis);
        rig.ask(1, 1, false);
        rig.passMillis(20, false);
        rig.passMillis(200, true);

        assertThat(rig.served).isEmpty();
    }

    @Test
    void pausesKeepRequestsForASilentAgentOnlyOnce() {
        rig.gate.opened(1, 2, new byte[0]);
        rig.ask(1, 0, false);
        rig.passMillis(50, true);

        for (int pauses = 0; pauses < 3; pauses++) {
            rig.elapsedNanos += MILLISECONDS.toNanos(55);
            rig.passMillis(5, false);
        }
        assertThat(rig.served).hasSize(1);

        rig.elapsedNanos += MILLISECONDS.toNanos(200);
        rig.ask(1, 1, false);
        assertThat(rig.served).hasSize(2);
    }

    @Test
    void oneClientGetsAQuarterOfTheMemoryAndThenGoesUnheld() {
        rig.gate.opened(1, 100_000, new byte[100]);
        for (int chunk = 0; chunk < 100_000; chunk++) {
            rig.ask(1, chunk, false);
            rig.gate.opened(2 + chunk, 1, new byte[100]);
            assertThat(rig.book.spentBytes()).isLessThanOrEqualTo(BUDGET_BYTES / 4);
        }

        assertThat(rig.served).hasSizeGreaterThan(98_000).isSortedAccordingTo(Comparator.comparing(Request::chunk));
        assertThat(rig.heard).containsOnlyOnce("stoodAside");
        rig.gate.closed();
        assertThat(rig.book.spentBytes()).isZero();
    }

    @Test
    void theBookForgetsTheOldestCalls() {
        for (int key = 0; key < 10_000; key++) {
            rig.gate.accepted(new byte[960], true);
            rig.gate.opened(key, 1, new byte[960]);
            rig.release(rig.streams.get(key), 0);
            rig.ask(key, 0, false);
        }
        rig.heard.clear();

        rig.meetAgent();

        assertThat(rig.heard).filteredOn("accepted"::equals).hasSize(BUDGET_BYTES / 32 / 1024);
        assertThat(rig.heard).filteredOn("sentEarlier"::equals).hasSize(BUDGET_BYTES / 8 / 1024);
    }

    /** Clients skip and repeat chunks, agents release at random, fall silent and change, and the hook itself fails. */
    @Test
    void everyRequestReachesTheServerOnceAndInOrder() {
        int failed = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Rig run = new Rig();
            play(run, new Random(seed));
            run.passMillis(Orders.LEASE_MILLIS + 5, false);

            Comparator<Request> byArrival = Comparator.comparing(Request::arrival);
            assertThat(run.served).as("seed %d", seed).hasSize(run.arrivals).doesNotHaveDuplicates();
            assertThat(run.served.stream().filter(Request::inLine))
                    .as("seed %d", seed)
                    .isSortedAccordingTo(byArrival);
            for (List<Request> stream : run.served.stream()
                    .collect(Collectors.groupingBy(Request::key))
                    .values()) {
                assertThat(stream).as("seed %d", seed).isSortedAccordingTo(byArrival);
            }
            run.eventsUntilError = -1;
            run.gate.closed();
            assertThat(run.book.spentBytes()).as("seed %d", seed).isZero();
            failed += run.heard.contains("stoodAside") ? 1 : 0;
        }
        assertThat(failed).isBetween(500, 2000);
    }

    @Test
    void meetingAnAgentCopiesNoCall() {
        rig.gate.opened(0, 1, new byte[200_000]);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        new Session(rig.book, 1).end();

        long beforeBytes = threads.getCurrentThreadAllocatedBytes();
        new Session(rig.book, 1).end();

        assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(100_000);
    }

    @Test
    void aStoppedClientCostsNoTimerUntilItMoves() {
        rig.gate.opened(0, 2, new byte[10]);
        Gate.Answer answer = rig.gate.answering(0, 0);
        rig.passMillis(100, true);
        assertThat(rig.heard).containsOnlyOnce("heldBack");
        assertThat(rig.alarms).isEmpty();

        answer.finished(1);
        rig.passMillis(20, true);

        assertThat(rig.heard).filteredOn("heldBack"::equals).hasSize(2);
    }

    @Test
    void aHeldMapsHeaderGoesAtOnceAndItsBlockTricklesUntilTheLimit() {
        ToyShuffleHandler server = new ToyShuffleHandler(rig.book, rig, new Random(1));
        server.answer(1);
        assertThat(server.gone).hasSize(1);
        rig.passMillis(169_990, true);
        assertThat(server.gone).hasSize(1);
        assertThat(server.earlyBytes).isEqualTo(170 / 4);

        rig.passMillis(20, true);

        assertThat(server.gone).isEqualTo(server.written);
    }

    @Test
    @ExpectedToFail(value = "its signs of life are read from that disk", withExceptions = AssertionError.class)
    void aHeldMapGetsASignOfLifeWhileItsDiskStalls() {
        assertThat(holdAMapForFiveSeconds(read -> {}).earlyBytes).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "the only bytes that can follow a header are the block's",
            withExceptions = AssertionError.class)
    void aHeldMapsSignsOfLifeCostNoSeek() {
        List<Runnable> reads = new ArrayList<>();

        holdAMapForFiveSeconds(reads::add);

        assertThat(reads).isEmpty();
    }

    private ToyShuffleHandler holdAMapForFiveSeconds(Executor disk) {
        ToyShuffleHandler server = new ToyShuffleHandler(rig.book, rig, new Random(1));
        server.reader = disk;
        server.answer(1);
        rig.passMillis(5000, true);
        return server;
    }

    @Test
    void aBlockIsReadOnlyAfterThreeSecondsAndIsNotClosedMeanwhile() {
        ToyShuffleHandler server = new ToyShuffleHandler(rig.book, rig, new Random(1));
        List<Runnable> reads = new ArrayList<>();
        server.reader = reads::add;
        server.answer(1);
        rig.passMillis(2990, true);
        assertThat(reads).isEmpty();
        rig.passMillis(20, true);

        server.close();

        assertThat(server.discards).isZero();
        reads.get(0).run();
        rig.passMillis(5, true);
        assertThat(server.discards).isOne();
    }

    @Test
    void anErrorsReportGoesLastThoughABlockIsBeingRead() {
        ToyShuffleHandler server = new ToyShuffleHandler(rig.book, rig, new Random(1));
        List<Runnable> reads = new ArrayList<>();
        server.reader = reads::add;
        server.answer(6);
        rig.passMillis(3010, true);

        server.reportError();
        List<?> throughReport = List.copyOf(server.written);
        reads.get(0).run();
        rig.passMillis(5, true);
        server.finishAll();

        assertThat(server.gone).isEqualTo(throughReport).isNotEqualTo(server.written);
        server.close();
        assertThat(server.gone).isEqualTo(server.written);
    }

    /** The server keeps one to three maps open, and reducers hang up, beside all that goes wrong above. */
    @Test
    void everyWriteOfAReplyIsSentInOrderOrElseDiscardedOnce() {
        int discarded = 0;
        for (int seed = 0; seed < 3000; seed++) {
            Random random = new Random(seed);
            Rig run = new Rig();
            ToyShuffleHandler server = new ToyShuffleHandler(run.book, run, random);
            run.eventsUntilError = random.nextBoolean() ? random.nextInt(40) : -1;
            server.answer(1 + random.nextInt(20));
            for (int step = random.nextInt(30); step > 0; step--) {
                run.streams.forEach(stream -> run.release(stream, random.nextInt(10) - 3));
                run.passMillis(5, true);
                server.finishAWrite();
            }
            boolean abandoned = random.nextInt(3) == 0;
            if (!abandoned) {
                run.passMillis(Orders.LEASE_MILLIS + 5, false);
                server.finishAll();
                assertThat(server.isDone()).as("seed %d", seed).isTrue();
            }
            run.eventsUntilError = -1;
            server.close();

            assertThat(server.gone).as("seed %d", seed).isEqualTo(server.written);
            assertThat(run.book.spentBytes()).as("seed %d", seed).isZero();
            discarded += server.discards > 0 ? 1 : 0;
        }
        assertThat(discarded).isGreaterThan(100);
    }

    private static void play(Rig run, Random random) {
        Map<Integer, Integer> nextChunks = new HashMap<>();
        for (int key = 0; key < 6; key++) {
            run.gate.opened(key, 1 + random.nextInt(20), new byte[10]);
        }
        boolean fails = random.nextBoolean();
        run.eventsUntilError = fails ? random.nextInt(150) : -1;
        for (int step = 0; step < 150; step++) {
            int dice = random.nextInt(100);
            if (dice < 65) {
                int key = random.nextInt(7);
                int chunk = dice == 0 ? random.nextInt(5) : nextChunks.merge(key, 1, Integer::sum) - 1;
                run.ask(key, chunk, (key % 2 == 0) != (dice == 1));
            } else if (dice < 85) {
                run.release(run.streams.get(random.nextInt(run.streams.size())), random.nextInt(10) - 1);
            } else if (dice < 98) {
                run.passMillis(5, true);
            } else if (dice == 98) {
                run.passMillis(200, false);
            } else if (!fails) {
                run.meetAgent();
            }
        }
    }
}
