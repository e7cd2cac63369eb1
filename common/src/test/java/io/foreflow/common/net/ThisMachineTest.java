package io.foreflow.common.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThisMachineTest {
    private static final Address ELSEWHERE = new Address("198.51.100.201", 1);

    /** As in a StatefulSet, whose pods' full names may not resolve yet. */
    @Test
    void aReplicaFindsItselfByItsNameBeforeAnyAddress() {
        Address own = new Address(ThisMachine.hostName() + ".controllers.invalid", 1);

        assertThat(ThisMachine.findAmong(List.of(Address.loopback(1), ELSEWHERE, own), "id"))
                .isEqualTo(2);
        assertThat(ThisMachine.findAmong(List.of(ELSEWHERE, Address.loopback(1)), "id"))
                .isEqualTo(1);
    }

    @Test
    void anAddressMayOnlyBeLate() {
        assertThatThrownBy(() -> ThisMachine.findAmong(List.of(ELSEWHERE), "id"))
                .isInstanceOfSatisfying(BadInputException.class, fault -> assertThat(fault.exitStatus())
                        .isOne());
    }

    @Test
    void theReplicaOfThisMachineIsNeverGuessed() {
        for (List<Address> peers : List.of(List.of(ELSEWHERE), List.of(Address.loopback(1), Address.loopback(2)))) {
            assertThatThrownBy(() -> ThisMachine.findAmong(peers, "id")).hasMessageContaining("give 'id'");
        }
    }
}
