package io.foreflow.agent.scheduler.predict;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static io.foreflow.agent.scheduler.TestHost.REMOTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.TestHost;
import io.foreflow.agent.scheduler.TestHost.Pull;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.Transfers;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PredictionTest {
    private static final StandingPlan SECOND_SPINE_ONLY = StandingPlan.newBuilder()
            .setSpines(2)
            .addAllUpWeight(List.of(0f, 1f, 1f, 1f))
            .addAllDownWeight(List.of(1f, 1f, 1f, 1f))
            .build();

    private final TestHost host = new TestHost();
    private final MapOutput output = host.write(0, 10 * MB);

    @Test
    void aRelayedReducerIsAnnouncedOnceForEachOutputAndItsFetchCountsAsPredicted() {
        host.write(0, 20 * MB);
        host.relay(output, 5, REMOTE);
        host.relay(output, 5, REMOTE);
        host.run(2);
        host.request(output, 5);
        host.run(2);

        assertThat(sizes()).containsExactly(10 * MB, 20 * MB);
        assertThat(host.endings).containsExactly(ending(Cause.COMPLETED, 5));
        assertThat(host.scheduler.counts().predictedShare()).isEqualTo(1);
        assertThat(host.scheduler.counts().predictedPrecision()).isBetween(0.33, 0.34);
        assertThat(host.scheduler.counts().leads().figures())
                .containsEntry("prediction_lead_mean_s", 2.0)
                .containsEntry("prediction_lead_1s_to_10s", 1.0);
    }

    @Test
    void largeBlocksAreAnnouncedAsTheyAreWrittenUnlessTheirReducersMayBeLongDone() {
        host.scheduler.outputWritten(
                new ListedOutput(Shuffle.of("job", 1), 0, 0, 5, partition -> partition % 2 * (30 * MB)), 0);
        host.scheduler.outputWritten(
                new ListedOutput(Shuffle.of("job", 2), 0, 0, 5, partition -> 30 * MB) {
                    @Override
                    public boolean isOlderThanWatch() {
                        return true;
                    }
                },
                0);
        host.run(0.01);

        assertThat(host.unbound).hasSize(1002);
        assertThat(host.unbound.get(1001L).getPartitionList()).containsExactly(3);
        assertThat(host.announced).isEmpty();
    }

    @Test
    void aSuccessorAnnouncesJustTheBlocksThatHadNoDestination() {
        host.request(output, 5);
        host.relay(output, 7, 0);
        TestHost brief = new TestHost();
        brief.scheduler.inherit(host.scheduler.unbound());
        TestHost successor = new TestHost();
        successor.scheduler.inherit(brief.scheduler.unbound());

        for (long attempt : List.of(output.attempt(), output.attempt() + 1)) {
            successor.scheduler.outputWritten(
                    new ListedOutput(output.shuffle(), attempt, 0, output.partitions(), partition -> 10 * MB) {
                        @Override
                        public boolean isOlderThanWatch() {
                            return true;
                        }
                    },
                    0);
        }
        successor.run(0.01);

        assertThat(successor.unbound.values())
                .flatMap(Transfers::getPartitionList)
                .hasSize(998)
                .doesNotHaveDuplicates()
                .doesNotContain(5, 7);
    }

    @Test
    void aBindingLeansOnlyOnThePartitionsFirstLoggedReducer() {
        Reducer.Builder reducer = Reducer.newBuilder()
                .setShuffle(output.shuffle().key())
                .setFirstPartition(5)
                .setEndPartition(6);
        host.advise(Advice.newBuilder().addReducers(reducer.setHost(REMOTE).setLoggedAt(71)));
        host.request(output, 6);
        host.advise(Advice.newBuilder().addReducers(reducer.setHost(3).setLoggedAt(72)));
        host.write(0, 10 * MB);
        host.run(0.01);

        assertThat(host.bindings).flatMap(Destinations::getSequenceList).containsExactly(5L, 6L, 1006L, 1007L);
        assertThat(host.bindings).flatMap(Destinations::getHostList).containsExactly(REMOTE, REMOTE, 3, REMOTE);
        assertThat(host.bindings).flatMap(Destinations::getLoggedAtList).containsExactly(71L, 0L, 0L, 0L);
    }

    @Test
    void blocksBeyondAHostsShareOfTheLedgerAreAnnouncedWithTheirReducers() {
        host.scheduler.topologyChanged(Topology.uniform(400, 40, 2, new Rate(MB), new Rate(MB), 4000));
        host.write(0, 20 * MB);
        host.write(0, 30 * MB);
        host.relay(output, 5, REMOTE);

        assertThat(host.unbound).hasSize(1998);
        assertThat(sizes()).containsExactlyInAnyOrder(10 * MB, 20 * MB, 30 * MB);
    }

    @Test
    void aBlockThatItsReducerReadsFromTheDiskItselfIsEnded() {
        host.relay(output, 7, 0);

        assertThat(host.unbound).hasSize(999).doesNotContainKey(7L);
        assertThat(host.announced).isEmpty();
    }

    @Test
    void anUnpredictedFetchIsAnnouncedOnArrivalAndNotAgainWhenItsReducerIsRelayed() {
        host.request(output, 5);
        host.relay(output, 5, REMOTE);

        assertThat(sizes()).containsExactly(10 * MB);
        assertThat(host.scheduler.counts().predictedShare()).isZero();
    }

    @Test
    void aBlockThatWasFetchedIsPredictedAgainOnceItsShuffleIsReadAgain() {
        host.request(output, 5);
        host.run(1);
        host.scheduler.shuffleReadAgain(output.shuffle(), 0);
        host.relay(output, 5, REMOTE);
        host.run(1);
        host.request(output, 5);

        assertThat(host.scheduler.counts().predictedShare()).isEqualTo(0.5);
    }

    @Test
    void anOutputWrittenAfterItsReducerStartedIsPredicted() {
        host.relay(output, 5, REMOTE);
        host.write(0, 30 * MB);
        host.run(0.01);

        assertThat(sizes()).containsExactly(10 * MB, 30 * MB);
    }

    @Test
    void aRequestForAnotherRangeCancelsThePredictionsWithinIt() {
        host.relay(output, 1, REMOTE);
        host.request(new Block(output, 0, 4), REMOTE);

        assertThat(host.endings).containsExactly(ending(Cause.MISPREDICTED, 1));
        assertThat(host.unbound).hasSize(996);
        assertThat(sizes()).containsExactly(10 * MB, 40 * MB);
    }

    @Test
    void aRequestFromAnotherHostCancelsThePrediction() {
        host.relay(output, 1, REMOTE);
        host.request(new Block(output, 1, 2), 3);

        assertThat(host.endings).containsExactly(ending(Cause.MISPREDICTED, 1));
        assertThat(host.announced.get(1).getDestinationList()).containsExactly(3);
    }

    @Test
    void twoAttemptsAtOneTaskDoNotTakeItsBlocksFromEachOtherForEver() {
        List<MapOutput> outputs =
                IntStream.range(0, 20).mapToObj(map -> host.write(0, 10 * MB)).toList();
        for (int map = 0; map < 10; map++) {
            host.request(new Block(outputs.get(map), 1, 2), 2 + map % 2);
        }

        assertThat(host.endings.stream().filter(ended -> ended.getCause() == Cause.MISPREDICTED))
                .hasSizeLessThan(7);
        assertThat(sizes()).hasSizeLessThan(70);
    }

    @Test
    void predictionsEndWithTheirReducerOrTheirOutput() {
        host.relay(output, 1, REMOTE);
        host.relay(output, 2, REMOTE);
        host.advise(Advice.newBuilder()
                .addGone(Reducer.newBuilder().setShuffle(output.shuffle().key()).setFirstPartition(1)));
        host.scheduler.outputRemoved(output, 0);
        host.run(0.01);

        assertThat(host.endings).containsExactly(ending(Cause.REDUCER_GONE, 1), ending(Cause.OUTPUT_REMOVED, 2));
        assertThat(host.unbound).isEmpty();
    }

    @Test
    void anAbandonedFetchIsPredictedAgainOnlyWhereReducersComeBack() {
        MapOutput hadoops = hadoopsOutput();
        host.scheduler.ended(host.request(output, 5), false, 0);
        host.scheduler.ended(host.request(hadoops, 5), false, 0);
        host.run(1);
        assertThat(sizes()).containsExactly(10 * MB, 30 * MB);
        assertThat(host.endings).containsExactly(ending(Cause.REDUCER_GONE, 5));

        host.request(hadoops, 5);
        host.run(1);
        assertThat(sizes()).hasSize(2);
        assertThat(host.scheduler.counts().predictedBytes()).isEqualTo(30 * MB);
    }

    @Test
    void aReducerThatComesBackBeforeItWasSeenToLeaveKeepsItsTransfer() {
        MapOutput hadoops = hadoopsOutput();
        host.diskRate = streams -> 0;
        Fetch deserted = host.request(hadoops, 5);
        host.run(1);
        Fetch again = host.request(hadoops, 5);
        host.scheduler.ended(deserted, false, host.nowNanos);
        host.run(1);
        assertThat(sizes()).containsExactly(30 * MB);
        assertThat(host.scheduler.counts().predictedBytes()).isEqualTo(30 * MB);
        assertThat(host.endings).isEmpty();

        host.scheduler.ended(again, true, host.nowNanos);
        host.run(1);
        assertThat(host.endings).containsExactly(ending(Cause.COMPLETED, 1005));
    }

    private static MapOutput hadoopsOutput() {
        return new ListedOutput(Shuffle.of("job", 1), 0, 0, 10, partition -> 30 * MB) {
            @Override
            public boolean isAskedAgainIfAbandoned() {
                return true;
            }
        };
    }

    @Test
    void smallBlocksAndImpossibleReducersAreNotAnnounced() {
        MapOutput small = host.write(1, 50_000);
        host.relay(small, 1, REMOTE);
        host.request(small, 2);
        host.relay(output, 1000, REMOTE);
        host.relay(output, -1, REMOTE);
        host.relay(output, 1, 4);

        assertThat(host.announced).isEmpty();
        assertThat(host.unbound.values()).flatMap(Transfers::getSizeBytesList).containsOnly(10 * MB);
    }

    @Test
    void sameHostBlocksArePredictedOnlyOnceTheFrameworkHasFetchedOne() {
        host.relay(output, 1, 0);
        assertThat(host.announced).isEmpty();

        host.request(new Block(output, 2, 3), 0);
        host.relay(output, 3, 0);
        assertThat(sizes()).hasSize(2);
    }

    @Test
    void aFetchFollowsThePlanThenItsAssignmentAndNeitherDuringALapse() {
        host.advise(Advice.newBuilder().setPlan(SECOND_SPINE_ONLY));
        Pull pull = host.request(host.write(1, 1000 * MB), 1);
        assertThat(pull.steering.basis()).isEqualTo(Steering.Basis.ASSIGNMENT);
        assertThat(pull.steering.label()).isEqualTo(2);

        host.run(0.01);
        host.scheduler.assigned(
                Assignments.newBuilder().addSequence(1001).addLabel(1).build(), host.nowNanos);
        host.run(0.01);
        assertThat(pull.steering.label()).isEqualTo(1);
        assertThat(host.scheduler.counts().moves()).isEqualTo(1);

        host.scheduler.lapsed(host.nowNanos);
        assertThat(pull.steering).isEqualTo(Steering.DEFAULT);
        host.advise(Advice.newBuilder().setPlan(SECOND_SPINE_ONLY));
        Pull later = host.request(output, 2);
        host.run(1);
        assertThat(later.remainingBytes).isZero();
        assertThat(List.of(pull.steering, later.steering)).containsOnly(Steering.DEFAULT);

        host.observations.clear();
        host.scheduler.restored(host.nowNanos);
        host.scheduler.advance(host.nowNanos);
        assertThat(pull.steering.label()).isEqualTo(1);
        assertThat(host.observations).isEmpty();
    }

    @Test
    void aPathThatWasChosenBeforeTheFetchHoldsUntilAPlanHasWeights() {
        host.advise(Advice.newBuilder().setPlan(StandingPlan.newBuilder().setSpines(1)));
        var large = host.write(1, 1000 * MB);
        host.scheduler.assigned(
                Assignments.newBuilder().addSequence(1001).addLabel(3).build(), host.nowNanos);
        Pull pull = host.request(large, 1);
        assertThat(pull.steering.label()).isEqualTo(3);

        host.advise(Advice.newBuilder().setPlan(SECOND_SPINE_ONLY));
        host.run(0.01);
        assertThat(pull.steering.label()).isEqualTo(2);
    }

    @Test
    void aNewSessionVoidsThePlanAndTheAssignmentsAndHearsOfRunningFastTransfers() {
        host.advise(Advice.newBuilder().setPlan(SECOND_SPINE_ONLY));
        Pull pull = host.request(host.write(1, 1000 * MB), 1);
        host.scheduler.assigned(
                Assignments.newBuilder().addSequence(1001).addLabel(1).build(), host.nowNanos);
        host.scheduler.lapsed(host.nowNanos);
        host.observations.clear();

        host.scheduler.resumed(host.nowNanos);
        host.run(0.01);
        assertThat(pull.steering).isEqualTo(Steering.DEFAULT);
        assertThat(host.observations).flatMap(Observation::getStartedList).containsExactly(1001L);

        host.advise(Advice.newBuilder().setPlan(SECOND_SPINE_ONLY));
        assertThat(pull.steering.label()).isEqualTo(2);
    }

    @Test
    void reducersThatStartedBeforeAShufflesFirstOutputHereArePredictedUnlessTooMuchNewsCameBetween() {
        MapOutput forgotten = new ListedOutput(Shuffle.of("job", 1), 0, 0, 200, partition -> 20 * MB);
        MapOutput late = new ListedOutput(Shuffle.of("job", 2), 0, 0, 200, partition -> 30 * MB);
        MapOutput elsewhere = new ListedOutput(Shuffle.of("job", 3), 0, 0, 200, partition -> MB);
        host.relay(forgotten, 5, REMOTE);
        IntStream.range(0, 200).forEach(partition -> host.relay(late, partition, REMOTE));
        IntStream.range(200, ReducerNews.KEPT_MAX).forEach(partition -> host.relay(elsewhere, partition, REMOTE));

        host.scheduler.outputWritten(forgotten, host.nowNanos);
        host.scheduler.outputWritten(late, host.nowNanos);
        host.run(0.1);

        assertThat(sizes()).hasSize(200).containsOnly(30 * MB);
    }

    @Test
    void endingsAreReportedFourTimesASecondAndShrinkingDemandOnce() {
        MapOutput busy = host.write(1, 2 * MB);
        IntStream.range(0, 300).forEach(partition -> host.relay(busy, partition, REMOTE));
        host.run(0.1);
        host.observations.clear();

        for (int partition = 0; partition < 300; partition++) {
            host.request(busy, partition);
            host.run(0.02);
        }
        host.run(1.1);

        assertThat(host.endings)
                .hasSizeBetween(20, 25)
                .flatMap(Endings::getSequenceList)
                .hasSize(300);
        assertThat(host.observations).flatMap(Observation::getDemandsList).hasSizeBetween(4, 7);
    }

    @Test
    void theControllerHearsOfTheStartOfLongFetchesToOtherRacksOnly() {
        MapOutput big = host.write(2, 100 * TestHost.MB);
        host.order(output, big);
        host.request(big, 1);
        long sequence = host.announced.get(0).getFirstSequence();
        host.request(new Block(big, 2, 3), 1);
        host.request(host.write(3, 2 * TestHost.MB), 1);
        host.run(5);

        assertThat(host.running).isEmpty();
        assertThat(host.released).hasSize(3);
        assertThat(host.observations.stream().flatMap(observation -> observation.getStartedList().stream()))
                .containsExactly(sequence);
    }

    @Test
    void aNewLeaderHearsTheDemandAndTheRecentReducersAgain() {
        host.scheduler.reducerSeen(output.shuffle(), 7, 8, 0);
        host.request(output, 1);
        host.run(3);
        host.observations.clear();
        host.scheduler.resumed(host.nowNanos);
        host.run(0.01);

        assertThat(host.observations.get(0).getDemands(0).getBytesByDiskList()).containsExactly(9990 * MB);
        assertThat(host.observations.get(0).getReducers(0).getFirstPartition()).isEqualTo(7);
    }

    private List<Long> sizes() {
        return host.announced.stream()
                .map(Transfers::getSizeBytesList)
                .flatMap(List::stream)
                .toList();
    }

    private static Endings ending(Cause cause, long sequence) {
        return Endings.newBuilder().setCause(cause).addSequence(sequence).build();
    }
}
