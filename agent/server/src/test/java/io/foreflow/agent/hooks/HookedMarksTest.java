package io.foreflow.agent.hooks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.hooks.HookedHost.Server;
import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.agent.session.Mode;
import io.foreflow.common.model.MarkRenewal;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.hook.protocol.Events;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.linux.SocketDiagnostics;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steers a real connection, whose server's end stands for one in a hooked server. */
class HookedMarksTest {
    private static final Steering SECOND_SPINE = new Steering(Steering.Basis.ASSIGNMENT, 2, 0);
    private static final int ITS_MARK = 7;

    private final HookedHost host = new HookedHost();
    private final Server server = host.service();
    /** A port that the kernel chose for TCP may be in use for datagrams. */
    private final Ports ports = new Ports();

    private final ServerSocketChannel listener =
            ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", ports.next()));
    private final SocketChannel client = SocketChannel.open().bind(new InetSocketAddress("127.0.0.2", 0));
    private final InetSocketAddress local = (InetSocketAddress) listener.getLocalAddress();
    private final InetSocketAddress remote = (InetSocketAddress) client.getLocalAddress();
    private final SocketChannel served;
    /** On loopback, renewals go to the server's address. */
    private final DatagramChannel kernel = DatagramChannel.open().bind(local);

    HookedMarksTest() throws IOException {
        client.connect(local);
        served = listener.accept();
        kernel.configureBlocking(false);
        host.leaseLeftNanos = 90_000_000;
    }

    @AfterEach
    void close() throws IOException {
        kernel.close();
        served.close();
        client.close();
        listener.close();
        ports.close();
    }

    @Test
    void aRestingHookGetsALeaseBeforeItsFirstMarkAndKeepsIt() {
        host.answers.put("wouldHoldNothing", true);
        host.answers.put("expectsTransfers", false);
        assertThat(server.nextRenewal().marksMillis()).isZero();
        host.timers.passMillis(1000);
        server.renewals.clear();

        steer(remote);
        assertThat(server.marks).containsExactly(ITS_MARK);
        assertThat(server.renewals).last().isEqualTo(new Server.Renewal(false, 0, 60));

        server.renewals.clear();
        host.timers.passMillis(200);
        assertThat(server.renewals).hasSizeGreaterThanOrEqualTo(9).allMatch(renewal -> renewal.marksMillis() == 60);
    }

    @Test
    void aQuietServerHoldsRequestsWhileCachedTransfersAreBeingSteered() {
        host.answers.put("wouldHoldNothing", true);
        host.answers.put("expectsTransfers", true);
        assertThat(server.nextRenewal().hold()).isFalse();

        steer(remote);

        assertThat(server.nextRenewal().hold()).isTrue();
    }

    @Test
    void aPlacedFetchIsMarkedUntilTheLeaseLapses() {
        steer(remote);
        assertThat(server.marks).containsExactly(ITS_MARK);
        assertThat(server.nextRenewal().marksMillis()).isEqualTo(60);

        host.leaseLeftNanos = -1;
        host.session.lapsed(host.timers.nanoTime());

        assertThat(server.marks).containsExactly(ITS_MARK, 0);
        assertThat(server.nextRenewal().marksMillis()).isZero();
    }

    @Test
    void aChangeOfModeClearsTheMarkOfAConnectionThatIsBetweenFetches() {
        steer(remote);
        server.answer(1, 0);

        host.session.setMode(Mode.OBSERVE);

        assertThat(server.marks).containsExactly(ITS_MARK, 0);
    }

    @Test
    void aMarkThatTheHookHasTakenOffIsPutBack() {
        steer(remote);
        server.agent.marked(1, ITS_MARK);
        host.timers.passMillis(200);
        assertThat(server.marks).containsExactly(ITS_MARK);

        server.agent.marked(1, 0);
        host.timers.passMillis(300);
        assertThat(server.marks).containsExactly(ITS_MARK, 0, ITS_MARK);
    }

    @Test
    void aPausedServersOldMarkIsNotRenewedUnderTheNextLease() {
        steer(remote);
        server.agent.marked(1, ITS_MARK);
        host.marks.clearAll();

        host.session.actions().steer(host.fetches.get(0), new Steering(Steering.Basis.ASSIGNMENT, 1, 0));
        host.timers.passMillis(300);
        assertThat(server.marks).containsExactly(ITS_MARK, 0);

        server.agent.marked(1, 0);
        host.timers.passMillis(50);
        assertThat(server.marks).containsExactly(ITS_MARK, 0, 1);
    }

