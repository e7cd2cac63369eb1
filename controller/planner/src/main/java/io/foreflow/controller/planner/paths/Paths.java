package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.Labels;
import io.foreflow.common.plan.Reports;
import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.WeakUplink;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Puts the spine weights into a plan, and makes the rules that its labels need. A pair of racks that has no room in its
 * leaf's table stays on hashed routing, whatever labels its transfers carry.
 */
public final class Paths {
    private final FlatTopology layout;
    private final TransferLoad ledger;
    /** By pair and spine. All 0 for a pair that is left to hashing. */
    private float[] shares = new float[0];

    /** All leaves share them. A new leader would otherwise make a quarter of a million for 250 racks. */
    private Rule[] ruleByPort = new Rule[0];

    private StandingPlan plan = StandingPlan.getDefaultInstance();

    Paths(FlatTopology layout, TransferLoad ledger) {
        this.layout = layout;
        this.ledger = ledger;
    }

    void fitTopology() {
        shares = Arrays.copyOf(shares, layout.pairs() * layout.spines);
        ruleByPort = new Rule[layout.ports()];
        Arrays.setAll(ruleByPort, port -> Rule.newBuilder()
                .setDestinationRack(port / layout.spines)
                .setLabel(port % layout.spines + 1)
                .setSpine(port % layout.spines)
                .build());
    }

    private boolean allPairsFit() {
        return (layout.usedRacks.length - 1) * layout.spines <= layout.ruleCapacity;
    }

    /** Until the first call, everything is hashed. */
    void follow(SpineWeights weights, boolean areEven) {
        StandingPlan.Builder next =
                plan.toBuilder().setSpines(layout.spines).clearUpWeight().clearDownWeight();
        for (int port = 0; !areEven && port < layout.ports(); port++) {
            next.addUpWeight((float) weights.up[port]).addDownWeight((float) weights.down[port]);
        }
        plan = next.build();
        for (int source : layout.usedRacks) {
            setShares(weights, source);
        }
    }

    void name(List<WeakUplink> weak) {
        plan = plan.toBuilder().clearWeakUplinks().addAllWeakUplinks(weak).build();
    }

    /** With paths, and no order. */
    public StandingPlan plan() {
        return plan;
    }

    private void setShares(SpineWeights weights, int source) {
        double[] pairShares = new double[layout.spines];
        for (int destination : layout.usedRacks) {
            weights.shares(source, destination, pairShares);
            int first = layout.pair(source, destination) * layout.spines;
            for (int spine = 0; spine < layout.spines; spine++) {
                shares[first + spine] = source == destination ? 0 : (float) pairShares[spine];
            }
        }
        if (!allPairsFit()) {
            keepWithinTable(source);
        }
    }

    /** The label by which the plan and the leaf's rules route a transfer. */
    int labelOf(int host, long sequence, int destinationHost) {
        if (destinationHost == Reports.UNBOUND) {
            return Steering.HASHED;
        }
        int source = layout.rackOf(host);
        int destination = layout.rackOf(destinationHost);
        int label = Labels.of(plan, source, destination, host, sequence);
        boolean hasRule =
                label != Steering.HASHED && (allPairsFit() || share(layout.pair(source, destination), label - 1) > 0);
        return hasRule ? label : Steering.HASHED;
    }

    /** The part of a pair's bytes that should cross this spine. */
    double share(int pair, int spine) {
        return shares[pair * layout.spines + spine];
    }

    /** A label whose spine is down has no rule, so whatever still carries it is hashed over the live ones. */
    Rules rules(int source) {
        Rules.Builder rules = Rules.newBuilder();
        for (int destination : layout.usedRacks) {
            for (int spine = 0; spine < layout.spines; spine++) {
                if (share(layout.pair(source, destination), spine) > 0) {
                    rules.addRules(ruleByPort[layout.port(destination, spine)]);
                }
            }
        }
        return rules.build();
    }

    /** Gives the table to the pairs that hashing would serve worst. */
    private void keepWithinTable(int source) {
        int[] byNeed = IntStream.of(layout.usedRacks)
                .filter(destination -> destination != source)
                .mapToObj(destination -> layout.pair(source, destination))
                .sorted(Comparator.comparingDouble(pair -> -harmOfHashing(pair)))
                .mapToInt(pair -> pair)
                .toArray();
        for (int i = layout.ruleCapacity / layout.spines; i < byNeed.length; i++) {
            Arrays.fill(shares, byNeed[i] * layout.spines, (byNeed[i] + 1) * layout.spines, 0);
        }
    }

    private double harmOfHashing(int pair) {
        double misplaced = 0;
        for (int spine = 0; spine < layout.spines; spine++) {
            misplaced += Math.max(0, 1.0 / layout.spines - share(pair, spine));
        }
        return misplaced * (double) (ledger.bytes(pair) + 1);
    }
}
