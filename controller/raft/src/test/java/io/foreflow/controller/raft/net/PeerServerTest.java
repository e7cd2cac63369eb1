package io.foreflow.controller.raft.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.fixtures.Ports;
import io.foreflow.wire.replica.PeerMessage;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerServerTest {
    private final FirstMessage replica = new FirstMessage();

    /** Such a replica greets like any other, and might follow a process that has been superseded. */
    @Test
    void aReleaseWithoutGenerationsIsIgnored() throws IOException {
        PeerMessage old = PeerMessage.newBuilder().setPing(1).build();
        PeerMessage current =
                old.toBuilder().addAllGenerations(List.of(0L, 0L, 0L)).build();
        try (Ports ports = new Ports();
                PeerServer server = new PeerServer(1, 3, replica)) {
            Address address = Address.loopback(ports.next());
            server.listen(Network.PLAIN, address);
            try (Socket socket = new Socket(address.host(), address.port())) {
                DataOutputStream out = new DataOutputStream(socket.getOutputStream());
                for (MessageLite message : List.of(Frames.hello(0, 3), old, current)) {
                    out.writeInt(message.getSerializedSize());
                    message.writeTo(out);
                }

                assertThat(replica.first.join()).isEqualTo(current);
            }
        }
    }
}
