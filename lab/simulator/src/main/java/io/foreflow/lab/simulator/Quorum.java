package io.foreflow.lab.simulator;

import io.foreflow.lab.scenario.Target;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.Timer;
import io.foreflow.lab.simulator.policy.CentralPolicy;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * The outcome of consensus without its messages. Any fault takes a replica out. The leader's decisions end one lease
 * after it or its majority is lost, and another becomes active one election after a majority is there.
 */
final class Quorum {
    static final long LEASE_NANOS = 150_000_000;
    private static final long ELECTION_NANOS = 700_000_000;
    private static final int NOBODY = -1;

    private final Clock clock;
    private final CentralPolicy controller;
    private final int[] faults;
    private final Timer election;
    private int leader;
    private long lostNanos;

    Quorum(Clock clock, CentralPolicy controller, int replicas) {
        this.clock = clock;
        this.controller = controller;
        this.faults = new int[replicas];
        this.election = clock.timer(this::elect);
        controller.setActive(true);
    }

    /** Takes out the replicas that the target means now. Returns what brings them back. */
    Runnable fail(Target target) {
        int[] victims =
                switch (target.kind()) {
                    case LEADER -> leader == NOBODY ? healthy().limit(1).toArray() : new int[] {leader};
                    case FOLLOWER -> healthy().filter(i -> i != leader).limit(1).toArray();
                    case CONTROLLER -> new int[] {target.index()};
                    default -> IntStream.range(0, faults.length).toArray();
                };
        count(victims, 1);
        return () -> count(victims, -1);
    }

    /** How long there has been no leader, if none is about to be elected. */
    OptionalDouble lostMs() {
        return leader == NOBODY && !election.isSet()
                ? OptionalDouble.of((double) (clock.nowNanos() - lostNanos) / 1e6)
                : OptionalDouble.empty();
    }

    private IntStream healthy() {
        return IntStream.range(0, faults.length).filter(replica -> faults[replica] == 0);
    }

    private void count(int[] victims, int change) {
        for (int victim : victims) {
            faults[victim] += change;
        }
        boolean majority = healthy().count() > faults.length / 2;
        if (leader != NOBODY && (faults[leader] > 0 || !majority)) {
            leader = NOBODY;
            lostNanos = clock.nowNanos();
            clock.after(LEASE_NANOS, () -> controller.setActive(false));
        }
        if (!majority) {
            election.cancel();
        } else if (leader == NOBODY && !election.isSet()) {
            election.setIn(ELECTION_NANOS);
        }
    }

    private void elect() {
        leader = healthy().findFirst().orElseThrow();
        controller.setActive(true);
    }
}
