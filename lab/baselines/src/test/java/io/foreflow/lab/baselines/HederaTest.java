package io.foreflow.lab.baselines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.lab.baselines.Hedera.Pin;
import io.foreflow.lab.baselines.Hedera.Reading;
import java.util.List;
import org.junit.jupiter.api.Test;

class HederaTest {
    private static final long LARGE = 1000;
    /** Three flows from rack 0 to rack 1, all hashed onto spine 1. Each could fill an uplink. */
    private static final List<Reading> COLLIDING = List.of(flow(0, 4, LARGE), flow(1, 5, LARGE), flow(2, 6, LARGE));

    private static Reading flow(int source, int destination, long bytes) {
        return new Reading(100L * source + destination, source, destination, 1, bytes);
    }

    private static Hedera hedera(int ruleCapacity) {
        return new Hedera(Topology.uniform(2, 4, 4, new Rate(100), new Rate(100), ruleCapacity), LARGE);
    }

    @Test
    void demandsAreMaxMinFairAtTheHosts() {
        double[] demands = NaturalDemands.of(
                List.of(flow(0, 4, 0), flow(0, 5, 0), flow(1, 5, 0), flow(2, 5, 0), flow(3, 6, 0)), 8);

        assertThat(demands).containsExactly(new double[] {2 / 3.0, 1 / 3.0, 1 / 3.0, 1 / 3.0, 1}, within(1e-9));
    }

    @Test
    void collidingFlowsAreSpreadAndTheFirstStays() {
        assertThat(hedera(10).place(COLLIDING, (rack, spine) -> true))
                .extracting(Pin::spine)
                .containsExactly(1, 2, 3);
    }

    @Test
    void deadLinksAreAvoidedEvenWhenNothingElseHasRoom() {
        assertThat(hedera(10).place(COLLIDING, (rack, spine) -> rack == 0 || spine % 2 == 0))
                .extracting(Pin::spine)
                .containsExactly(2, 0, 2);
    }

    @Test
    void smallFlowsAndThoseBeyondTheTableGetNoRule() {
        assertThat(hedera(10).place(List.of(flow(0, 4, LARGE - 1)), (rack, spine) -> true))
                .isEmpty();
        assertThat(hedera(2).place(COLLIDING, (rack, spine) -> true)).hasSize(2);
    }
}
