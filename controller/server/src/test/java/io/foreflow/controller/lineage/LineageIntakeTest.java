package io.foreflow.controller.lineage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.jobs.Declarations;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.DeclarationsChange;
import io.openlineage.client.OpenLineageClientUtils;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One replica's limits, with a stand-in for the replicated log. */
class LineageIntakeTest implements LineageIntake.Leader {
    private final Declarations stored = new Declarations(100_000);
    private final StatusServer status = new StatusServer();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private volatile boolean leads = true;
    private volatile CompletableFuture<?> quorum = CompletableFuture.completedFuture(true);
    private volatile Consumer<DeclarationsChange> otherLeader = lost -> {};
    private final LineageIntake intake = new LineageIntake(stored, Foresight.ofRules(List::of), this, status);
    private final int port = status.listen(new Address("127.0.0.1", 0), Network.PLAIN, () -> Optional.of("secret"));

    @Override
    public boolean leads() {
        return leads;
    }

    @Override
    public void commit(DeclarationsChange change) {
        quorum.join();
        stored.apply(change);
    }

    @Override
    public boolean isConfirmed() {
        return leads;
    }

    @Override
    public boolean isAlone() {
        return false;
    }

    @Override
    public boolean followsAnother() {
        return !leads;
    }

    @Override
    public void offer(DeclarationsChange change) {
        otherLeader.accept(change);
    }

    @AfterEach
    void stop() {
        intake.close();
        status.close();
    }

    @Test
    void anEventThatComesDuringALongElectionIsNotConfirmedButTheWinnerStoresIt() {
        leads = false;
        assertThat(send(event(0, 0), "secret", "").join().statusCode()).isEqualTo(503);
        assertThat(stored.all()).isEmpty();

        leads = true;

        await().atMost(Duration.ofMinutes(1)).until(() -> !stored.all().isEmpty());
    }

    @Test
    void aFollowerConfirmsAnEventOnceTheLeaderHasStoredIt() {
        leads = false;
        otherLeader = stored::apply;

        assertThat(send(event(0, 0), "secret", "").join().statusCode()).isEqualTo(202);
        assertThat(stored.all()).isNotEmpty();
    }

    @Test
    void aLeaderDropsOnlyTheEventsThatAFollowerAlsoFindsPastKeeping() {
        storeOneEventEachDay(20);
        await().during(Duration.ofSeconds(2)).until(() -> stored.all().size() == 20);

        intake.takeOffered(DeclarationsChange.newBuilder()
                .setKeepFromMillis(Duration.ofDays(4).toMillis())
                .build());

        await().atMost(Duration.ofMinutes(1)).until(() -> stored.all().size() < 20);
        assertThat(stored.all()).hasSize(17);
    }

    @Test
    void aFollowerTellsTheLeaderWhichEventsItFindsPastKeeping() {
        leads = false;
        CompletableFuture<DeclarationsChange> offered = new CompletableFuture<>();
        otherLeader = offered::complete;

        storeOneEventEachDay(20);

        assertThat(offered)
                .succeedsWithin(Duration.ofMinutes(1))
                .extracting(DeclarationsChange::getKeepFromMillis)
                .isEqualTo(Duration.ofDays(11).toMillis());
    }

    /** From the second day of 1970 on. */
    private void storeOneEventEachDay(int days) {
        DeclarationsChange.Builder change = DeclarationsChange.newBuilder();
        IntStream.rangeClosed(1, days).forEach(day -> change.addDeclarationsBuilder()
                .setSubject("task " + day)
                .setAtMillis(Duration.ofDays(day).toMillis()));
        stored.apply(change.build());
    }

