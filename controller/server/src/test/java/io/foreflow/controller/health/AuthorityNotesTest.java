package io.foreflow.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.Fitness;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** A leader that has an authority's key reaches three of the five agents that its peer does. */
class AuthorityNotesTest {
    private final Fitness.Builder peer =
            Fitness.newBuilder().setFit(true).setReached(ByteString.copyFrom(new byte[] {0b11111}));

    @Test
    void aFitterPeerWithTheSameAuthorityGetsLeadership() {
        peer.setAuthoritySeconds(1000);

        assertThat(callsOnTheLog()).contains("resign");
    }

    @Test
    void aPeerWithNoKeyWouldHandLeadershipBackAndGetsNone() {
        peer.setAuthoritySeconds(0);

        assertThat(callsOnTheLog()).doesNotContain("resign");
    }

    private List<String> callsOnTheLog() {
        ReplicaStatus leading = new ReplicaStatus(
                ReplicaStatus.Role.LEADER, 0, 0, 0, 0, 0, 0, List.of(), OptionalInt.of(0), true, List.of());
        Map<String, Object> answers = Map.of(
                "replicaCount",
                3,
                "status",
                leading,
                "exchangeNotes",
                Map.of(1, peer.build().toByteArray()));
        List<String> calls = new ArrayList<>();
        ReplicatedLog log = (ReplicatedLog) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, (proxy, method, arguments) -> {
                    calls.add(method.getName());
                    return answers.get(method.getName());
                });
        Watchdog watchdog = new Watchdog(0);
        watchdog.authoritySeconds = 1000;
        for (long nowNanos = 0; nowNanos < 20_000_000_000L; nowNanos += 250_000_000) {
            List.of(watchdog.leaderLoop, watchdog.ledger, watchdog.planning, watchdog.ordering, watchdog.renewals)
                    .forEach(Progress::step);
            for (int host = 0; host < 3; host++) {
                watchdog.reached.mark(host, nowNanos);
                watchdog.served.mark(host, nowNanos);
            }
            watchdog.lookIfDue(log, nowNanos);
        }
        return calls;
    }
}
