package io.foreflow.controller.planner;

import static io.foreflow.controller.planner.TestCluster.MB;
import static io.foreflow.controller.planner.TestCluster.SPINES;
import static io.foreflow.controller.planner.TestCluster.UPLINK;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import io.foreflow.wire.WeakUplink;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The links down to rack 0 each have a reporter of their own. Spine 1's is weak. */
class SilentReporterTest {
    private static final int NEVER = Integer.MAX_VALUE;

    private final TestCluster cluster = new TestCluster(100);
    private final Planner planner = cluster.planner;
    private final long[] bytesPerSecond = {UPLINK / 2, UPLINK / 10, UPLINK / 2, UPLINK / 2};
    private final boolean[] queued = {false, true, false, false};
    private final boolean[] up = {true, true, true, true};
    private final int[] intervalSeconds = {1, 1, 1, 1};
    private final long[] bytes = new long[SPINES];
    private int seconds;

    @Test
    void aDeadReportersLastLoadDoesNotKeepARepairedLinkWeak() {
        runUntilWeakWithRoom(10);
        intervalSeconds[0] = NEVER;
        Arrays.fill(bytesPerSecond, 0);
        run(150);

        assertThat(capacity()).isEqualTo(UPLINK);
    }

    @Test
    void aDeadReportersLastQueueDoesNotKeepAWeakLinkOnTrial() {
        queued[0] = true;
        run(10);
        intervalSeconds[0] = NEVER;
        run(30);
        runUntilWeakWithRoom(10);
        double before = capacity();
        run(150);

        assertThat(capacity()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 60})
    void liveReportersCountHoweverSeldomTheyReport(int interval) {
        Arrays.setAll(intervalSeconds, spine -> spine == 1 ? 1 : interval);
        runUntilWeakWithRoom(130);
        double before = capacity();
        run(300);

        assertThat(capacity()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLinkThatWasWeakOrDownGetsAnEvenShareAMinuteAfterItsLastReport(boolean wasUp) {
        up[1] = wasUp;
        run(10);
        intervalSeconds[1] = NEVER;
        run(55);
        assertThat(weights().get(1)).isLessThan(0.1);
        run(15);

        assertThat(weights()).containsOnly(0.25);
    }

    @Test
    void aLinkWithNoReporterIsNotPreferredToThoseThatShowOtherTraffic() {
        intervalSeconds[1] = NEVER;
        run(30);

        assertThat(weights()).containsOnly(0.25);
    }

    @Test
    void aSlowReportersPortStaysDown() {
        up[1] = false;
        intervalSeconds[1] = 100;
        run(205);
        for (int i = 0; i < 300; i++) {
            run(1);
            assertThat(weights().get(1)).isZero();
        }
    }

    @Test
    void thePlanNamesAWeakUplinkUntilAMinuteAfterItsLastReport() {
        run(10);
        assertThat(cluster.plan.getWeakUplinksList()).singleElement().satisfies(link -> {
            assertThat(List.of(link.getRack(), link.getSpine())).containsExactly(0, 1);
            assertThat(link.getUp()).isOne();
            assertThat(link.getDown()).isBetween(0.08f, 0.12f);
        });

        intervalSeconds[1] = NEVER;
        run(70);
        assertThat(cluster.plan.getWeakUplinksList()).isEmpty();
    }

    @Test
    void thePlanDoesNotCallABusyUplinkWeak() {
        Arrays.fill(bytesPerSecond, 0);
        bytesPerSecond[1] = UPLINK;
        run(30);

        assertThat(weights().get(1)).isLessThan(0.1);
        assertThat(cluster.plan.getWeakUplinksList()).isEmpty();
    }

    @Test
    void thePlanDoesNotCallAnUplinkWeakForBurstsThatLeaveQueues() {
        for (int i = 0; i < 60; i++) {
            bytesPerSecond[1] = UPLINK * (2 + i % 3) / 10;
            run(1);
            assertThat(cluster.plan.getWeakUplinksList()).isEmpty();
        }
    }

    /** The capacity gives the weights of large fetches, and the times by which a NameNode chooses replicas. */
    @Test
    void burstsThatLeaveQueuesCostASoundUplinkNoCapacityOrWeight() {
        for (int i = 0; i < 60; i++) {
            Arrays.fill(bytesPerSecond, UPLINK * (2 + i % 3) / 10);
            run(1);
            assertThat(capacity()).isEqualTo(UPLINK);
            assertThat(weights()).containsOnly(0.25);
        }
    }

    @Test
    void aWeakUplinkStaysInThePlanWhileItIsAvoidedAndLeavesItOnceItCarriesMore() {
        runUntilWeakWithRoom(10);
        List<WeakUplink> named = cluster.plan.getWeakUplinksList();
        bytesPerSecond[1] = UPLINK / 100;
        for (int i = 0; i < 300; i++) {
            run(1);
            assertThat(cluster.plan.getWeakUplinksList()).isNotEmpty().isEqualTo(named);
        }

        bytesPerSecond[1] = UPLINK / 5;
        run(3);
        assertThat(cluster.plan.getWeakUplinksList()).isEmpty();
    }

    private List<Double> weights() {
        return planner.view(nowNanos()).racks().get(0).down().stream()
                .map(PlanView.LinkView::weight)
                .toList();
    }

    private void runUntilWeakWithRoom(int duration) {
        run(duration);
        queued[1] = false;
        assertThat(capacity()).isLessThan(0.2 * UPLINK);
    }

    private void run(int duration) {
        for (int i = 0; i < duration; i++) {
            seconds++;
            for (int spine = 0; spine < SPINES; spine++) {
                bytes[spine] += bytesPerSecond[spine];
                if (seconds % intervalSeconds[spine] == 0) {
                    report(spine);
                }
            }
            planner.advance(nowNanos(), cluster);
        }
    }

    private void report(int spine) {
        Counters counters = Counters.newBuilder()
                .setSampledNanos(nowNanos())
                .addPorts(PortCounters.newBuilder()
                        .setUp(up[spine])
                        .setBytes(bytes[spine])
                        .setQueuedBytes(queued[spine] ? 10 * MB : 0))
                .build();
        planner.counted(new NodeId(NodeId.Role.SPINE, spine), counters, nowNanos());
    }

    private double capacity() {
        return planner.view(nowNanos()).racks().get(0).down().get(1).capacity();
    }

    private long nowNanos() {
        return seconds * 1_000_000_000L;
    }
}
