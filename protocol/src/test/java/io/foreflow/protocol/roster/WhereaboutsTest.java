package io.foreflow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WhereaboutsTest {
    /** 127.1 stands for a machine's name that its own /etc/hosts maps to loopback. */
    @ParameterizedTest
    @CsvSource({"127.1, 192.0.2.1", "localhost, 127.0.0.1", "127.0.0.1, 127.0.0.1"})
    void aHostBesideTheOnlyControllerJoinsAsLoopbackOnlyIfTheClusterIsWrittenSo(String controller, String expected)
            throws IOException {
        Whereabouts whereabouts = new Whereabouts(
                SettingsFile.parse("{token: token.pem}", JoinSettings.class),
                List.of(new Address(controller, 7600)),
                (name, address) -> Optional.empty(),
                () -> Stream.of(
                        InetAddress.getLoopbackAddress(), InetAddress.getByAddress(new byte[] {(byte) 192, 0, 2, 1})));

        assertThat(whereabouts.look("127.1", Roster.EMPTY).address()).isEqualTo(expected);
    }
}
