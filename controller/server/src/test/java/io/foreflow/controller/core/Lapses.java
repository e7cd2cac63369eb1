package io.foreflow.controller.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import io.foreflow.lab.fixtures.WithheldTime;
import io.foreflow.protocol.Protocol;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * When one host was without its lease. A lease must end if the machine holds a renewal up for 110 ms, so a test may forbid only the
 * lapses that the machine did not cause. See journal/bugs/churn-test-fails-on-two-cores.md.
 */
public final class Lapses {
    /** The machine has caused a lapse if it withheld this share of the lapse and the lease before it. */
    private static final double WITHHELD_SHARE_MIN = 0.25;

    /** A leader hands over once no lease has lasted 2 s for 13 s, which takes lapses in more different seconds than this. */
    private static final int SECONDS_WITH_LAPSES_MAX = 4;

    private static final int SECONDS_BEFORE_HANDOVER = 15;
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(1);

    private record Lapse(long fromNanos, long toNanos, boolean endedSession) {}

    private final List<Lapse> over = new CopyOnWriteArrayList<>();
    private volatile boolean isLapsed;
    private boolean hasResumed;
    private long resumedNanos;
    private long lapsedNanos;

    /** Watches the threads that a renewal or an acknowledgement passes through, and those that can shorten a lease. */
    public static WithheldTime watchMachine() throws IOException {
        return new WithheldTime(
                "hosts|agents|relays|shard|leader|ledger|planning|ordering|replica-(raft|in|out|log|apply)");
    }

    /**
     * Fails if a host lost its lease or its session, unless the machine caused that. Once the machine has cost the leader its term,
     * nothing later can be judged, and the test ends as skipped.
     */
    public static void assertOnlyCausedBy(WithheldTime machine, List<Lapses> hosts) {
        hosts.forEach(host -> await().atMost(Duration.ofMinutes(2))
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .until(() -> !host.isLapsed));
        NavigableSet<Long> secondsWithLapses = new TreeSet<>();
        for (Lapse lapse : hosts.stream()
                .flatMap(host -> host.over.stream())
                .sorted(Comparator.comparingLong(Lapse::fromNanos))
                .toList()) {
            long leasedNanos = lapse.fromNanos - Protocol.LEASE_NANOS;
            Duration withheld = machine.between(leasedNanos, lapse.toNanos);
            String what = "In a lapse of %d ms and the lease before it, the machine withheld %d ms"
                    .formatted(NANOSECONDS.toMillis(lapse.toNanos - lapse.fromNanos), withheld.toMillis());
            System.out.println(what);
            long second = NANOSECONDS.toSeconds(lapse.fromNanos);
            if (lapse.endedSession) {
                int lately = secondsWithLapses
                        .tailSet(second - SECONDS_BEFORE_HANDOVER)
                        .size();
                assertThat(lately > SECONDS_WITH_LAPSES_MAX || withheld.compareTo(ELECTION_TIMEOUT) >= 0)
                        .withFailMessage("A host lost its session. " + what)
                        .isTrue();
                abort("the machine stalled until the leader changed");
            }
            assertThat((double) withheld.toNanos() / (double) (lapse.toNanos - leasedNanos))
                    .withFailMessage(what)
                    .isGreaterThanOrEqualTo(WITHHELD_SHARE_MIN);
            secondsWithLapses.add(second);
        }
    }

    // On the host's event loop.

    public void resumed(long nowNanos) {
        if (hasResumed) {
            over.add(new Lapse(isLapsed ? lapsedNanos : nowNanos, nowNanos, true));
        }
        hasResumed = true;
        isLapsed = false;
        resumedNanos = nowNanos;
    }

    /** A session that begins without a lease has lost none. */
    public void lapsed(long nowNanos) {
        if (nowNanos != resumedNanos) {
            lapsedNanos = nowNanos;
            isLapsed = true;
        }
    }

    public void restored(long nowNanos) {
        if (isLapsed) {
            over.add(new Lapse(lapsedNanos, nowNanos, false));
            isLapsed = false;
        }
    }
}
