package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.ledger.Completeness;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.RosterChange;
import org.junit.jupiter.api.Test;

/** Hosts have joined by themselves, and all that the roster lists have answered the roll call. */
class ForgottenHostTest {
    private final Rig rig = new Rig(Fixtures::planner, 1000);

    @Test
    void afterALossEachLeaderAwaitsTheHostsThatTheRosterMayLack() {
        apply(LedgerEntry.newBuilder()
                .setRoster(RosterChange.newBuilder()
                        .setVersion(1)
                        .addMembers(Member.getDefaultInstance())
                        .build()
                        .toByteString()));
        Fixtures.TOPOLOGY.serving().forEach(rig::start);
        rig.pass(500);
        assertThat(rig.controller.completeness()).isEqualTo(Completeness.COMPLETE);

        apply(LedgerEntry.newBuilder().setWentBackSeconds(7));
        rig.pass(5000);
        assertThat(rig.controller.completeness()).isEqualTo(Completeness.RECOVERING);
        rig.controller.stopLeading();
        rig.controller.startLeading(2);
        rig.pass(119_000);
        assertThat(rig.controller.completeness()).isEqualTo(Completeness.RECOVERING);

        rig.pass(3000);
        assertThat(rig.controller.completeness()).isEqualTo(Completeness.COMPLETE);
    }

    private void apply(LedgerEntry.Builder entry) {
        rig.controller.apply(entry.setFormat(1).build().toByteArray());
    }
}
