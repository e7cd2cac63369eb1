package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.ledger.Ledger;
import io.foreflow.wire.Join;
import io.foreflow.wire.Machine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes have host 0's key. The first has three acknowledged transfers. */
class CopiedAgentTest {
    private final Rig rig = new Rig(Fixtures::planner, 1000);
    private final Ledger ledger = rig.controller.ledger();
    private final Rig.Agent original = start("192.0.2.1", 1);

    @BeforeEach
    void announce() {
        rig.pass(500);
        original.announce(0, 3);
        rig.pass(50);
        assertThat(ledger.size()).isEqualTo(3);
    }

    /** Containers behind address translation may all have one address. */
    @ParameterizedTest
    @ValueSource(strings = {"192.0.2.2", "192.0.2.1"})
    void aCopyIsRefusedAndToldWhy(String address) {
        Rig.Agent copy = start(address, 2);
        rig.pass(10_000);

        assertThat(original.receiver.status().lapses()).isZero();
        assertThat(ledger.size()).isEqualTo(3);
        assertThat(copy.refusal).contains(address, "agent0", "192.0.2.1");
    }

    @Test
    void aCopyEndsNoTransferThoughItAloneReachesALeaderThatStartsFromASnapshot() throws IOException {
        original.running = false;
        start("192.0.2.2", 2);
        rig.controller.stopLeading();
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(stored);
        ledger.restore(new ByteArrayInputStream(stored.toByteArray()));
        rig.controller.startLeading(2);
        rig.pass(119_000);
        assertThat(ledger.size()).isEqualTo(3);

        original.running = true;
        rig.pass(3000);
        assertThat(original.isPlacing()).isTrue();
        assertThat(original.receiver.counts().announcedAgain()).isZero();
    }

    @Test
    void anotherMachineTakesOverOnceTheFirstWouldHaveBeenGivenUp() {
        original.running = false;
        Rig.Agent moved = start("192.0.2.2", 2);
        rig.pass(125_000);

        assertThat(moved.isPlacing()).isTrue();
    }

    @Test
    void withNoTransfersAtStakeThatTakesSeconds() {
        original.receiver.ended(Fixtures.completed(0L, 1L, 2L));
        rig.pass(500);
        original.running = false;
        Rig.Agent moved = start("192.0.2.2", 2);
        rig.pass(9000);

        assertThat(moved.isPlacing()).isTrue();
    }

    /** After a reboot, and in a new pod. */
    @ParameterizedTest
    @CsvSource({"192.0.2.1, 2", "192.0.2.2, 1"})
    void aRestartWaitsForNothing(String address, long home) {
        original.running = false;
        original.peer.disconnected();
        Rig.Agent again = start(address, home);
        rig.pass(50);

        assertThat(again.isPlacing()).isTrue();
    }

    private Rig.Agent start(String address, long home) {
        Rig.Agent agent = rig.start(0);
        agent.where = Join.newBuilder()
                .setMachine(Machine.newBuilder().setAddress(address).setHome(home))
                .build();
        return agent;
    }
}
