package io.foreflow.common.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.model.Steering;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.WeakUplink;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LabelsTest {
    private static final int TRANSFERS = 100_000;

    @Test
    void eachSpineGetsTransfersInProportionToItsTwoWeights() {
        StandingPlan plan = plan(List.of(1f, 0.5f, 0f, 1f), List.of(1f, 1f, 1f, 0.1f));
        double[] shares = new double[5];

        IntStream.range(0, TRANSFERS).forEach(i -> shares[label(plan, i)] += 1.0 / TRANSFERS);

        assertThat(shares).containsExactly(new double[] {0, 1 / 1.6, 0.5 / 1.6, 0, 0.1 / 1.6}, within(0.005));
        assertThat(shares[3]).isZero();
    }

    @Test
    void whenASpineLosesWeightOnlyItsOwnTransfersMove() {
        StandingPlan even = plan(List.of(), List.of());
        StandingPlan weak = plan(List.of(1f, 0.3f, 1f, 1f), List.of(1f, 1f, 1f, 1f));

        assertThat(IntStream.range(0, TRANSFERS)
                        .filter(i -> label(even, i) != label(weak, i))
                        .map(i -> label(even, i)))
                .containsOnly(2);
    }

    @Test
    void aTransferIsHashedWithinItsRackWithNoPathsAndToARackThatThePlanLacks() {
        List<Float> ones = List.of(1f, 1f, 1f, 1f);

        assertThat(Labels.of(plan(ones, ones), 1, 1, 0, 0)).isEqualTo(Steering.HASHED);
        assertThat(Labels.of(StandingPlan.getDefaultInstance(), 0, 1, 0, 0)).isEqualTo(Steering.HASHED);
        assertThat(Labels.of(plan(ones, ones), 0, 2, 0, 0)).isEqualTo(Steering.HASHED);
    }

    @Test
    void aWeakUplinkGetsConnectionsByTheSquareOfItsCapacityAndADeadOneNone() {
        List<WeakUplink> weak =
                List.of(weak(0, 1, 0.5f, 1), weak(1, 2, 0, 0), weak(1, 3, 0.1f, 1), weak(2, 0, 0.1f, 0.1f));
        double[] shares = new double[5];

        IntStream.range(0, TRANSFERS)
                .forEach(i -> shares[Labels.aroundWeakUplinks(weak, 4, 0, 1, i)] += 1.0 / TRANSFERS);

        assertThat(shares).containsExactly(new double[] {0, 1 / 2.25, 0.25 / 2.25, 0, 1 / 2.25}, within(0.005));
        assertThat(shares[3]).isZero();
    }

    @Test
    void aConnectionWithNoWeakUplinkOnItsWayIsHashed() {
        List<WeakUplink> weak = List.of(weak(0, 1, 0.5f, 0.5f));

        assertThat(Labels.aroundWeakUplinks(weak, 4, 1, 2, 0)).isEqualTo(Steering.HASHED);
        assertThat(Labels.aroundWeakUplinks(weak, 4, 0, 0, 0)).isEqualTo(Steering.HASHED);
    }

    private static WeakUplink weak(int rack, int spine, float up, float down) {
        return WeakUplink.newBuilder()
                .setRack(rack)
                .setSpine(spine)
                .setUp(up)
                .setDown(down)
                .build();
    }

    private static int label(StandingPlan plan, int transfer) {
        return Labels.of(plan, 0, 1, transfer % 40, transfer / 40);
    }

    /** The weights are rack 0's on the way up, and rack 1's on the way down. */
    private static StandingPlan plan(List<Float> up, List<Float> down) {
        return StandingPlan.newBuilder()
                .setSpines(4)
                .addAllUpWeight(up)
                .addAllUpWeight(down)
                .addAllDownWeight(up)
                .addAllDownWeight(down)
                .build();
    }
}
