package io.foreflow.lab.emulator.switches;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Steering.Basis;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

/** Two racks of two hosts under three spines. */
class FabricTest {
    private static final int FLOWS = 300;
    private static final Steering VIA_SPINE_1 = new Steering(Basis.ASSIGNMENT, 2, 0);

    private final EmbeddedFabric fabric = new EmbeddedFabric();

    @Example
    void hashesFlowsOverAllSpinesAndKeepsEachOnOne() {
        int[] first = send(Steering.DEFAULT);
        assertThat(Arrays.stream(first).min().orElseThrow()).isGreaterThan(FLOWS / 4);
        assertThat(send(Steering.DEFAULT)).isEqualTo(first);
    }

    @Example
    void trafficWithinARackStaysOffTheSpines() {
        fabric.host(0).writeInbound(Packets.of(0, 1, 0, Steering.DEFAULT, 100));
        fabric.run(10);
        assertThat(fabric.takeDelivered(1)).isEqualTo(1);
        assertThat(fabric.takeSpineLoads()).containsOnly(0);
    }

    @Example
    void followsARuleAndCountsOnlyWhatDid() {
        assertThat(send(VIA_SPINE_1)).doesNotContain(0);
        fabric.leaf(0).rules.install(rules(2));
        assertThat(send(VIA_SPINE_1)).containsExactly(0, FLOWS, 0);
        send(new Steering(Basis.STANDING_PLAN, 1, 0));
        fabric.apply(dead("rack1/spine1"));
        fabric.run(100);
        assertThat(send(VIA_SPINE_1)[1]).isZero();

        Tally tally = fabric.leaf(0).tally();
        assertThat(tally.placedShare()).isEqualTo(0.25);
        assertThat(tally.standingPlanShare()).isEqualTo(0.25);
    }

    @Example
    void countsEachFlowAndMovesThoseThatArePinnedWithinCapacity() {
        fabric.leaf(0).sampleFlows();
        int[] hashed = send(Steering.DEFAULT);
        List<FlowPort.Flow> flows = fabric.leaf(0).sampleFlows().flows();
        assertThat(flows).hasSize(FLOWS).allMatch(flow -> flow.bytes() == 100 && flow.destination() == 2);
        assertThat(fabric.leaf(0).sampleFlows().flows()).hasSize(FLOWS);
        assertThat(fabric.leaf(0).sampleFlows().flows()).isEmpty();

        fabric.leaf(0)
                .rules
                .pin(flows.stream()
                        .filter(flow -> flow.spine() == 0)
                        .map(flow -> new FlowPort.Pin(flow.key(), 1))
                        .toList());
        assertThat(send(Steering.DEFAULT)).containsExactly(hashed[0] - 2, hashed[1] + 2, hashed[2]);
        assertThat(fabric.leaf(0).tally().flowMoves()).isEqualTo(2);
        assertThat(fabric.leaf(0).tally().ruleOverflows()).isEqualTo(hashed[0] - 2);
    }

    @Example
    void refusesRulesPastCapacity() {
        fabric.leaf(0).rules.install(rules(3));
        assertThat(fabric.leaf(0).tally().rulesPeak()).isEqualTo(2);
        assertThat(fabric.leaf(0).tally().ruleOverflows()).isEqualTo(1);
        assertThat(send(new Steering(Basis.ASSIGNMENT, 3, 0))).doesNotContain(0);
    }

    @Example
    void goesAroundEveryKindOfBrokenLinkAndComesBack() {
        int[] healthy = send(Steering.DEFAULT);
        for (String cut : Set.of("leaf0>spine2", "spine2>leaf0", "leaf1>spine2", "spine2>leaf1")) {
            fabric.apply(new Conditions(Map.of(), Map.of(), Set.of(cut)));
            fabric.run(400);
            assertThat(send(Steering.DEFAULT)[2]).as(cut).isZero();
            fabric.apply(Conditions.HEALTHY);
            fabric.run(150);
            assertThat(send(Steering.DEFAULT)).isEqualTo(healthy);
        }
    }

