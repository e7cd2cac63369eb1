package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.Planner;
import io.foreflow.wire.Transfers;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class EarlierTransfersTest {
    private static final int LIVE = 200_000;
    private static final int BATCH_ROWS = 1000;

    private final Rig rig = new Rig(this::slowPlanner, LIVE);
    private final Rig.Agent busy = rig.start(0);
    private int toldRows;

    @Test
    void aSecondsWorthOfOneHostsTransfersCostsNoHostItsLease() {
        Rig.Agent idle = rig.start(1);
        announceAllAndStopLeading();
        int lapses = busy.lapses + idle.lapses;

        rig.controller.startLeading(2);
        rig.pass(400);

        assertThat(toldRows).isEqualTo(LIVE);
        assertThat(busy.lapses + idle.lapses).isEqualTo(lapses);
        assertThat(busy.isPlacing()).isTrue();
    }

    @Test
    void transfersThatEndBeforeTheirTurnAreNotToldToThePlanner() {
        announceAllAndStopLeading();
        rig.controller.startLeading(2);
        while (toldRows == 0) {
            rig.pass(1);
        }

        busy.receiver.ended(Fixtures.completed(LIVE - 2L, LIVE - 1L));
        rig.pass(400);

        assertThat(toldRows).isEqualTo(LIVE - 2);
    }

    private void announceAllAndStopLeading() {
        rig.pass(200);
        for (int first = 0; first < LIVE; first += BATCH_ROWS) {
            busy.announce(first, BATCH_ROWS);
            rig.pass(5);
        }
        rig.controller.stopLeading();
        rig.pass(2);
    }

    /** It takes a millisecond for 200 earlier transfers, while the other threads run on. */
    private Planner slowPlanner() {
        Planner real = Fixtures.planner();
        return (Planner) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Planner.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("announcedEarlier")) {
                        int rows = ((Transfers) arguments[1]).getSizeBytesCount();
                        toldRows += rows;
                        rig.planning = false;
                        rig.pass(rows / 200);
                        rig.planning = true;
                    }
                    return method.invoke(real, arguments);
                });
    }
}
