package io.foreflow.agent.scheduler.predict;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.TestHost;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Cause;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Reducer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This host has every tenth of 100 maps. */
class SplitPredictionTest {
    private static final Shuffle SHUFFLE = Shuffle.of("sql", 0);
    private static final int HOT = 0;
    private static final int EMPTY = 9;

    /** A hot block's size in MB is 100 more than its map's place. The others have 20 MB. */
    private record Output(int place) implements MapOutput {
        @Override
        public Shuffle shuffle() {
            return SHUFFLE;
        }

        @Override
        public long attempt() {
            return place;
        }

        @Override
        public int disk() {
            return 0;
        }

        @Override
        public int partitions() {
            return EMPTY + 1;
        }

        @Override
        public long offsetOf(int partition) {
            return partition == HOT ? 0 : (100 + place + 20L * (Math.min(partition, EMPTY) - 1)) * MB;
        }

        @Override
        public boolean isAdaptive() {
            return true;
        }
    }

    private final TestHost host = new TestHost();
    private final List<Output> outputs =
            IntStream.range(0, 10).mapToObj(map -> new Output(10 * map)).toList();

    @BeforeEach
    void write() {
        outputs.forEach(output -> host.scheduler.outputWritten(output, 0));
    }

    @Test
    void aHotPartitionIsPredictedOnlyBetweenMapsThatOneHostHasAskedFor() {
        relay(reducer(HOT, 1));
        relay(reducer(HOT, 1).setAskedMap(5));
        relay(reducer(HOT, 2).setAskedMap(35));
        assertThat(announced()).isEmpty();

        relay(reducer(HOT, 1).setAskedMap(25));
        relay(reducer(HOT, 2).setAskedMap(41));
        // Too far from the others to be the same task's.
        relay(reducer(HOT, 2).setAskedMap(85));
        assertThat(announced()).containsExactly("110 MB to 1", "120 MB to 1", "140 MB to 2");
    }

    @Test
    void aHotPartitionIsWholeOnceItsOnlyReaderHasRangedOverHalfOfTheMapsForAWhile() {
        relay(reducer(HOT, 1).setAskedMap(21));
        relay(reducer(HOT, 1).setAskedMap(79));
        assertThat(announced()).isEmpty();

        host.run(0.3);
        relay(reducer(HOT, 1).setAskedMap(55));
        assertThat(announced()).hasSize(10);
    }

    @Test
    void theOtherHostsHearOnlyOfRequestsThatTheyCouldNotHaveForeseen() {
        List.of(1, 3, 2).forEach(map -> host.request(new Block(outputs.get(map), HOT, HOT + 1), 1));
        host.request(new Block(outputs.get(0), 4, 5), 1);

        assertThat(host.observations.stream().flatMap(observation -> observation.getReducersList().stream()))
                .containsExactly(
                        reducer(HOT, 1).setAskedMap(10).build(),
                        reducer(HOT, 1).setAskedMap(30).build());
    }

    @Test
    void anOrdinaryPartitionIsPredictedWholeUntilItHasASecondReader() {
        relay(reducer(4, 1));
        assertThat(announced()).hasSize(10);

        List.of(2, 1, 3, 2).forEach(destination -> relay(reducer(4, destination)));
        assertThat(announced()).hasSize(10);
        assertThat(host.endings)
                .singleElement()
                .returns(Cause.MISPREDICTED, Endings::getCause)
                .returns(10, Endings::getSequenceCount);
    }

    @Test
    void blocksThatSeveralHostsReadAreNotPredicted() {
        relay(reducer(HOT, 1).setAskedMap(5));
        relay(reducer(HOT, 2).setAskedMap(5));
        relay(reducer(HOT, 2).setAskedMap(95));

        assertThat(announced()).isEmpty();
    }

    @Test
    void aRangeIsPredictedWithoutTheEmptyPartitionsAtItsEnds() {
        relay(reducer(6, 1).setEndPartition(EMPTY + 1));
        host.request(new Block(outputs.get(0), 6, EMPTY), 1);

        assertThat(host.scheduler.counts().predictedShare()).isEqualTo(1);
        assertThat(host.endings).isEmpty();
    }

    @Test
    void aRangeThatIsAskedForInPiecesIsOneTransferAndEndsWithTheLast() {
        relay(reducer(2, 1).setEndPartition(6));
        host.request(new Block(outputs.get(0), 3, 6), 1);
        host.run(2);
        assertThat(host.endings).isEmpty();

        host.request(new Block(outputs.get(0), 2, 3), 1);
        host.run(2);
        assertThat(announced()).hasSize(10).containsOnly("80 MB to 1");
        assertThat(host.endings).singleElement().returns(Cause.COMPLETED, Endings::getCause);
        assertThat(host.scheduler.counts().predictedShare()).isEqualTo(1);
    }

    @Test
    void thePieceThatNeverComesIsCancelledOnceTheOtherHasEnded() {
        relay(reducer(2, 1).setEndPartition(6));
        host.request(new Block(outputs.get(0), 2, 3), 1);
        host.scheduler.outputRemoved(outputs.get(0), host.nowNanos);
        host.run(0.01);
        assertThat(host.endings).isEmpty();

        host.run(2);
        assertThat(host.endings).singleElement().returns(Cause.OUTPUT_REMOVED, Endings::getCause);
    }

    @Test
    void aPieceDoesNotHideTheWholeRangeThatFollowsIt() {
        host.scheduler.requested(new TestHost.Pull(new Block(outputs.get(0), 4, 6), 1), 0);
        host.request(new Block(outputs.get(1), 2, 6), 1);

        assertThat(announced()).hasSize(11).containsOnly("40 MB to 1", "80 MB to 1");
        assertThat(host.endings).isEmpty();
    }

    private static Reducer.Builder reducer(int partition, int destination) {
        return Reducer.newBuilder()
                .setShuffle(SHUFFLE.key())
                .setFirstPartition(partition)
                .setEndPartition(partition + 1)
                .setHost(destination);
    }

    private void relay(Reducer.Builder reducer) {
        host.advise(Advice.newBuilder().addReducers(reducer));
    }

    private List<String> announced() {
        return host.announced.stream()
                .flatMap(batch -> IntStream.range(0, batch.getSizeBytesCount())
                        .mapToObj(row -> batch.getSizeBytes(row) / MB + " MB to " + batch.getDestination(row)))
                .toList();
    }
}
