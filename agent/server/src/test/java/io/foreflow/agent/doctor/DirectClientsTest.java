package io.foreflow.agent.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.TcpSocket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Linux's tables are read in pieces, while sockets come and go. */
class DirectClientsTest {
    private static final InetSocketAddress SERVER = new InetSocketAddress("192.0.2.1", 7337);
    private static final InetSocketAddress HERE = new InetSocketAddress("192.0.2.1", 40_000);
    private static final InetSocketAddress ELSEWHERE = new InetSocketAddress("198.51.100.77", 40_000);

    @Test
    void aRepeatedRowIsOneConnection() {
        TcpSocket served = new TcpSocket(SERVER, ELSEWHERE, 0, 1);

        assertThat(DirectClients.among(List.of(served, served), SERVER.getPort(), Set.of()))
                .containsExactly(ELSEWHERE.getAddress());
    }

    @Test
    void aClientOnThisMachineIsJudgedOnlyByItsOwnRow() {
        TcpSocket served = new TcpSocket(SERVER, HERE, 0, 1);
        TcpSocket client = new TcpSocket(HERE, SERVER, 0, 2);

        assertThat(DirectClients.among(List.of(served), SERVER.getPort(), Set.of("socket:[2]")))
                .isEmpty();
        assertThat(DirectClients.among(List.of(served, client), SERVER.getPort(), Set.of()))
                .containsExactly(HERE.getAddress());
    }
}
