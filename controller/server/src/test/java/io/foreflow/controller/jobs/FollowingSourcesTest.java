package io.foreflow.controller.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.controller.raft.NotLeaderException;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FollowingSourcesTest {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
    private static final String FORGET = "/api/jobs/forget?name=app-1";

    private final RunLog log = new RunLog();

    @ParameterizedTest
    @ValueSource(strings = {"apps.json", "runs.txt"})
    void outageIsOfAllSourcesUnlessAnotherListsThePresent(String other, @TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("apps.json"), "{\"apps\": null}");
        Files.writeString(directory.resolve("runs.txt"), "");
        JobSettings settings = Sources.settings(List.of(
                        directory.resolve("gone.json").toUri().toString(),
                        directory.resolve(other).toUri().toString()))
                .get()
                .settings();

        try (Followers followers = new Followers(
                settings,
                List.of(),
                Foresight.ofRules(List::of),
                new Leading(),
                news -> true,
                new SimpleMeterRegistry())) {
            await().atMost(Duration.ofSeconds(20)).untilAsserted(() -> assertThat(followers.outage())
                    .extracting(
                            outage -> outage.sinceMillis() < Long.MAX_VALUE,
                            outage -> outage.ofAllSinceMillis() < Long.MAX_VALUE)
                    .containsExactly(true, other.equals("runs.txt")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "gone.json", "runs.txt"})
    void aRunningJobIsMissedThoughNoSourceListsThePresent(String source, @TempDir Path directory) throws IOException {
        RunLogChange running = RunLogChange.newBuilder()
                .addRuns(JobRun.newBuilder().setId("app-1").setStartMillis(1))
                .build();
        log.apply(running);
        Files.writeString(directory.resolve("runs.txt"), running.toString());
        List<String> sources = source.isEmpty()
                ? List.of()
                : List.of(directory.resolve(source).toUri().toString());
        // Each look at this clock finds it a minute on.
        AtomicLong millis = new AtomicLong();
        Foresight foresight =
                new Foresight(log, Nights.DAYS, List::of, () -> millis.addAndGet(60_000), Foresight.Learning.AT_ONCE);

        try (StatusServer status = new StatusServer()) {
            JobWatch watch = new JobWatch(Sources.settings(sources), foresight, new Leading(), status);
            try {
                await().atMost(Duration.ofSeconds(20))
                        .during(Foresight.LISTING_PERIOD)
                        .untilAsserted(
                                () -> assertThat(log.runs()).singleElement().matches(JobRun::getFailed));
            } finally {
                watch.close();
            }
        }
    }

    @Test
    void aSavedLogThatIsAddedToTheSourcesComesBackWithNoRestart(@TempDir Path directory) throws IOException {
        Path saved = Files.writeString(
                directory.resolve("runs.txt"), "\uFEFFruns { id: 'a' start_millis: 1 end_millis: 2 }");
        List<String> sources = new CopyOnWriteArrayList<>(
                List.of(directory.resolve("mistyped.txt").toUri().toString()));
        Foresight foresight = new Foresight(log, Nights.DAYS, List::of, () -> 3, Foresight.Learning.AT_ONCE);

        try (StatusServer status = new StatusServer();
                JobWatch watch = new JobWatch(Sources.settings(sources), foresight, new Leading(), status)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> !watch.failures().isEmpty());
            sources.set(0, saved.toUri().toString());

            await().atMost(Duration.ofMinutes(1)).until(foresight::knowsJobs);
            await().atMost(Duration.ofMinutes(1)).until(() -> watch.failures().isEmpty());
            assertThat(status.metrics().getMeters())
                    .noneMatch(meter -> meter.getId().toString().contains("mistyped"));
        }
    }

    @Test
    void aSavedLogIsParsedAgainOnlyWhenItChangesAndItsOrdersStillHold(@TempDir Path directory) throws IOException {
        String text = "runs { id: 'a' start_millis: 1 end_millis: 2 } forgettings { pattern: 'old' until_millis: 2 }";
        Path saved = Files.writeString(directory.resolve("runs.txt"), text);
        Foresight foresight = new Foresight(log, Nights.DAYS, List::of, () -> 3, Foresight.Learning.AT_ONCE);

        try (StatusServer status = new StatusServer();
                JobWatch watch = new JobWatch(
                        Sources.settings(List.of(saved.toUri().toString())), foresight, new Leading(), status)) {
            await().atMost(Duration.ofMinutes(1)).until(foresight::knowsJobs);
            // Only parsing could tell this one from the first.
            Path twin = Files.writeString(directory.resolve("twin"), text.replace("'a'", "'b'"));
            Files.move(
                    Files.setLastModifiedTime(twin, Files.getLastModifiedTime(saved)),
                    saved,
                    StandardCopyOption.ATOMIC_MOVE);
            JobRun old = JobRun.newBuilder().setId("old").setEndMillis(1).build();
            log.apply(RunLogChange.newBuilder().addRuns(old).build());
            await().atMost(Duration.ofMinutes(1)).until(() -> !log.runs().contains(old));

            Files.move(
                    Files.writeString(twin, text.replace("'a'", "'changed'")), saved, StandardCopyOption.ATOMIC_MOVE);

            await().atMost(Duration.ofMinutes(1)).until(() -> log.runs().size() > 1);
            assertThat(log.runs()).extracting(JobRun::getId).containsExactly("a", "changed");
            assertThat(watch.failures()).isEmpty();
        }
    }

    @Test
    void aLeaderThatIsDeposedWhileItStoresASavedLogPassesTheRestToOneThatLacksTheFile(@TempDir Path directory)
            throws IOException {
        Path saved = Files.writeString(
                directory.resolve("runs.txt"),
                IntStream.rangeClosed(1, 9000)
                        .mapToObj("runs { id: 'a%d' start_millis: %1$d end_millis: 9001 }\n"::formatted)
                        .collect(Collectors.joining()));
        Supplier<Foresight> foresights =
                () -> new Foresight(log, Nights.DAYS, List::of, () -> 10_000, Foresight.Learning.AT_ONCE);
        try (StatusServer status = new StatusServer();
                StatusServer otherStatus = new StatusServer();
                JobWatch next =
                        new JobWatch(Sources.settings(List.of()), foresights.get(), new Leading(), otherStatus)) {
            JobWatch.Leader deposed = new Leading() {
                @Override
                public boolean leads() {
                    return log.runs().isEmpty();
                }

                @Override
                public void commit(RunLogChange change) {
                    super.commit(change);
                    throw new CompletionException(new NotLeaderException(1));
                }

                @Override
                public void offer(RunLogChange change) {
                    next.takeOffered(change);
                }
            };
            JobWatch first = new JobWatch(
                    Sources.settings(List.of(saved.toUri().toString())), foresights.get(), deposed, status);
            try {
                await().atMost(Duration.ofMinutes(1)).until(() -> log.runs().size() == 9000);
            } finally {
                first.close();
            }
        }
    }

    @Test
    void aSavedLogThatIsAddedAfterAnOrderToForgetBringsItsRunsBackAndLiftsOnlyThatOrder(@TempDir Path directory)
            throws IOException {
        List<String> sources = new CopyOnWriteArrayList<>();
        String saved = saveTwoRunsAndForgetOne(directory);
        log.apply(RunLogChange.newBuilder()
                .addForgettings(Forgetting.newBuilder().setPattern("other").setUntilMillis(2))
                .build());

        watchUntil(sources, () -> sources.add(saved), () -> !log.runs().isEmpty());

        assertThat(log.runs()).hasSize(2);
        assertThat(log.snapshot().rest().getForgettingsList())
                .extracting(Forgetting::getPattern)
                .containsExactly("other");
    }

    @Test
    void aSavedLogThatStaysAmongTheSourcesUndoesNoOrderAtARestart(@TempDir Path directory) throws IOException {
        List<String> sources = List.of(saveTwoRunsAndForgetOne(directory));

        watchUntil(sources, () -> {}, () -> !log.runs().isEmpty());

        assertThat(log.runs()).extracting(JobRun::getId).containsExactly("app-2");
    }

    @Test
    void aSavedLogThatAFollowerWasGivenUndoesNoOrderAtAFailover(@TempDir Path directory) throws IOException {
        JobSettings settings = Sources.settings(List.of(saveTwoRunsAndForgetOne(directory)))
                .get()
                .settings();
        AtomicLong looks = new AtomicLong();
        JobWatch.Leader electedLater = new Leading() {
            @Override
            public boolean leads() {
                return looks.getAndIncrement() > 0;
            }
        };
        Foresight foresight = new Foresight(log, Nights.DAYS, List::of, () -> 3, Foresight.Learning.AT_ONCE);
        Followers.Store store = news -> {
            Stream.generate(news).takeWhile(Optional::isPresent).forEach(change -> log.apply(change.orElseThrow()));
            return true;
        };

        try (Followers followers =
                new Followers(settings, List.of(), foresight, electedLater, store, new SimpleMeterRegistry())) {
            await().atMost(Duration.ofMinutes(1)).until(() -> !log.runs().isEmpty());
            assertThat(followers.failures()).isEmpty();
        }

        assertThat(log.runs()).extracting(JobRun::getId).containsExactly("app-2");
    }

    @Test
    void listingsAreStoredWhileAnOrderToForgetIsWorkedOut(@TempDir Path directory) throws IOException {
        Path listing = directory.resolve("apps.json");
        LongSupplier slowForOrders = () -> {
            if (Thread.currentThread().getName().startsWith("job-reports")) {
                await().atMost(Duration.ofSeconds(30)).until(() -> {
                    Files.writeString(listing, "{\"apps\": {\"app\": [{\"id\": \"b\", \"startedTime\": 2}]}}");
                    return log.runs().size() == 2;
                });
            }
            return 3;
        };

        Reply reply = ask(new Leading(), List.of(listing.toUri().toString()), slowForOrders, FORGET, directory);

        assertThat(reply.body()).contains("forgot 1 run");
        assertThat(log.runs()).extracting(JobRun::getId).containsExactly("b");
    }

    private String saveTwoRunsAndForgetOne(Path directory) throws IOException {
        log.apply(RunLogChange.newBuilder()
                .addForgettings(Forgetting.newBuilder().setPattern("app-1").setUntilMillis(2))
                .build());
        String text =
                "runs { id: 'app-1' start_millis: 1 end_millis: 2 } runs { id: 'app-2' start_millis: 1 end_millis: 2 }";
        return Files.writeString(directory.resolve("runs.txt"), text).toUri().toString();
    }

    private void watchUntil(List<String> sources, Runnable onceStarted, Callable<Boolean> isDone) {
        Foresight foresight = new Foresight(log, Nights.DAYS, List::of, () -> 3, Foresight.Learning.AT_ONCE);
        try (StatusServer status = new StatusServer();
                JobWatch watch = new JobWatch(Sources.settings(sources), foresight, new Leading(), status)) {
            onceStarted.run();
            await().atMost(Duration.ofMinutes(1)).until(isDone);
            assertThat(watch.failures()).isEmpty();
        }
    }

    @Test
    void aLargeLogIsSavedAndReadInPieces(@TempDir Path directory) throws IOException {
        RunLogChange.Builder large = RunLogChange.newBuilder().setLongPeriodMillis(48 * HOUR_MILLIS);
        large.addForgettingsBuilder().setPattern("old");
        for (int run = 1; run <= 5001; run++) {
            large.addRunsBuilder()
                    .setId("app-" + run)
                    .setName("été")
                    .setStartMillis(run)
                    .setEndMillis(run + 1);
        }
        log.apply(large.build());

        String text = ask(new Leading(), "/api/runs.txt", directory).body();

        assertThat(SavedRuns.print(log.snapshot()).more())
                .isNotEmpty()
                .allMatch(piece -> piece.length() < text.length() / 100);
        assertThat(SavedRuns.read(new ByteArrayInputStream(text.getBytes(UTF_8)), run -> true)
                        .toByteString())
                .isEqualTo(large.build().toByteString());
        assertThatThrownBy(
                        () -> SavedRuns.read(new ByteArrayInputStream((text + "typo: 1").getBytes(UTF_8)), run -> true))
                .hasMessageContaining("(" + (text.lines().count() + 1) + ":");
    }

    @Test
    void endsAreFoundThoughYarnsClockIsFarBehind() throws IOException {
        AtomicLong endMillis = new AtomicLong();
        HttpServer yarn = yarnWithOneJob(endMillis);
        List<String> sources = List.of(urlOf(yarn));
        Foresight foresight =
                new Foresight(log, Nights.DAYS, List::of, System::currentTimeMillis, Foresight.Learning.AT_ONCE);

        try (StatusServer status = new StatusServer()) {
            JobWatch watch = new JobWatch(Sources.settings(sources), foresight, new Leading(), status);
            try {
                await().atMost(Duration.ofSeconds(20)).until(foresight::knowsJobs);
                endMillis.set(2000);
                await().atMost(Duration.ofSeconds(20))
                        .until(() -> log.runs().get(0).getEndMillis() == 2000);
            } finally {
                watch.close();
                yarn.stop(0);
            }
        }
    }

    @Test
    void aRunningJobsEndIsFoundAtOnceThoughYarnsClockHasGoneBack() throws IOException {
        AtomicLong endMillis = new AtomicLong();
        HttpServer yarn = yarnWithOneJob(endMillis);
        try {
            JobSource source = Sources.at(urlOf(yarn));
            assertThat(source.list(HOUR_MILLIS, soFar -> {})).hasSize(1);
            endMillis.set(2000);

            assertThat(source.list(HOUR_MILLIS, soFar -> {}))
                    .extracting(JobRun::getEndMillis)
                    .containsExactly(2000L);
            assertThat(source.list(HOUR_MILLIS, soFar -> {})).isEmpty();
        } finally {
            yarn.stop(0);
        }
    }

    @Test
    void aJobThatWasNeverSeenRunningIsFoundWithinFiveMinutes() throws IOException {
        HttpServer yarn = yarnWithOneJob(new AtomicLong(2000));
        try {
            JobSource source = Sources.at(urlOf(yarn));
            int found = 0;
            for (long i = Duration.ofMinutes(5).dividedBy(Foresight.LISTING_PERIOD); i > 0; i--) {
                found += source.list(HOUR_MILLIS, soFar -> {}).size();
            }

            assertThat(found).isOne();
        } finally {
            yarn.stop(0);
        }
    }

    @Test
    void aJobAndItsEndAreFoundThoughYarnCannotListAllEnds() throws IOException {
        AtomicLong endMillis = new AtomicLong();
        HttpServer yarn = yarnWithOneJob(endMillis, 1);
        try {
            JobSource source = Sources.at(urlOf(yarn));
            assertThat(source.list(0, soFar -> {}))
                    .extracting(JobRun::getEndMillis)
                    .containsExactly(0L);
            endMillis.set(System.currentTimeMillis());

            assertThat(source.list(0, soFar -> {}))
                    .extracting(JobRun::getEndMillis)
                    .containsExactly(endMillis.get());
        } finally {
            yarn.stop(0);
        }
    }

    /** Each answer takes this long by the leader's clock, and the listing of all ends times out. */
    @ParameterizedTest
    @ValueSource(longs = {3000, 4900})
    void aJobThatASlowYarnListsIsNeverMissed(long answerMillis) throws IOException {
        AtomicLong millis = new AtomicLong(2000);
        Foresight foresight = new Foresight(log, Nights.DAYS, List::of, millis::get, Foresight.Learning.AT_ONCE);
        AtomicLong endMillis = new AtomicLong();
        AtomicLong fullListings = new AtomicLong();
        List<RunLogChange> missed = new CopyOnWriteArrayList<>();
        HttpServer yarn = yarnWithOneJob(endMillis, 1, query -> {
            boolean isFull = query.equals("finishedTimeBegin=1");
            millis.addAndGet(isFull ? 5000 : answerMillis);
            foresight.newsIn(List.of()).ifPresent(missed::add);
            if (isFull && fullListings.incrementAndGet() == 2) {
                endMillis.set(System.currentTimeMillis());
            }
        });

        try (StatusServer status = new StatusServer()) {
            JobWatch watch = new JobWatch(Sources.settings(List.of(urlOf(yarn))), foresight, new Leading(), status);
            try {
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> log.runs().stream().anyMatch(run -> run.getEndMillis() != 0 && !run.getFailed()));
            } finally {
                watch.close();
                yarn.stop(0);
            }
        }
        assertThat(missed).isEmpty();
    }

    @Test
    void aRunningJobIsFoundThoughYarnCanListNoEnds() throws IOException {
        HttpServer yarn = yarnWithOneJob(new AtomicLong(), Long.MAX_VALUE);
        try {
            assertThat(Sources.at(urlOf(yarn)).list(HOUR_MILLIS, soFar -> {})).hasSize(1);
        } finally {
            yarn.stop(0);
        }
    }

    @Test
    void anOrderToForgetThatADeposedLeaderTookIsSaidToBeUncertain(@TempDir Path directory) throws IOException {
        JobWatch.Leader deposed = new Leading() {
            @Override
            public void commit(RunLogChange change) {
                throw new CompletionException(new NotLeaderException(1));
            }
        };

        Reply reply = ask(deposed, FORGET, directory);

        assertThat(reply.code()).isEqualTo(503);
        assertThat(reply.body()).contains("may yet be forgotten");
    }

    @Test
    void aRepeatedOrderIsStoredThoughThisReplicaHoldsNoneOfItsRuns(@TempDir Path directory) throws IOException {
        List<RunLogChange> stored = new CopyOnWriteArrayList<>();
        JobWatch.Leader leader = new Leading() {
            @Override
            public void commit(RunLogChange change) {
                stored.add(change);
                super.commit(change);
            }
        };

        assertThat(ask(leader, FORGET, directory).body()).contains("forgot 1 run");
        assertThat(ask(leader, FORGET, directory).body()).contains("forgot 0 run");
        assertThat(ask(leader, FORGET + "0", directory).code()).isEqualTo(404);
        assertThat(stored).containsExactly(stored.get(0), stored.get(0));
    }

    @Test
    void anOrderToForgetIsAnsweredInJsonIfThatIsAskedFor(@TempDir Path directory) throws IOException {
        assertThat(ask(new Leading(), FORGET + "&json", directory).body())
                .isEqualToIgnoringWhitespace("{\"pattern\": \"app-1\", \"runs\": 1}");
    }

    @Test
    void anOrderToForgetThatIsTooLargeNamesTheRunningJobThatMakesItSo(@TempDir Path directory) throws IOException {
        RunLogChange.Builder stored = RunLogChange.newBuilder();
        stored.addRunsBuilder().setId("app-1-server").setStartMillis(1);
        // Each of these starts takes nine bytes.
        IntStream.range(0, 230_000).forEach(run -> stored.addRunsBuilder()
                .setId("app-1-" + run)
                .setStartMillis((1L << 56) + run)
                .setEndMillis(1L << 57));
        log.apply(stored.build());

        Reply reply = ask(new Leading(), FORGET + "*", directory);

        assertThat(reply.code()).isEqualTo(507);
        assertThat(reply.body()).contains("app-1-server", "narrower pattern").doesNotContain("Earlier orders");
    }

    /** Other routes say after 2 s that the node does not answer. */
    @ParameterizedTest
    @ValueSource(strings = {"/api/runs.txt", FORGET})
    void aBusyLeaderStillSavesAndForgetsItsRuns(String uri, @TempDir Path directory) throws IOException {
        JobWatch.Leader busy = new Leading() {
            @Override
            public boolean leads() {
                return new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, 3, TimeUnit.SECONDS)
                        .join();
            }
        };

        assertThat(ask(busy, uri, directory).code()).isEqualTo(Reply.OK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/api/runs.txt", "/api/forecast", "/api/night", "/api/jobs", FORGET})
    void aDeposedLeaderGivesNoAnswerFromItsRuns(String uri, @TempDir Path directory) throws IOException {
        JobWatch.Leader woken = new Leading() {
            @Override
            public boolean isConfirmed() {
                return false;
            }
        };

        assertThat(ask(woken, uri, directory).code()).isEqualTo(503);
    }

    private Reply ask(JobWatch.Leader leader, String uri, Path directory) throws IOException {
        return ask(leader, List.of(), () -> 3, uri, directory);
    }

    /** The log begins with one run. */
    private Reply ask(JobWatch.Leader leader, List<String> sources, LongSupplier wallMillis, String uri, Path directory)
            throws IOException {
        if (log.snapshot().rest().getForgettingsCount() == 0) {
            log.apply(RunLogChange.newBuilder()
                    .addRuns(
                            JobRun.newBuilder().setId("app-1").setStartMillis(1).setEndMillis(2))
                    .build());
        }
        Foresight foresight = new Foresight(log, Nights.DAYS, List::of, wallMillis, Foresight.Learning.AT_ONCE);
        Optional<Path> token = Optional.of(directory.resolve("token"));
        try (Ports ports = new Ports();
                StatusServer status = new StatusServer();
                StatusClient client = new StatusClient(Network.PLAIN, Duration.ofMinutes(1))) {
            Address address = Address.loopback(ports.next());
            JobWatch watch = new JobWatch(Sources.settings(sources), foresight, leader, status);
            try {
                status.listen(Optional.of(address), Network.PLAIN, token);
                return (uri.startsWith(FORGET) ? client.post(address, uri, token) : client.get(address, uri)).join();
            } finally {
                watch.close();
            }
        }
    }

    private static HttpServer yarnWithOneJob(AtomicLong endMillis) throws IOException {
        return yarnWithOneJob(endMillis, 0);
    }

    /** The job runs while its end is 0. A listing of ends fails if it reaches back to the given time. */
    private static HttpServer yarnWithOneJob(AtomicLong endMillis, long tooFarMillis) throws IOException {
        return yarnWithOneJob(endMillis, tooFarMillis, query -> {});
    }

    private static HttpServer yarnWithOneJob(AtomicLong endMillis, long tooFarMillis, Consumer<String> onQuery)
            throws IOException {
        HttpServer yarn = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        yarn.createContext("/", exchange -> {
            onQuery.accept(exchange.getRequestURI().getQuery());
            String[] query = exchange.getRequestURI().getQuery().split("=", 2);
            long end = endMillis.get();
            boolean listed = query[0].equals("states") ? end == 0 : end >= Long.parseLong(query[1]);
            String application = "{\"id\": \"a\", \"startedTime\": 1000, \"finishedTime\": " + end + "}";
            exchange.getResponseHeaders().set("Connection", "close");
            boolean fails = !query[0].equals("states") && Long.parseLong(query[1]) <= tooFarMillis;
            exchange.sendResponseHeaders(fails ? 504 : 200, 0);
            try (OutputStream body = exchange.getResponseBody()) {
                body.write(("{\"apps\": {\"app\": [" + (listed ? application : "") + "]}}").getBytes(UTF_8));
            }
        });
        yarn.start();
        return yarn;
    }

    private static String urlOf(HttpServer yarn) {
        return "http://localhost:" + yarn.getAddress().getPort() + "/ws/v1/cluster/apps";
    }

    private class Leading implements JobWatch.Leader {
        @Override
        public boolean isConfirmed() {
            return leads();
        }

        @Override
        public boolean leads() {
            return true;
        }

        @Override
        public void commit(RunLogChange change) {
            log.apply(change);
        }

        @Override
        public void offer(RunLogChange change) {}
    }
}
