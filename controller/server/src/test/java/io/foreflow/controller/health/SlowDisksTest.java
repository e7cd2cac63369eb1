package io.foreflow.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowDisksTest {
    @ParameterizedTest
    @CsvSource({"5, true", "25, true", "40, false", "60, false", "78, false", "120, false"})
    void lapsingLeasesMoveLeadershipOnlyIfQueueingForDisksCannotExplainThem(long syncMillis, boolean resigns) {
        Watchdog watchdog = new Watchdog(0);
        AlikeReplicas log = new AlikeReplicas(TimeUnit.MILLISECONDS.toNanos(syncMillis));

        for (long nowNanos = 0; nowNanos < TimeUnit.MINUTES.toNanos(1); nowNanos += 250_000_000) {
            List.of(watchdog.leaderLoop, watchdog.ledger, watchdog.planning, watchdog.ordering, watchdog.renewals)
                    .forEach(Progress::step);
            watchdog.reached.mark(0, nowNanos);
            watchdog.lookIfDue(log, nowNanos);
        }

        assertThat(log.resigned).isEqualTo(resigns);
    }

    @ParameterizedTest
    @CsvSource({"100, true", "400, false"})
    void aLogThatAppliesNothingMovesLeadershipOnlyIfCommitsNeedUnderASecond(long syncMillis, boolean resigns) {
        Watchdog watchdog = new Watchdog(0);
        AlikeReplicas log = new AlikeReplicas(TimeUnit.MILLISECONDS.toNanos(syncMillis));
        log.lastIndex = 1;

        for (long nowNanos = 0; nowNanos < TimeUnit.SECONDS.toNanos(5); nowNanos += 250_000_000) {
            List.of(watchdog.leaderLoop, watchdog.ledger, watchdog.planning, watchdog.ordering, watchdog.renewals)
                    .forEach(Progress::step);
            watchdog.lookIfDue(log, nowNanos);
        }

        assertThat(log.resigned).isEqualTo(resigns);
    }

    @ParameterizedTest
    @CsvSource({"500, true", "10000, false"})
    void aLatePlannerMovesLeadershipOnlyIfItGetsLittleDone(int messagesPerLook, boolean resigns) {
        Watchdog watchdog = new Watchdog(0);
        AlikeReplicas log = new AlikeReplicas(0);

        for (long nowNanos = 0; nowNanos < TimeUnit.MINUTES.toNanos(1); nowNanos += 250_000_000) {
            List.of(watchdog.leaderLoop, watchdog.ledger, watchdog.planning, watchdog.ordering)
                    .forEach(Progress::step);
            watchdog.awaitedPlanner();
            watchdog.plannerTook(messagesPerLook, true);
            watchdog.reached.mark(0, nowNanos);
            watchdog.lookIfDue(log, nowNanos);
        }

        assertThat(log.resigned).isEqualTo(resigns);
    }

    /** A leader, and two followers that say of themselves what it says of itself. */
    private static final class AlikeReplicas implements ReplicatedLog {
        private final long syncNanos;
        boolean resigned;
        long lastIndex;

        AlikeReplicas(long syncNanos) {
            this.syncNanos = syncNanos;
        }

        @Override
        public ReplicaStatus status() {
            return new ReplicaStatus(
                    ReplicaStatus.Role.LEADER,
                    1,
                    lastIndex,
                    0,
                    0,
                    0,
                    syncNanos,
                    List.of(),
                    OptionalInt.of(0),
                    true,
                    List.of());
        }

        @Override
        public Map<Integer, byte[]> exchangeNotes(byte[] own) {
            return Map.of(1, own, 2, own);
        }

        @Override
        public void resign(long term, int heir) {
            resigned = true;
        }

        @Override
        public int replicaCount() {
            return 3;
        }

        @Override
        public CompletableFuture<Void> append(long term, byte[] entry) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> confirmLeadership(long term) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {}
    }
}
