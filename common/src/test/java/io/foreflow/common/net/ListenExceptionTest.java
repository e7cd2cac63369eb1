package io.foreflow.common.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.Address;
import java.net.BindException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenExceptionTest {
    /** The units start a node again unless its status is 2, and a node may start before its network has. */
    @ParameterizedTest
    @CsvSource({"192.0.2.1, 75, does not have that address", "127.0.0.1, 2, running there already"})
    void onlyAnAddressThatMayBeLateIsTriedAgain(String host, int status, String reason) {
        ListenException refusal = ListenException.of(new Address(host, 7600), new BindException());

        assertThat(refusal.exitStatus()).isEqualTo(status);
        assertThat(refusal).hasMessageContaining(reason);
    }
}
