package io.foreflow.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.Events;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.Host;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.MockAgent.Event;
import io.foreflow.hook.rig.Reducer;
import io.foreflow.hook.rig.Shuffle;
import io.foreflow.hook.rig.Shuffle.Fetch;
import io.foreflow.hook.rig.Wiretap;
import io.foreflow.linux.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A file that goes while its request waits. Spark's client tries again after an {@code IOException}, and after nothing else. */
class MissingFilesIT extends OnHost {
    /** By then a held request has been looked up, or its look-up counts as late. */
    private static final int LOOKED_UP_MILLIS = 250;

    private static final int TRIES_MAX = 20;

    private static final Map<String, String> ONE_RETRY =
            Map.of("spark.shuffle.io.retryWait", "1s", "spark.shuffle.io.maxRetries", "1");

    @ParameterizedTest
    @EnumSource
    void aFileThatIsDeletedDuringAHoldFailsNoOtherFetch(Line line) throws Exception {
        Shuffle kept = host.start(line).shuffle(0, 20, 2, 1000);
        Shuffle doomed = host.shuffle(1, 2, 3, 1000);
        Reducer reducer = host.reducer();
        // The server now has its indexes in memory, so it will not notice the deletion until it sends.
        doomed.fetch(reducer, 2).awaitEveryByte();
        MockAgent agent = host.agent();
        List<Fetch> failing = List.of(doomed.fetch(reducer, 0), doomed.fetchToDisk(reducer, 1));
        List<Fetch> others = List.of(kept.fetch(reducer, 0), kept.fetchToDisk(reducer, 1));
        agent.awaitHeard("asked", 44);

        for (int map = 0; map < 2; map++) {
            Files.delete(doomed.file(map, "data"));
            Files.delete(doomed.file(map, "index"));
        }
        agent.holding(false);

        for (Fetch fetch : others) {
            fetch.awaitEveryByte();
        }
        for (Fetch fetch : failing) {
            fetch.blocks().forEach(block -> block.exceptionally(failure -> null).join());
        }
        long refused = agent.awaitHeard("answered", 44).stream()
                .filter(answer -> answer.number(2) == Events.FAILED)
                .count();
        assertThat(failing.stream().flatMap(fetch -> fetch.blocks().stream()))
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize((int) refused)
                .allSatisfy(block -> assertThatThrownBy(block::get).hasMessageContaining("FileNotFoundException"));
        assertThat(agent.heard("disconnected")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aDiskThatIsAwayFailsAHeldFetchInTheWayThatIsRetried(Line line) throws Exception {
        Shuffle shuffle = host.start(line).shuffle(0, 1, 2, 1000);
        Reducer reducer = host.reducer();
        shuffle.fetch(reducer, 1).awaitEveryByte();
        MockAgent agent = host.agent();
        Path away = Files.move(shuffle.executor(), home.resolve("away"));

        Fetch fetch = shuffle.fetch(reducer, 0);
        agent.awaitHeard("asked", 1);
        agent.holding(false);

        assertThatThrownBy(fetch::awaitEveryByte)
                .isInstanceOf(ExecutionException.class)
                .hasCauseInstanceOf(IOException.class);
        Files.move(away, shuffle.executor());
        shuffle.fetch(reducer, 0).awaitEveryByte();
    }

    @ParameterizedTest
    @CsvSource({"SPARK_3,default", "SPARK_3,limit", "SPARK_4,default", "SPARK_4,limit", "SPARK_4,tls"})
    void aFileThatIsDeletedWhileItsAnswerWaitsForTheSocketFailsNoOtherFetch(Line line, String server) throws Exception {
        Map<String, String> settings = settings(server);
        host.start(line, settings);
        Shuffle large = host.shuffle(0, 1, 1, 40 << 20);
        Shuffle doomed = host.shuffle(1, 1, 1, 1000);
        Shuffle kept = host.shuffle(2, 1, 1, 1000);
        MockAgent agent = host.agent();
        Wiretap wire = host.own(new Wiretap(host.port(), 100_000));
        Reducer reducer = host.reducer(wire.port(), settings);
        List<Fetch> fetches = List.of(large.fetch(reducer, 0), doomed.fetch(reducer, 0), kept.fetch(reducer, 0));
        releaseBehindAFullSocket(agent, 3);

        Files.delete(doomed.file(0, "data"));
        wire.resume();

        fetches.get(0).awaitEveryByte();
        fetches.get(2).awaitEveryByte();
        assertThatThrownBy(fetches.get(1)::awaitEveryByte).hasMessageContaining("FileNotFoundException");
    }

    /** Nothing would close it. Opening a pipe that nobody writes would stop the thread that tells of the connection's end. */
    @Test
    void noFileIsOpenedForAClientThatHasHungUpUnderTls() throws Exception {
        Map<String, String> settings = settings("tls");
        Shuffle large = host.start(Line.SPARK_4, settings).shuffle(0, 1, 1, 40 << 20);
        Shuffle behind = host.shuffle(1, 1, 1, 1000);
        MockAgent agent = host.agent();
        try (Wiretap wire = new Wiretap(host.port(), 100_000)) {
            Reducer reducer = host.reducer(wire.port(), settings);
            asked(agent, () -> large.fetch(reducer, 0));
            asked(agent, () -> behind.fetch(reducer, 0));
            releaseBehindAFullSocket(agent, 2);
            Files.delete(behind.file(0, "data"));
            Libc.mkfifo(behind.file(0, "data").toString(), 0600);
        }

        assertThat(agent.awaitHeard("disconnected", 1)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"SPARK_3,default", "SPARK_3,eager", "SPARK_4,default", "SPARK_4,limit", "SPARK_4,threads", "SPARK_4,tls"
    })
    void everyOutageFailsHeldFetchesInTheWayThatIsRetried(Line line, String server) throws Exception {
        host.start(line, settings(server));
        MockAgent agent = host.agent();
        for (int outage = 0; outage < 2; outage++) {
            Shuffle shuffle = host.shuffle(outage, 1, 1, 1000);
            Reducer reducer = host.reducer();
            boolean toDisk = outage == 1;
            Fetch fetch = held(agent, () -> toDisk ? shuffle.fetchToDisk(reducer, 0) : shuffle.fetch(reducer, 0));

            assertSurvivesAnOutage(fetch, agent);
        }
    }

    /** Such a server would have opened the file before the outage, and refuses a client that tries again within it. */
    @ParameterizedTest
    @CsvSource({"SPARK_3,eager,true", "SPARK_4,tls,false"})
    void aServerThatOpensFilesAtOnceWaitsForTheDisk(Line line, String server, boolean toDisk) throws Exception {
        Map<String, String> settings = new HashMap<>(settings(server));
        settings.put("spark.shuffle.io.retryWait", "20s");
        Shuffle shuffle = host.start(line, settings).shuffle(0, 3, 2, 1000);
        Reducer reducer = host.reducer();
        shuffle.fetch(reducer, 1).awaitEveryByte();
        MockAgent agent = host.agent();
        Fetch fetch = held(agent, () -> toDisk ? shuffle.fetchToDisk(reducer, 0) : shuffle.fetch(reducer, 0));

        Path directory = shuffle.file(0, "data").getParent();
        Path away = Files.move(directory, directory.resolveSibling("away"));
        releaseLatest(agent);
        Thread.sleep(500);
        Files.move(away, directory);

        fetch.awaitEveryByte();
        assertThat(agent.heard("disconnected")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"SPARK_4,false", "SPARK_3,true"})
    void aDroppedPartitionFailsAloneAndALaterOutageIsStillRetried(Line line, boolean toDisk) throws Exception {
        Shuffle shuffle = host.start(line, settings("limit")).shuffle(0, 1, 1, 1000);
        Files.copy(shuffle.file(0, "data"), shuffle.file(0, "data").resolveSibling("rdd_1_0"));
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();
        Function<String, Fetch> partition =
                name -> new Fetch(shuffle, 0, reducer.fetch(List.of(name), toDisk ? home : null));

        Fetch dropped = held(agent, () -> partition.apply("rdd_2_0"));
        releaseAll(agent);

        assertThatThrownBy(dropped::awaitEveryByte).hasMessageContaining("was not found");
        assertSurvivesAnOutage(held(agent, () -> partition.apply("rdd_1_0")), agent);
    }

    /** Plain Spark refuses these at once, so closing the connection would use up the retries of its other fetches. */
    @ParameterizedTest
    @CsvSource({"default,false", "tls,true"})
    void aDiskThatWasAwayAlreadyClosesNoMoreConnectionsThanWithoutTheHook(String server, boolean knowsIndex)
            throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_4, settings(server)).shuffle(0, 1, 1, 1000);
        Reducer reducer = host.reducer();
        if (knowsIndex) {
            shuffle.fetch(reducer, 0).awaitEveryByte();
        }
        MockAgent agent = host.agent();
        unmount(shuffle);

        Fetch fetch = held(agent, () -> shuffle.fetch(reducer, 0));
        releaseAll(agent);

        assertThatThrownBy(fetch::awaitEveryByte).hasMessageContaining("NoSuchFileException");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLookUpThatWasLateAndFailedIsTriedAgainAndClosesNoConnection(boolean diskReturns) throws Exception {
        startWithThreadsToSpare(Map.of("spark.shuffle.io.retryWait", diskReturns ? "20s" : "1s"));
        Shuffle healthy = host.shuffle(1, 3, 1, 1000);
        Shuffle later = host.shuffle(2, 3, 1, 1000);
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();
        stopLookUps(agent);

        Fetch fetch = asked(agent, () -> healthy.fetch(reducer, 0));
        releaseLatest(agent);

        fetch.awaitEveryByte();
        // No look-up comes before the release, so the hook cannot tell this from a move during the hold.
        Path directory = later.file(0, "data").getParent();
        Path away = Files.move(directory, home.resolve("away"));
        Fetch late = held(agent, () -> later.fetchToDisk(reducer, 0));
        releaseLatest(agent);
        if (diskReturns) {
            Thread.sleep(500);
            Files.move(away, directory);
            late.awaitEveryByte();
        } else {
            assertThatThrownBy(late::awaitEveryByte).hasMessageContaining("Failed to open file");
        }
        assertThat(agent.heard("disconnected")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"SPARK_3,default,true", "SPARK_4,default,false", "SPARK_4,threads,true"})
    void aHeldFetchWhoseDirectoryWasDeletedLeavesItsConnectionOpen(Line line, String server, boolean executorsToo)
            throws Exception {
        Map<String, String> settings = new HashMap<>(settings(server));
        settings.putAll(ONE_RETRY);
        Shuffle shuffle = host.start(line, settings).shuffle(0, 1, 2, 1000);
        Reducer reducer = host.reducer();
        shuffle.fetch(reducer, 1).awaitEveryByte();
        MockAgent agent = host.agent();
        Fetch fetch = held(agent, () -> shuffle.fetch(reducer, 0));

        Files.delete(shuffle.file(0, "data"));
        Files.delete(shuffle.file(0, "index"));
        Files.delete(shuffle.file(0, "data").getParent());
        if (executorsToo) {
            org.assertj.core.util.Files.delete(shuffle.executor().toFile());
        }
        releaseAll(agent);

        assertThatThrownBy(fetch::awaitEveryByte).hasMessageContaining("FileNotFoundException");
        assertThat(agent.heard("disconnected")).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void heldFetchesWhoseDirectoryIsMovedAwayAndBackAreServedInOrder(Line line) throws Exception {
        Shuffle shuffle = host.start(line).shuffle(0, 5, 3, 1000);
        Reducer reducer = host.reducer();
        shuffle.fetch(reducer, 2).awaitEveryByte();
        MockAgent agent = host.agent();
        List<Fetch> fetches = List.of(shuffle.fetch(reducer, 0), shuffle.fetchToDisk(reducer, 1));
        agent.awaitHeard("asked", 10);
        awaitLookUps();

        Path directory = shuffle.file(0, "data").getParent();
        Path away = Files.move(directory, home.resolve("away"));
        releaseAll(agent);
        Thread.sleep(500);
        Files.move(away, directory);

        for (Fetch fetch : fetches) {
            fetch.awaitEveryByte();
        }
    }

    @Test
    void heldFetchesWaitOnlyOnceForADirectoryThatStaysAway() throws Exception {
        Map<String, String> settings = Map.of("spark.shuffle.io.retryWait", "8s", "spark.shuffle.io.maxRetries", "1");
        Shuffle shuffle = host.start(Line.SPARK_4, settings).shuffle(0, 1, 1, 1000);
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();
        Reducer another = host.reducer();
        // A lapse lets both go, so both are asked for again.
        Deque<Fetch> earlier = new ArrayDeque<>();
        Fetch releasedFirst = held(agent, () -> {
            earlier.add(asked(agent, () -> shuffle.fetch(another, 0)));
            return asked(agent, () -> shuffle.fetch(reducer, 0));
        });
        Fetch releasedLast = earlier.getLast();
        Path directory = shuffle.file(0, "data").getParent();
        Path away = Files.move(directory, home.resolve("away"));
        releaseLatest(agent);
        assertThatThrownBy(releasedFirst::awaitEveryByte).hasMessageContaining("FileNotFoundException");

        releaseAll(agent);
        assertThat(releasedLast.blocks().get(0)).failsWithin(Duration.ofSeconds(7));
        assertThat(releasedLast.blocks().get(0)).isCompletedExceptionally();

        Files.move(away, directory);
        Fetch later = held(agent, () -> shuffle.fetch(reducer, 0));
        Files.move(directory, away);
        releaseLatest(agent);
        Thread.sleep(500);
        Files.move(away, directory);
        later.awaitEveryByte();
    }

    /** Or the fetch keeps its place at the disk's gate, and others wait at an idle disk. */
    @Test
    @ExpectedToFail(value = "the agent hears of no answer that is put off", withExceptions = AssertionError.class)
    void theAgentHearsThatAFetchWithAMissingDirectoryDoesNotWaitForItsDisk() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_4, ONE_RETRY).shuffle(0, 1, 1, 1000);
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();
        Fetch fetch = held(agent, () -> shuffle.fetch(reducer, 0));
        int before = agent.heard("heldBack").size();

        Files.move(shuffle.file(0, "data").getParent(), home.resolve("away"));
        releaseLatest(agent);
        fetch.blocks().get(0).exceptionally(failure -> null).join();

        assertThat(agent.heard("heldBack")).hasSizeGreaterThan(before);
    }

