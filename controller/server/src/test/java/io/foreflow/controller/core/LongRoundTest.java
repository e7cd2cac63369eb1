package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.Planner;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LongRoundTest {
    private final List<Boolean> leasedAfter200Millis = new ArrayList<>();
    private final List<Runnable> pulses = new ArrayList<>();
    private Executor orderThread = Runnable::run;
    private Runnable orderPulse = () -> {};
    private final Rig rig = new Rig(this::slowPlanner, 10);
    private final Rig.Agent agent = rig.start(0);
    private boolean isSlow;

    @Test
    void aPlannerThatShowsLifeThroughALongRoundIsLeftWithin200Ms() {
        rig.pass(500);
        assertThat(agent.leased).isTrue();

        for (int round = 0; round < 3; round++) {
            isSlow = true;
            rig.pass(200);
            assertThat(agent.leased).isTrue();
        }

        assertThat(leasedAfter200Millis).containsExactly(false, false, false);
    }

    @Test
    void rankingTheShufflesMayTakeAlmostTwoSecondsAndEndsNoLease() {
        rig.pass(500);

        rankFor(1900, orderPulse);
        rig.pass(200);

        assertThat(agent.lapses).isZero();
    }

    @Test
    void aLeaderIsLeftWithin200MsOnceItsRankingIsTwoSecondsLate() {
        rig.pass(500);

        assertThat(rankFor(2200, orderPulse)).isFalse();
    }

    @Test
    void aLeaderIsLeftWithin200MsIfItsRankingIsStuck() {
        rig.pass(500);

        assertThat(rankFor(200, () -> {})).isFalse();
    }

    @Test
    void aRoundThatThrowsIsFollowedByANewPlanner() {
        rig.pass(500);

        orderThread.execute(() -> {
            throw new IllegalStateException("broken by the test");
        });
        rig.pass(300);

        assertThat(agent.lapses).isEqualTo(1);
        assertThat(agent.isPlacing()).isTrue();
    }

    /** Returns whether the agent had a lease at the end. */
    private boolean rankFor(int millis, Runnable every100Millis) {
        AtomicBoolean leased = new AtomicBoolean();
        orderThread.execute(() -> {
            rig.ordering = false;
            for (int passed = 0; passed < millis; passed += 100) {
                every100Millis.run();
                rig.pass(100);
            }
            leased.set(agent.leased);
            rig.ordering = true;
        });
        rig.pass(1);
        return leased.get();
    }

    private Planner slowPlanner() {
        Planner real = Fixtures.planner();
        return (Planner) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Planner.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("onProgress")) {
                        pulses.add((Runnable) arguments[0]);
                    }
                    if (method.getName().equals("orderOn")) {
                        orderThread = (Executor) arguments[0];
                        orderPulse = (Runnable) arguments[1];
                    }
                    if (!isSlow || !method.getName().equals("advance")) {
                        return method.invoke(real, arguments);
                    }
                    isSlow = false;
                    // So far ahead that a round is due.
                    real.advance(rig.nowNanos + 10_000_000_000L * (1 + leasedAfter200Millis.size()), (Planner.Output)
                            arguments[1]);
                    rig.planning = false;
                    rig.insideAPlan = () -> pulses.forEach(Runnable::run);
                    rig.pass(200);
                    leasedAfter200Millis.add(agent.leased);
                    rig.planning = true;
                    return null;
                });
    }
}
