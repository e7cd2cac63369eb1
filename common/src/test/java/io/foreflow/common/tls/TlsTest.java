package io.foreflow.common.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

class TlsTest {
    private static final NodeId SERVER = new NodeId(NodeId.Role.CONTROLLER, 0);
    private static final NodeId FIRST = new NodeId(NodeId.Role.AGENT, 1);
    private static final NodeId SECOND = new NodeId(NodeId.Role.AGENT, 10);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final EventLoopGroup loop = Network.eventLoops("test", 1);

    @TempDir
    Path directory;

    /** A node outlives its test, and would write its records again while their folder was being deleted. */
    @TempDir(cleanup = CleanupMode.NEVER, factory = InTarget.class)
    Path shared;

    static final class InTarget implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return Files.createTempDirectory(Path.of("target").toAbsolutePath(), "shared");
        }
    }

    @AfterEach
    void stop() {
        Network.stop(loop);
    }

    @Test
    @StdIo
    void aProcessThatReadsItsFilesSeveralTimesWarnsOfTheirExpiryOnce(StdErr log) throws IOException {
        TlsFiles files = Authority.in(directory).signingFor(Duration.ofDays(2)).issue(FIRST);

        Tls.of(files);
        Tls.of(files);

        assertThat(log.capturedString()).containsOnlyOnce(files.certificate() + " expires at");
    }

    @Test
    void shutsOutEveryCertificateOfOneNodeWhileItIsConnected() throws IOException {
        Authority authority = Authority.in(directory);
        Address server = echo(authority.issue(SERVER));
        Network stolen = Network.of(Optional.of(copy(authority.issue(FIRST))));
        Channel thief = greet(stolen, server).orElseThrow();
        Channel bystander =
                greet(Network.of(Optional.of(authority.issue(SECOND))), server).orElseThrow();

        authority.renew(FIRST, List.of());
        authority.shutOut(FIRST);

        await().atMost(PATIENCE).until(() -> !thief.isOpen());
        assertThat(greet(stolen, server)).isEmpty();
        assertThat(bystander.isOpen()).isTrue();
        assertThat(authority.nodes()).containsExactlyInAnyOrder(SERVER, SECOND);
    }

    @Test
    void aNodeThatStartsWithAStaleFileStillRefusesWhomItHadShutOut() throws IOException {
        Authority authority = Authority.in(directory);
        TlsFiles stale = copy(authority.issue(SERVER));
        Network stolen = Network.of(Optional.of(copy(authority.issue(FIRST))));
        authority.shutOut(FIRST);
        Optional<Path> own = Optional.of(directory.resolve("state"));
        assertThat(greet(stolen, echo(Network.of(Optional.of(authority.issue(SERVER)), SERVER, own))))
                .isEmpty();
        await().atMost(PATIENCE).until(() -> Files.exists(own.get().resolve("accepted-trust.json")));

        Address restarted = echo(Network.of(Optional.of(stale), SERVER, own));

        assertThat(greet(stolen, restarted)).isEmpty();
        assertThat(greet(Network.of(Optional.of(authority.issue(SECOND))), restarted))
                .isPresent();
    }

    @Test
    void aNodeWithoutADirectoryStillRefusesWhomItHadShutOut() throws IOException {
        Authority authority = Authority.in(directory);
        String stale = Files.readString(authority.issue(SERVER).authority());
        Network stolen = Network.of(Optional.of(copy(authority.issue(FIRST))));
        authority.shutOut(FIRST);
        TlsFiles own = copy(authority.issue(SERVER));
        echo(Network.of(Optional.of(own), SERVER));
        await().atMost(PATIENCE).until(() -> Files.exists(own.key().resolveSibling(SERVER + ".accepted-trust.json")));
        Files.writeString(own.authority(), stale);

        Address restarted = echo(Network.of(Optional.of(own), SERVER));

        assertThat(greet(stolen, restarted)).isEmpty();
        assertThat(greet(Network.of(Optional.of(authority.issue(SECOND))), restarted))
                .isPresent();
    }

    /** Not even root can write through a link to nowhere, or read a record that is a folder. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatCannotWriteOrReadItsRecordStillRefusesWhomItHadShutOut(boolean unreadable) throws IOException {
        Authority authority = Authority.in(directory);
        String stale = Files.readString(authority.issue(SERVER).authority());
        Network stolen = Network.of(Optional.of(copy(authority.issue(FIRST))));
        authority.shutOut(FIRST);
        TlsFiles own = copy(authority.issue(SERVER));
        Path state = shared.resolve("state");
        if (unreadable) {
            Files.createDirectories(state.resolve("accepted-trust.json"));
        } else {
            Files.createSymbolicLink(state, shared.resolve("nowhere"));
        }
        echo(withSpareFolder(own, state));
        await().atMost(PATIENCE).until(this::hasSpareRecord);
        Files.writeString(own.authority(), stale);

        Address restarted = echo(withSpareFolder(own, state));

        assertThat(greet(stolen, restarted)).isEmpty();
        assertThat(greet(Network.of(Optional.of(authority.issue(SECOND))), restarted))
                .isPresent();
    }

    /** It has restarted with a file from before the shut-out, and perhaps with a record from then. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatStartsUnableToWriteAnyRecordAdmitsNobodyUntilItCan(boolean hadRecord) throws IOException {
        Authority authority = Authority.in(directory);
        TlsFiles own = copy(authority.issue(SERVER));
        Network stolen = Network.of(Optional.of(copy(authority.issue(FIRST))));
        if (hadRecord) {
            Network.of(Optional.of(own), SERVER);
            await().atMost(PATIENCE)
                    .until(() -> Files.exists(own.key().resolveSibling(SERVER + ".accepted-trust.json")));
        }
        authority.shutOut(FIRST);
        Path disk = shared.resolve("disk");
        Path state = Files.createSymbolicLink(shared.resolve("state"), disk);
        Network restarted = Network.of(new Tls(
                own, Optional.of(SERVER), Optional.of(new AcceptedTrust(own, SERVER, Optional.of(state), state))));
        Address address = echo(restarted);

        assertThat(greet(stolen, address)).isEmpty();
        assertThat(greet(restarted, echo(stolen))).isEmpty();

        Files.createDirectory(disk);
        Network sound = Network.of(Optional.of(authority.issue(SECOND)));
        await().atMost(PATIENCE).until(() -> greet(sound, address).isPresent());
    }

    /** The link to its directory first leads to a record that is a folder. */
    @Test
    void aRecordThatCannotBeReadAtTheStartCountsOnceItCanBe() throws IOException {
        Authority authority = Authority.in(directory);
        TlsFiles stale = copy(authority.issue(SERVER));
        Network stolen = Network.of(Optional.of(copy(authority.issue(FIRST))));
        authority.shutOut(FIRST);
        Path disk = shared.resolve("disk");
        Network.of(Optional.of(authority.issue(SERVER)), SERVER, Optional.of(disk));
        await().atMost(PATIENCE).until(() -> Files.exists(disk.resolve("accepted-trust.json")));
        Files.createDirectories(shared.resolve("failing/accepted-trust.json"));
        Path state = Files.createSymbolicLink(shared.resolve("state"), shared.resolve("failing"));
        Address restarted = echo(withSpareFolder(stale, state));
        assertThat(greet(stolen, restarted)).isPresent();
        await().atMost(PATIENCE).until(this::hasSpareRecord);

        Files.move(Files.createSymbolicLink(shared.resolve("next"), disk), state, StandardCopyOption.ATOMIC_MOVE);

        await().atMost(PATIENCE).until(() -> greet(stolen, restarted).isEmpty());
        assertThat(greet(Network.of(Optional.of(authority.issue(SECOND))), restarted))
                .isPresent();
    }

    @Test
    void aSessionIsNotResumedOnceItsCertificateHasExpired() throws IOException {
        Authority authority = Authority.in(directory);
        Address server = echo(authority.issue(SERVER));
        assertThat(echoes(Certificates.read(authority.issue(SECOND)).context(), server))
                .isTrue();
        Certificates shortLived =
                Certificates.read(authority.signingFor(Duration.ofSeconds(8)).issue(FIRST));
        SSLContext browser = shortLived.context();
        assertThat(echoes(browser, server)).isTrue();

        await().atMost(PATIENCE).until(() -> shortLived.findFault(Instant.now()).isPresent());
        assertThat(echoes(browser, server)).isFalse();
    }

    @Test
    void onlyAWarmUpBelievesAnyNameAndItKeepsToLoopback() throws IOException {
        Authority authority = Authority.in(directory);
        Address server = echo(authority.issue(SERVER));
        Network real = Network.of(Optional.of(authority.issue(FIRST)));
        Network warmUp = real.forWarmUp();

        assertThat(Network.isFrom(greet(warmUp, server).orElseThrow(), SECOND)).isTrue();
        assertThat(Network.isFrom(greet(real, server).orElseThrow(), SECOND)).isFalse();
        assertThat(warmUp.allows(new Address("192.0.2.1", 7600))).isFalse();
        assertThat(real.allows(new Address("192.0.2.1", 7600))).isTrue();
    }

    @Test
    void changesTheAuthorityInThreeSteps() throws IOException {
        Authority authority = Authority.in(directory);
        Address server = echo(authority.issue(SERVER, List.of("ctl0.example.com", "192.0.2.1")));
        TlsFiles client = authority.issue(FIRST);
        Network leftBehind = Network.of(Optional.of(copy(client)));
        Channel old = greet(leftBehind, server).orElseThrow();

        authority.replace();
        assertThatThrownBy(authority::dropEarlier).hasMessageContaining("still from an earlier authority");
        authority.renew(SERVER, List.of());
        authority.renew(FIRST, List.of());
        authority.dropEarlier();

        await().atMost(PATIENCE).until(() -> !old.isOpen());
        assertThat(greet(leftBehind, server)).isEmpty();
        assertThat(greet(Network.of(Optional.of(client)), server)).isPresent();
        assertThat(Certificates.read(authority.issue(SERVER)).own().toString())
                .contains("ctl0.example.com", "192.0.2.1");
    }

    /** As curl does, it sends its alert in the clear, where the server already expects ciphertext. */
    @Test
    void aServerWhoseClientBreaksOffTheHandshakeSaysSo() throws IOException {
        Authority authority = Authority.in(directory);
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        Address server =
                listen(Network.of(Optional.of(authority.issue(SERVER))), () -> new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        failure.complete(cause);
                    }
                });
        SSLEngine client = Certificates.read(authority.issue(FIRST)).context().createSSLEngine();
        client.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), hello);
        byte[] unknownAuthority = {21, 3, 3, 0, 2, 2, 48};

        try (Socket socket = new Socket(server.host(), server.port())) {
            socket.getOutputStream().write(hello.array(), 0, hello.position());
            assertThat(socket.getInputStream().read()).isNotNegative();
            socket.getOutputStream().write(unknownAuthority);

            assertThat(failure).succeedsWithin(PATIENCE).asString().contains("it broke off the handshake");
        }
    }

    @Test
    void namesWhatIsWrongWithItsOwnFiles() throws IOException {
        Authority authority = Authority.in(directory);
        TlsFiles files = authority.issue(FIRST);
        TlsFiles mixed = new TlsFiles(
                files.authority(), files.certificate(), authority.issue(SECOND).key());
        Instant now = Instant.now();

        assertThat(Certificates.read(files).findFault(now)).isEmpty();
        assertThat(Certificates.read(mixed).findFault(now).orElseThrow()).contains("agent10.key is not the key of");
        assertThat(Certificates.read(files)
                        .findFault(now.plus(Duration.ofDays(800)))
                        .orElseThrow())
                .contains("agent1.pem expired at");
        Files.writeString(files.authority(), Files.readString(files.authority()) + "-----BEGIN X509 CRL-----\nMII");
        assertThatThrownBy(() -> Certificates.read(files)).hasMessageContaining("authority.pem is cut short");
    }

    private Network withSpareFolder(TlsFiles files, Path state) {
        return Network.of(new Tls(
                files, Optional.of(SERVER), Optional.of(new AcceptedTrust(files, SERVER, Optional.of(state), shared))));
    }

    private boolean hasSpareRecord() {
        return new SpareFolder(shared)
                .find()
                .map(folder -> folder.toFile().list((in, name) -> name.endsWith(".json")))
                .filter(names -> names.length > 0)
                .isPresent();
    }

    private TlsFiles copy(TlsFiles files) throws IOException {
        Path elsewhere = Files.createTempDirectory(directory, "host");
        return new TlsFiles(
                Files.copy(files.authority(), elsewhere.resolve("authority.pem")),
                Files.copy(files.certificate(), elsewhere.resolve("node.pem")),
                Files.copy(files.key(), elsewhere.resolve("node.key")));
    }

    private Address echo(TlsFiles files) {
        return echo(Network.of(Optional.of(files)));
    }

    private Address echo(Network network) {
        return listen(network, () -> new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                context.writeAndFlush(message);
            }
        });
    }

    private Address listen(Network network, Supplier<ChannelHandler> handler) {
        Channel listening = network.listen(
                loop, Address.loopback(0), channel -> channel.pipeline().addLast(handler.get(), CloseOnError.INSTANCE));
        return Address.loopback(((InetSocketAddress) listening.localAddress()).getPort());
    }

    /** As a client that resumes its last session. */
    private static boolean echoes(SSLContext client, Address server) {
        try (Socket socket = client.getSocketFactory().createSocket(server.host(), server.port())) {
            socket.getOutputStream().write(1);
            return socket.getInputStream().read() == 1;
        } catch (IOException refused) {
            return false;
        }
    }

    /** The open connection, if the server answered on it. */
    private Optional<Channel> greet(Network network, Address server) {
        CompletableFuture<Optional<Channel>> answered = new CompletableFuture<>();
        Channel connection = network.connect(loop, server, channel -> channel.pipeline()
                        .addLast(
                                new ChannelInboundHandlerAdapter() {
                                    @Override
                                    public void channelRead(ChannelHandlerContext context, Object message) {
                                        ReferenceCountUtil.release(message);
                                        answered.complete(Optional.of(context.channel()));
                                    }
                                },
                                CloseOnError.INSTANCE))
                .syncUninterruptibly()
                .channel();
        connection.closeFuture().addListener(closed -> answered.complete(Optional.empty()));
        connection.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
        return answered.join();
    }
}
