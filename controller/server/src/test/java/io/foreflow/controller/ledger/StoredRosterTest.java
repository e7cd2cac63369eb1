package io.foreflow.controller.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.roster.ClusterPolicy;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.RosterChange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StoredRosterTest {
    @Test
    void aSnapshotKeepsTheHostsAndWhoIsShutOut() throws IOException {
        RosterChange change = RosterChange.newBuilder()
                .setVersion(2)
                .addMembers(Member.newBuilder()
                        .setName("a")
                        .setState(Member.State.SHUT_OUT)
                        .setVersion(2))
                .setPolicy(ClusterPolicy.newBuilder().setTokenRevocation(7).setVersion(1))
                .build();
        Ledger ledger = new Ledger(History.NONE);
        ledger.post(LedgerEntry.newBuilder()
                .setFormat(1)
                .setRoster(change.toByteString())
                .build()
                .toByteArray());
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(snapshot);

        Ledger restored = new Ledger(History.NONE);
        restored.restore(new ByteArrayInputStream(snapshot.toByteArray()));

        assertThat(restored.roster().since(0)).isEqualTo(change);
    }
}
