package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.Planner;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongRoundTest {
    private final List<Boolean> leasedAfter200Millis = new ArrayList<>();
    private final List<Runnable> pulses = new ArrayList<>();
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

    private Planner slowPlanner() {
        Planner real = Fixtures.planner();
        return (Planner) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Planner.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("onProgress")) {
                        pulses.add((Runnable) arguments[0]);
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
