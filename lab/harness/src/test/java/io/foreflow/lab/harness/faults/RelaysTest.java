package io.foreflow.lab.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class RelaysTest {
    private static final NodeId AGENT = new NodeId(NodeId.Role.AGENT, 0);
    private static final NodeId CONTROLLER = new NodeId(NodeId.Role.CONTROLLER, 0);

    @Test
    void aOneWayCutIsSilentAndLosesNothingOfAConnectionThatOutlastsIt() throws IOException {
        try (Sandbox sandbox = Sandbox.open(0);
                Relays relays = new Relays(sandbox::address);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Address relay = relays.route(AGENT, CONTROLLER, Address.loopback(server.getLocalPort()));
            try (Socket agent = new Socket(relay.host(), relay.port());
                    Socket controller = server.accept()) {
                agent.setSoTimeout(10_000);
                relays.cut(direction -> direction.from().equals(AGENT));
                agent.getOutputStream().write(1);
                controller.getOutputStream().write(2);
                assertThat(agent.getInputStream().read()).isEqualTo(2);
                agent.shutdownOutput();
                controller.setSoTimeout(300);
                assertThatThrownBy(() -> controller.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

                relays.cut(direction -> false);
                controller.setSoTimeout(10_000);
                assertThat(controller.getInputStream().readAllBytes()).containsExactly(1);
            }
        }
    }
}