    @Test
    void oneRenewalServesAllOfAServersConnections() throws IOException {
        steerConfirmed(50);
        takeRenewedMillis();

        host.timers.passMillis(40);

        assertThat(takeRenewedMillis()).containsExactly(60, 60);
        host.timers.passMillis(200);
        assertThat(server.marks).hasSize(50).containsOnly(ITS_MARK);
    }

    @Test
    void theEndOfAConnectionEndsNoMarkOfAnotherFromTheSamePortNumber() throws IOException {
        steerConfirmed(2);

        server.agent.disconnected(1);
        server.said();
        host.timers.passMillis(200);
        assertThat(takeRenewedMillis()).containsOnly(60);
        assertThat(server.marks).containsExactly(ITS_MARK, ITS_MARK, 0);

        host.marks.clearAll();
        assertThat(takeRenewedMillis()).containsExactly(0);
    }

    @Test
    void aMarkThatStaysOnAnIdleSocketCostsTheOthersNothing() throws IOException {
        steerConfirmed(2);

        host.session.actions().steer(host.fetches.get(0), new Steering(Steering.Basis.ASSIGNMENT, Steering.HASHED, 0));
        host.timers.passMillis(500);

        assertThat(server.marks).containsExactly(ITS_MARK, ITS_MARK, 0);
        assertThat(takeRenewedMillis()).containsOnly(60);
    }

    @Test
    void aServerThatFallsSilentIsRenewedNoMore() throws IOException {
        steerConfirmed(1);
        host.timers.passMillis(400);
        assertThat(server.marks).containsExactly(ITS_MARK);
        server.answersProbes = false;
        host.timers.passMillis(40);
        takeRenewedMillis();

        host.timers.passMillis(1000);

        assertThat(takeRenewedMillis()).noneMatch(millis -> millis > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aMarkComesOffWhenEitherHostRetires(int retired) {
        steer(remote);
        server.agent.marked(1, ITS_MARK);

        List<Topology.Host> hosts = List.of(
                new Topology.Host("h0", "127.0.0.1", 0, retired == 0),
                new Topology.Host("h1", "127.0.0.2", 1, retired == 1));
        host.paths.follow(new Topology(2, new Rate(1000), new Rate(1000), 1, hosts));
        host.timers.passMillis(50);

        assertThat(server.marks).containsExactly(ITS_MARK, 0);
    }

    @Test
    void aSocketThatTakesNoMarkIsNotAskedAgain() {
        steer(remote);
        server.agent.marked(1, Events.UNMARKABLE);
        host.timers.passMillis(5000);

        assertThat(server.marks).containsOnlyOnce(ITS_MARK);
    }

    @Test
    void aSocketThatTheAgentCannotSeeIsNotMarked() {
        steer(new InetSocketAddress(remote.getAddress(), 1));

        assertThat(server.marks).isEmpty();
    }

    @Test
    void theKernelSaysWhatAnotherSocketHasYetToSend() throws IOException {
        long writtenBytes = fillSocket();

        Flight flight = new TcpInfoReader()
                .read(new SocketDiagnostics().tcpInfo(local, remote).orElseThrow(), System.nanoTime());

        assertThat(flight.unsentBytes()).isBetween(1L, writtenBytes);
        assertThat(flight.timeoutNanos()).isPositive();
    }

    /** All claim the one real connection, and so have the same port number. */
    private void steerConfirmed(int connections) {
        for (int connection = 1; connection <= connections; connection++) {
            server.agent.connected(connection, "toy", local, remote);
            server.fetch(connection, "app", 1);
            host.session.actions().steer(host.fetches.get(connection - 1), SECOND_SPINE);
            server.agent.marked(connection, ITS_MARK);
            if (connection > 1) {
                server.answer(connection, 0);
            }
        }
    }

    private long fillSocket() throws IOException {
        served.configureBlocking(false);
        long writtenBytes = 0;
        for (int bytes = 1; bytes > 0; writtenBytes += bytes) {
            bytes = served.write(ByteBuffer.allocate(1 << 16));
        }
        return writtenBytes;
    }

    private List<Integer> takeRenewedMillis() throws IOException {
        List<Integer> millis = new ArrayList<>();
        ByteBuffer datagram = ByteBuffer.allocate(MarkRenewal.BYTES);
        while (kernel.receive(datagram.clear()) != null) {
            millis.add(MarkRenewal.read(datagram.flip()).millis());
        }
        return millis;
    }

    private void steer(InetSocketAddress claimedClient) {
        server.agent.connected(1, "toy", local, claimedClient);
        server.fetch(1, "app", 1);
        host.session.actions().steer(host.fetches.get(0), SECOND_SPINE);
    }
}