    /** Plain Spark would have sent the block before the move. */
    @Test
    @ExpectedToFail(value = "no path tells such a directory from a deleted one", withExceptions = AssertionError.class)
    void aHeldFetchWhoseDirectoryOutstaysTheServersRetriesIsNotRefused() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_4, ONE_RETRY).shuffle(0, 1, 1, 1000);
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();
        Fetch fetch = held(agent, () -> shuffle.fetch(reducer, 0));

        Files.move(shuffle.file(0, "data").getParent(), home.resolve("away"));
        releaseAll(agent);

        assertThatThrownBy(fetch::awaitEveryByte).hasCauseInstanceOf(IOException.class);
    }

    @Test
    @ExpectedToFail(
            value = "a late look-up cannot tell that the disk was there for the request",
            withExceptions = AssertionError.class)
    void aHeldFetchWhoseLookUpWasLateAndWhoseDiskStaysAwayIsNotRefused() throws Exception {
        Shuffle shuffle = startWithThreadsToSpare(ONE_RETRY).shuffle(1, 1, 1, 1000);
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();
        stopLookUps(agent);

        assertSurvivesAnOutage(held(agent, () -> shuffle.fetch(reducer, 0)), agent);
    }

    /** Connections get threads in turn, so a lapse that lets a hung fetch go stops no other connection. */
    private Host startWithThreadsToSpare(Map<String, String> others) throws Exception {
        Map<String, String> settings = new HashMap<>(others);
        settings.put("spark.shuffle.io.serverThreads", Integer.toString(TRIES_MAX + 2));
        return host.start(Line.SPARK_4, settings);
    }

    /** Opening a pipe that nobody writes waits as a hung disk does. */
    private void stopLookUps(MockAgent agent) throws Exception {
        Shuffle hung = host.shuffle(0, 1, 1, 1000);
        Files.delete(hung.file(0, "index"));
        Libc.mkfifo(hung.file(0, "index").toString(), 0600);
        held(agent, () -> hung.fetch(host.reducer(), 0));
    }

    /** Returns once the fetch has been held for a while. It asks again if a busy machine has made the lease lapse. */
    private Fetch held(MockAgent agent, Callable<Fetch> ask) throws Exception {
        for (int tries = 0; tries < TRIES_MAX; tries++) {
            int before = agent.heard("asked").size();
            Fetch fetch = asked(agent, ask);
            Event asked = agent.heard("asked").get(before);
            awaitLookUps();
            // An agent that is late to renew is late to read too. The answer follows all that the hook has told.
            agent.awaitOrdersObeyed();
            if (asked.fields().get(2).equals(true)
                    && agent.heard("passed").stream().noneMatch(passed -> passed.number(0) == asked.number(0))) {
                return fetch;
            }
        }
        throw new AssertionError("nothing is held");
    }

    private void awaitLookUps() throws InterruptedException {
        Thread.sleep(LOOKED_UP_MILLIS);
        // On a busy machine, one may still be waiting for a core.
        await().atMost(Duration.ofMinutes(1)).pollDelay(Duration.ZERO).until(() -> !host.server()
                .hasRunnableThread("shuffle-server|foreflow-hook-l"));
    }

    /** Returns once the agent has heard of every block. */
    private static Fetch asked(MockAgent agent, Callable<Fetch> ask) throws Exception {
        int before = agent.heard("asked").size();
        Fetch fetch = ask.call();
        agent.awaitHeard("asked", before + fetch.blocks().size());
        return fetch;
    }

    private static void releaseBehindAFullSocket(MockAgent agent, int requests) {
        agent.awaitHeard("asked", requests).forEach(asked -> agent.orders().release(asked.number(0), 0));
        agent.awaitHeard("heldBack", 1);
        // Orders are obeyed in turn, so by the second of these the releases have been.
        for (int marks = 1; marks <= 2; marks++) {
            agent.orders().mark(agent.heard("connected").get(0).number(0), 0);
            agent.awaitHeard("marked", marks);
        }
    }

    private static void releaseAll(MockAgent agent) {
        agent.heard("asked").forEach(asked -> agent.orders().release(asked.number(0), Orders.ALL));
    }

    private static void releaseLatest(MockAgent agent) {
        List<Event> asked = agent.heard("asked");
        agent.orders().release(asked.get(asked.size() - 1).number(0), Orders.ALL);
    }

    private void assertSurvivesAnOutage(Fetch latest, MockAgent agent) throws Exception {
        Path away = unmount(latest.shuffle());
        releaseLatest(agent);

        assertThatThrownBy(latest::awaitEveryByte).hasCauseInstanceOf(IOException.class);
        Files.delete(latest.shuffle().executor());
        Files.move(away, latest.shuffle().executor());
    }

    /** Leaves what an unmounted disk does: an old, empty directory. */
    private Path unmount(Shuffle shuffle) throws IOException {
        Path away = Files.move(shuffle.executor(), home.resolve("away"));
        Files.setLastModifiedTime(Files.createDirectory(shuffle.executor()), FileTime.fromMillis(0));
        return away;
    }

    private Map<String, String> settings(String server) throws Exception {
        return switch (server) {
            case "limit" -> Map.of("spark.shuffle.maxChunksBeingTransferred", "1000");
            case "eager" -> Map.of("spark.shuffle.io.lazyFD", "false");
            case "threads" -> Map.of("spark.shuffle.server.chunkFetchHandlerThreadsPercent", "100");
            case "tls" -> host.tlsSettings();
            default -> Map.of();
        };
    }
}
