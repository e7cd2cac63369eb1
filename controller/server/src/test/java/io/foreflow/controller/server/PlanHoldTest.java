package io.foreflow.controller.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanHoldTest {
    private static final long MS = 1_000_000;

    private static List<Integer> heldTenths(int transfersPerMilli, int stormMillis) {
        PlanHold hold = new PlanHold(0);
        List<Integer> held = new ArrayList<>();
        for (int millis = 0; millis < 6000; millis++) {
            hold.announced(millis < stormMillis ? transfersPerMilli : 0, millis * MS);
            if (millis % 100 == 50 && hold.holds(millis * MS)) {
                held.add(millis / 100);
            }
        }
        return held;
    }

    @Test
    void plansWaitOutAStormAndNothingLess() {
        assertThat(heldTenths(400, 1000)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
        assertThat(heldTenths(40, 6000)).isEmpty();
    }

    @Test
    void aStormWithNoEndLetsThemGoHalfOfTheTime() {
        assertThat(heldTenths(400, 6000)).contains(0, 24, 50).doesNotContain(25, 49);
    }
}
