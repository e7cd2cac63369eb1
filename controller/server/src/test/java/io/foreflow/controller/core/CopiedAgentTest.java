package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.wire.Join;
import io.foreflow.wire.Machine;
import io.foreflow.wire.roster.Member;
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

    @ParameterizedTest
    @CsvSource({"first, false", "second, true"})
    void anotherMachineTakesOverAtOnceIfTheRosterHasGivenTheHostAnotherKey(String listedKey, boolean takesOver) {
        original.running = false;
        original.peer.disconnected();
        Rig.Agent killed = start("192.0.2.1", 1);
        Join.Builder where = killed.where.toBuilder();
        where.getMachineBuilder().setKeyDigest(ByteString.copyFromUtf8("first"));
        killed.where = where.build();
        rig.pass(500);
        killed.announce(0, 3);
        rig.pass(50);
        killed.running = false;
        RenumberedHostTest.list(
                ledger,
                Member.newBuilder()
                        .setKeyDigest(ByteString.copyFromUtf8(listedKey))
                        .build());

        Rig.Agent next = start("192.0.2.2", 2);
        rig.pass(9000);

        assertThat(next.isPlacing()).isEqualTo(takesOver);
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

    @Test
    void underALaterLeaderAProcessThatSaidItWasEndingKeepsItsPlaceOnlyForARestart() {
        original.receiver.leave(false, rig.nowNanos);
        rig.pass(500);
        rig.controller.stopLeading();
        rig.controller.startLeading(2);
        Rig.Agent moved = start("192.0.2.2", 2);

        rig.pass(4000);
        assertThat(ledger.size()).isEqualTo(3);
        rig.pass(5000);
        assertThat(moved.isPlacing()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aMachineThatRanBesideTheHolderFollowsItSoonOnlyIfThatWasRenamed(boolean isRenamed, boolean failsOver) {
        Rig.Agent rival = start("192.0.2.2", 2);
        rig.pass(3000);
        original.receiver.leave(isRenamed, rig.nowNanos);
        rig.pass(500);
        if (failsOver) {
            rig.controller.stopLeading();
            rig.controller.startLeading(2);
        }
        rig.pass(isRenamed ? 9000 : 100_000);

        assertThat(rival.isPlacing()).isEqualTo(isRenamed);
    }

    /** The holder has the cards a, b and c, and the last is a bridge that every copy has. It was killed. */
    @ParameterizedTest
    @CsvSource({
        "192.0.2.1, abc, true",
        "127.0.0.1, abc, true",
        "192.0.2.2, bac, true",
        "192.0.2.1, xyc, false",
        "127.0.0.1, xyc, false"
    })
    void aMachineThatRebootsAtAnotherAddressIsKnownByItsCard(String heldAddress, String cards, boolean isSame) {
        original.running = false;
        original.peer.disconnected();
        Rig.Agent killed = withCards(start(heldAddress, 1), "abc");
        rig.pass(500);
        killed.announce(0, 3);
        rig.pass(50);
        killed.running = false;

        Rig.Agent next = withCards(start("198.51.100.1", 2), cards);
        rig.pass(9000);

        assertThat(next.isPlacing()).isEqualTo(isSame);
        assertThat(ledger.size()).isEqualTo(isSame ? 0 : 3);
    }

    private static Rig.Agent withCards(Rig.Agent agent, String letters) {
        Join.Builder where = agent.where.toBuilder();
        for (int i = 0; i < letters.length(); i++) {
            where.getMachineBuilder()
                    .addCardsBuilder()
                    .setAddress("192.0.2." + (i + 1))
                    .setHardware(ByteString.copyFromUtf8(letters.substring(i, i + 1)));
        }
        agent.where = where.build();
        return agent;
    }

    private Rig.Agent start(String address, long home) {
        Rig.Agent agent = rig.start(0);
        agent.where = Join.newBuilder()
                .setMachine(Machine.newBuilder().setAddress(address).setHome(home))
                .build();
        return agent;
    }
}
