package io.foreflow.lab.harness.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.ChosenPaths;
import io.foreflow.common.plan.Labels;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.lab.harness.storm.load.Tally;
import io.foreflow.lab.harness.storm.workload.Storm;
import io.foreflow.lab.harness.storm.workload.StormSpec;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Rules;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The benchmark's storms, through the real planner with no network. */
class StormBalanceTest {
    private static final int HOSTS = 2400;
    private static final int FETCHES = 400_000;
    private static final double BALANCE_MAX = 1.015;
    private static final Topology TOPOLOGY = StormClusterFiles.topologyOf(HOSTS);

    private record Transfer(int host, long sequence, int toRack, long bytes) {}

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBusiestLinkIsNearTheBestPossibleWhereHashingIsNot(boolean ofOneSize) {
        double worstHashed = 0;
        for (int number = 0; number < 10; number++) {
            Played storm = new Played(new Storm(new StormSpec(1, number, FETCHES, 0, false, 1), HOSTS), ofOneSize);
            assertThat(storm.balance(storm::spineOf)).isLessThan(BALANCE_MAX);
            assertThat(storm.choices).as("transfers that needed a message").isLessThan(FETCHES / 100);
            worstHashed = Math.max(worstHashed, storm.balance(StormBalanceTest::hashedSpineOf));
        }
        assertThat(worstHashed).isGreaterThan(BALANCE_MAX);
    }

    private static int hashedSpineOf(Transfer transfer) {
        return Math.floorMod(HashCommon.murmurHash3((long) transfer.host << 40 | transfer.sequence), TOPOLOGY.spines());
    }

    private static final class Played implements Planner.Output {
        private final List<Transfer> transfers = new ArrayList<>();
        private final List<ChosenPaths> chosen =
                Stream.generate(ChosenPaths::new).limit(HOSTS).toList();
        private StandingPlan plan = StandingPlan.getDefaultInstance();
        private int choices;

        Played(Storm storm, boolean ofOneSize) {
            var planner = new ClusterPlanner(PlannerSettings.DEFAULT, TOPOLOGY, Foresight.ofRules(List::of));
            for (int host = 0; host < HOSTS; host++) {
                long sequence = 0;
                for (Storm.Output output : storm.outputsOf(host)) {
                    Transfers.Builder batch = output.transfers().toBuilder().setFirstSequence(sequence);
                    for (int row = 0; row < batch.getSizeBytesCount(); row++) {
                        int to = output.reducerHosts().getInt(row);
                        long bytes = ofOneSize ? 50_000_000 : batch.getSizeBytes(row);
                        batch.setDestination(row, to).setSizeBytes(row, bytes);
                        transfers.add(new Transfer(host, sequence++, TOPOLOGY.rackOf(to), bytes));
                    }
                    planner.announced(host, batch.build(), 0);
                }
            }
            planner.advance(0, this);
        }

        int spineOf(Transfer transfer) {
            int dealt =
                    Labels.of(plan, TOPOLOGY.rackOf(transfer.host), transfer.toRack, transfer.host, transfer.sequence);
            return chosen.get(transfer.host).labelOr(transfer.sequence, dealt) - 1;
        }

        double balance(ToIntFunction<Transfer> spineOf) {
            int spines = TOPOLOGY.spines();
            int racks = TOPOLOGY.countRacks();
            long[] bytes = new long[2 * racks * spines];
            for (Transfer transfer : transfers) {
                int from = TOPOLOGY.rackOf(transfer.host);
                if (from != transfer.toRack) {
                    int spine = spineOf.applyAsInt(transfer);
                    bytes[from * spines + spine] += transfer.bytes;
                    bytes[(racks + transfer.toRack) * spines + spine] += transfer.bytes;
                }
            }
            return Tally.imbalance(bytes, spines);
        }

        @Override
        public void publish(Advice advice) {
            plan = advice.hasPlan() ? advice.getPlan() : plan;
        }

        @Override
        public void reassign(int host, Assignments rows) {
            for (int i = 0; i < rows.getSequenceCount(); i++, choices++) {
                chosen.get(host).choose(rows.getSequence(i), rows.getLabel(i));
            }
        }

        @Override
        public void install(int rack, Rules table) {}
    }
}