    @Example
    void reroutesWhatWasQueuedForALinkThatDies() {
        fabric.apply(new Conditions(Map.of("rack0/spine0", new Conditions.Link(1, 1)), Map.of(), Set.of()));
        offer(Steering.DEFAULT);
        int early = fabric.takeDelivered(2);
        assertThat(early).isLessThan(FLOWS);
        fabric.apply(dead("rack0/spine0"));
        fabric.run(100);
        assertThat(early + fabric.takeDelivered(2)).isEqualTo(FLOWS);
    }

    @Example
    void aHostThatStopsReadingStallsNoOther() {
        fabric.host(3).unsafe().outboundBuffer().setUserDefinedWritability(1, false);
        fabric.host(0).writeInbound(Packets.of(0, 3, 0, Steering.DEFAULT, 100));
        send(Steering.DEFAULT);
        assertThat(fabric.takeDelivered(3)).isZero();
        fabric.host(3).unsafe().outboundBuffer().setUserDefinedWritability(1, true);
        fabric.run(1);
        assertThat(fabric.takeDelivered(3)).isEqualTo(1);
    }

    @Example
    void pushesBackOnAHostThatOutrunsItsNic() {
        for (int i = 0; i < 20; i++) {
            fabric.host(0).writeInbound(Packets.of(0, 1, 0, Steering.DEFAULT, EmbeddedFabric.BUFFER_BYTES / 10));
        }
        assertThat(fabric.host(0).config().isAutoRead()).isFalse();
        fabric.run(300);
        assertThat(fabric.host(0).config().isAutoRead()).isTrue();
        assertThat(fabric.takeDelivered(1)).isEqualTo(20);
    }

    @Example
    void closesAHostThatForgesItsSource() {
        fabric.host(1).writeInbound(Packets.of(0, 2, 0, Steering.DEFAULT, 100));
        assertThat(fabric.host(1).isActive()).isFalse();
    }

    @Property(seed = "1", tries = 200)
    void garbageFromOneHostHarmsNoOther(@ForAll @Size(max = 40) byte[] garbage, @ForAll boolean wellAddressed) {
        EmbeddedFabric fresh = new EmbeddedFabric();
        if (wellAddressed) {
            fresh.host(1)
                    .writeInbound(Unpooled.buffer()
                            .writeInt(4 + garbage.length)
                            .writeShort(1)
                            .writeShort(3)
                            .writeBytes(garbage));
        } else {
            fresh.host(1).writeInbound(Unpooled.wrappedBuffer(garbage));
        }
        fresh.host(0).writeInbound(Packets.of(0, 2, 0, Steering.DEFAULT, Packet.HEADER_BYTES));
        fresh.run(10);
        assertThat(fresh.takeDelivered(2)).isEqualTo(1);
    }

    /** Sends a packet on each of many flows across the racks, and returns how many each spine carried. */
    private int[] send(Steering steering) {
        offer(steering);
        assertThat(fabric.takeDelivered(2)).isEqualTo(FLOWS);
        return fabric.takeSpineLoads();
    }

    private void offer(Steering steering) {
        for (int flow = 0; flow < FLOWS; flow++) {
            fabric.host(0).writeInbound(Packets.of(0, 2, flow, steering, 100));
        }
        fabric.run(50);
    }

    private static Conditions dead(String uplink) {
        return new Conditions(Map.of(uplink, new Conditions.Link(0, 0)), Map.of(), Set.of());
    }

    private static Rules rules(int spines) {
        Rules.Builder rules = Rules.newBuilder();
        for (int spine = 0; spine < spines; spine++) {
            rules.addRules(
                    Rule.newBuilder().setDestinationRack(1).setLabel(spine + 1).setSpine(spine));
        }
        return rules.build();
    }
}