    @Test
    void aFullStoreRefusesNewTasksAndKeepsAllThatItConfirmed() {
        List<CompletableFuture<HttpResponse<String>>> answers = IntStream.range(0, 40)
                .mapToObj(dag -> send(event("dag" + dag, 0, 0), "secret", ""))
                .toList();
        List<String> confirmed = IntStream.range(0, answers.size())
                .filter(dag -> answers.get(dag).join().statusCode() == 200)
                .mapToObj(dag -> "dag" + dag)
                .toList();

        assertThat(answers).map(answer -> answer.join().statusCode()).containsOnly(200, 507);
        assertThat(stored.all())
                .filteredOn(declaration -> declaration.getKind() == Declaration.Kind.TASKS)
                .map(declaration -> declaration.getSubject().replaceFirst(".*\t", ""))
                .containsExactlyInAnyOrderElementsOf(confirmed);
        assertThat(send(event(confirmed.get(0), 0, 0), "secret", "").join().statusCode())
                .isEqualTo(200);
    }

    @Test
    void aLeaderThatLosesItsQuorumDoesNotSayStored() {
        quorum = CompletableFuture.failedFuture(new CompletionException(new IOException("deposed")));

        assertThat(send(event(0, 0), "secret", "").join().statusCode()).isEqualTo(503);
    }

    @Test
    void anEventNeedsTheCredentialsOfOtherWrites() {
        assertThat(send(event(0, 0), "guess", "").join().statusCode()).isEqualTo(403);
        assertThat(stored.all()).isEmpty();
    }

    @Test
    void onlyAnOperatorMaySendALargeEventAndNobodyOneOfOverEightMegabytes() throws IOException {
        assertThat(send(gzip(event(0, 9 << 20)), "secret", "gzip").join().statusCode())
                .isEqualTo(413);
        assertThat(statusAfterHead(9 << 20, "secret")).contains(" 413 ");
        assertThat(statusAfterHead(1 << 20, "guess")).contains(" 413 ");
        assertThat(stored.all()).isEmpty();

        assertThat(send(event(0, 7 << 20), "secret", "").join().body()).isEqualTo("stored\n");
    }

    @Test
    void anEventThatIsDamagedOrTooOldIsRefusedWithItsCause() {
        assertThat(send(event(0, 0), "secret", "gzip").join().body()).contains("Not in GZIP format");
        assertThat(send(event(0, 0), "secret", "br").join().statusCode()).isEqualTo(415);
        assertThat(send(event(9, 0), "secret", "").join().body()).contains("over 8 days ago");
    }

    @Test
    void eventsBeyondTheAllowanceAreRefusedUntilThereIsRoom() {
        quorum = new CompletableFuture<>();
        byte[] event = event(0, 6 << 20);
        List<CompletableFuture<HttpResponse<String>>> answers =
                Stream.generate(() -> send(event, "secret", "")).limit(3).toList();
        CompletableFuture.anyOf(answers.toArray(CompletableFuture[]::new)).join();
        quorum.complete(null);

        assertThat(answers).map(answer -> answer.join().statusCode()).containsExactlyInAnyOrder(200, 200, 503);
        await().atMost(Duration.ofMinutes(1))
                .until(() -> send(event, "secret", "").join().statusCode() == 200);
    }

    private String statusAfterHead(int bodyBytes, String token) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream()
                    .write("POST /api/v1/lineage HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(token, bodyBytes)
                            .getBytes(UTF_8));
            return new String(socket.getInputStream().readNBytes(13), UTF_8);
        }
    }

    private static byte[] event(int daysAgo, int paddingBytes) {
        return event("sales", daysAgo, paddingBytes);
    }

    private static byte[] event(String dag, int daysAgo, int paddingBytes) {
        Events events = new Events(ZonedDateTime.now(ZoneOffset.UTC).minusDays(daysAgo));
        return (OpenLineageClientUtils.toJson(events.dagStart(dag, 0, Map.of("load", List.of()), ""))
                        + " ".repeat(paddingBytes))
                .getBytes(UTF_8);
    }

    private static byte[] gzip(byte[] plain) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        }
        return packed.toByteArray();
    }

    private CompletableFuture<HttpResponse<String>> send(byte[] body, String token, String encoding) {
        return client.sendAsync(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/api/v1/lineage"))
                        .header("Authorization", "Bearer " + token)
                        .header("Content-Encoding", encoding)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
