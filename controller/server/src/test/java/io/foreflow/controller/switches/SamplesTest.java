package io.foreflow.controller.switches;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.PlanView.LinkView;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.switches.PortSource.Port;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SamplesTest {
    private static final long RATE = 1_000_000_000;
    private static final long MILLI = 1_000_000;

    private final Samples samples = new Samples(RATE, true);

    /** Both links are full and dropping packets, and the first has a quarter of its rate. No queue depth is known. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1100, 3000, 5300, 15_000})
    void thePlannersEstimatesHoldStillHoweverSeldomTheSwitchRefreshesItsCounters(int refreshMillis) {
        Planner planner = new ClusterPlanner(
                PlannerSettings.DEFAULT, Topology.uniform(2, 1, 2, new Rate(RATE), new Rate(RATE), 4000));

        for (long millis = 0; millis < 200_000; millis += 250) {
            long refreshed = millis - millis % refreshMillis;
            List<Port> ports = List.of(
                    new Port(true, refreshed * RATE / 4000, refreshed, 0),
                    new Port(true, refreshed * RATE / 1000, refreshed, 0));
            planner.counted(new NodeId(NodeId.Role.LEAF, 0), samples.take(ports, millis * MILLI), millis * MILLI);

            List<LinkView> links = planner.view(millis * MILLI).racks().get(0).up();
            assertThat(links.get(1).capacity()).isEqualTo(RATE);
            if (millis > 3L * Math.max(1000, refreshMillis)) {
                assertThat(links.get(0).capacity()).isBetween(0.21 * RATE, 0.29 * RATE);
            }
        }
    }

    /** A counter that stands still for one reading is then measured over two seconds, in which the bursts do not show. */
    @Test
    void aSoundLinkThatPausesBetweenBurstsKeepsItsCapacity() {
        expectWholeCapacityWithOnePauseIn(120);
    }

    @Test
    @ExpectedToFail(value = "every span has a pause, and a steady mean rate", withExceptions = AssertionError.class)
    void aSoundLinkThatPausesEveryFiveSecondsAndDropsInEveryBurstKeepsItsCapacity() {
        expectWholeCapacityWithOnePauseIn(20);
    }

    private void expectWholeCapacityWithOnePauseIn(int period) {
        Planner planner = new ClusterPlanner(
                PlannerSettings.DEFAULT, Topology.uniform(2, 1, 1, new Rate(RATE), new Rate(RATE), 4000));
        long bytes = 0;

        for (long reading = 0; reading < 400; reading++) {
            long nanos = reading * 250 * MILLI;
            bytes += reading % period == 19 ? 0 : RATE / 40 * (1 + reading % 3);
            List<Port> ports = List.of(new Port(true, bytes, bytes, 0));
            planner.counted(new NodeId(NodeId.Role.LEAF, 0), samples.take(ports, nanos), nanos);

            assertThat(planner.view(nanos).racks().get(0).up().get(0).capacity())
                    .isEqualTo(RATE);
        }
    }

    @Test
    void aLinkThatGoesDownIsReportedBeforeAnyCounterMoves() {
        samples.take(List.of(new Port(true, 5, 0, 0)), 0);

        assertThat(samples.take(List.of(new Port(false, 5, 0, 0)), 250 * MILLI))
                .satisfies(counters -> assertThat(counters.getPorts(0).getUp()).isFalse())
                .satisfies(counters -> assertThat(counters.getAgeNanos()).isEqualTo(250 * MILLI));
    }
}
