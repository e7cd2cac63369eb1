package io.foreflow.agent.scheduler;

import static io.foreflow.agent.scheduler.TestHost.MB;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.ListedOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.Rate;
import io.foreflow.wire.Advice;
import io.foreflow.wire.StandingPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests for one 100 MB block on each of three disks, with memory for three such requests. */
class BundlesTest implements HostScheduler.Actions {
    private static final long SECOND = 1_000_000_000;

    private static final class Output extends ListedOutput {
        Output(int disk) {
            super(Shuffle.of("job", 0), disk, disk, 10, partition -> 100 * MB);
        }

        @Override
        public boolean hasSlowStartingReducers() {
            return true;
        }

        @Override
        public boolean isKeptAliveByTrickle() {
            return true;
        }
    }

    private final List<Output> outputs = List.of(new Output(0), new Output(1), new Output(2));
    private final List<Block> reading = new ArrayList<>();
    private final List<Block> dropped = new ArrayList<>();
    private final List<Fetch> requested = new ArrayList<>();
    private final List<Fetch> released = new ArrayList<>();
    private HostScheduler scheduler = schedulerWith(SchedulerSettings.foreflow(TestHost.MEMORY));
    private long nowNanos;
    private long transitBytes;

    @Override
    public long transitBytes() {
        return transitBytes;
    }

    @Test
    void holdsARequestUntilEachBlockHasPassedItsOwnGate() {
        List<Fetch> request = request(0, outputs);
        assertThat(reading).extracting(block -> block.output().disk()).containsExactly(0, 1, 2);
        finishRead(true);
        finishRead(true);
        assertThat(released).isEmpty();
        finishRead(true);
        assertThat(released).contains(request.get(0));

        send(request, 3);
        assertThat(scheduler.disks()).allMatch(disk -> disk.streams() == 0);
        assertThat(dropped).hasSize(3);
    }

    @Test
    void aPlanThatComesDuringAReadIntoTheCacheSteersNothing() {
        request(0, outputs);
        scheduler.advised(
                Advice.newBuilder().setPlan(StandingPlan.getDefaultInstance()).build(), nowNanos);
        assertThat(finishReads()).isEqualTo(3);
    }

    @Test
    void idleDisksReadForReducersThatAreStartingUpToHalfOfMemory() {
        outputs.forEach(output -> scheduler.outputWritten(output, nowNanos));
        Advice.Builder advice = Advice.newBuilder();
        for (int partition = 0; partition < 4; partition++) {
            advice.addReducersBuilder()
                    .setShuffle(outputs.get(0).shuffle().key())
                    .setFirstPartition(partition)
                    .setEndPartition(partition + 1)
                    .setHost(1);
        }
        scheduler.advised(advice.build(), nowNanos);
        scheduler.advance(nowNanos);
        assertThat(reading).hasSize(3);
        assertThat(finishReads()).isEqualTo(5);

        List<Fetch> request = request(0, outputs);
        assertThat(released).contains(request.get(0));
        assertThat(reading).isEmpty();
    }

    @Test
    void idleDisksReadTheFirstPartitionsBeforeAnyReducerIsKnownUntilThatHasFailedOnce() {
        outputs.forEach(output -> scheduler.outputWritten(output, nowNanos));
        scheduler.advance(nowNanos);
        assertThat(reading).extracting(Block::firstPartition).containsExactly(0, 0, 0);
        assertThat(finishReads()).isEqualTo(5);

        nowNanos += 11 * SECOND;
        scheduler.advance(nowNanos);
        assertThat(dropped).hasSize(5);
        scheduler.outputWritten(new Output(0), nowNanos);
        scheduler.advance(nowNanos);
        assertThat(reading).isEmpty();
    }

    @Test
    void whatWasReadOfADeletedOutputIsDroppedAtOnce() {
        scheduler.outputWritten(outputs.get(0), nowNanos);
        scheduler.advance(nowNanos);
        assertThat(finishReads()).isEqualTo(5);

        scheduler.outputRemoved(outputs.get(0), nowNanos);
        assertThat(scheduler.cachedBytes()).isZero();
    }

    @Test
    void bytesInTransitLeaveLessToReadInto() {
        transitBytes = 400 * MB;
        IntStream.range(0, 3).forEach(reducer -> request(reducer, outputs));
        assertThat(finishReads()).isEqualTo(6);
        assertThat(scheduler.cachedBytes()).isEqualTo(600 * MB);
    }

    @Test
    void aRequestWaitsForMemory() {
        List<List<Fetch>> requests = IntStream.range(0, 4)
                .mapToObj(reducer -> request(reducer, outputs))
                .toList();
        assertThat(finishReads()).isEqualTo(9);
        assertThat(released).doesNotContain(requests.get(3).get(0));
        send(requests.get(0), 3);
        assertThat(finishReads()).isEqualTo(3);
        assertThat(released).contains(requests.get(3).get(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noRequestIsHeldUntilItsReducerWouldTimeOut(boolean readAhead) {
        scheduler = schedulerWith(SchedulerSettings.foreflow(TestHost.MEMORY).withReadAhead(readAhead));
        List<Fetch> firsts = IntStream.range(0, 10)
                .mapToObj(reducer -> request(reducer, outputs).get(0))
                .toList();
        finishReads();
        assertThat(released).doesNotContain(firsts.get(9));
        for (int second = 0; second < 162; second++) {
            nowNanos += SECOND;
            scheduler.advance(nowNanos);
        }
        assertThat(released).containsAll(firsts);
    }

    @Test
    void aCacheThatRefusesCostsOnlyTheGating() {
        List<Fetch> request = request(0, outputs);
        outputs.forEach(output -> finishRead(false));
        assertThat(released).containsExactly(request.get(0));
        assertThat(scheduler.disks().get(0).streams()).isEqualTo(1);
    }

    @Test
    void keepsTheRestOfAnAbandonedReplyForAWhile() {
        List<Fetch> abandoned = request(0, outputs);
        finishReads();
        send(abandoned, 1);

        List<Fetch> again = request(0, outputs.subList(1, 3));
        assertThat(reading).isEmpty();
        assertThat(released).contains(again.get(0));

        send(again, 0);
        assertThat(dropped).hasSize(1);
        nowNanos += 11 * SECOND;
        scheduler.advance(nowNanos);
        assertThat(dropped).hasSize(3);
    }

    @Test
    void withoutACacheNoDiskIsPromisedToMoreRequestsThanItsKnee() {
        scheduler = schedulerWith(SchedulerSettings.local(TestHost.MEMORY, 2));
        List<Fetch> first = request(0, List.of(outputs.get(0), outputs.get(2)));
        List<Fetch> second = request(1, List.of(outputs.get(1), outputs.get(2)));
        List<Fetch> abandoned = request(2, outputs);
        List<Fetch> last = request(3, List.of(outputs.get(0), outputs.get(2)));
        assertThat(released).containsExactly(first.get(0), second.get(0));

        send(abandoned, 0);
        assertThat(released).hasSize(2);
        send(second, 2);
        assertThat(released).endsWith(last.get(0));
        assertThat(reading).isEmpty();
    }

    @Override
    public void release(Fetch fetch) {
        released.add(fetch);
    }

    @Override
    public void steer(Fetch fetch, Steering steering) {
        assertThat(requested).contains(fetch);
    }

    @Override
    public void rehash(Fetch fetch) {}

    @Override
    public void readAhead(Block range) {
        reading.add(range);
    }

    @Override
    public void drop(Block range) {
        dropped.add(range);
    }

    private HostScheduler schedulerWith(SchedulerSettings settings) {
        Topology topology = Topology.uniform(1, 2, 1, new Rate(1250 * MB), new Rate(1), 1);
        return new PredictiveScheduler(settings, topology, 0, this, Reports.NONE);
    }

    private List<Fetch> request(int reducer, List<Output> maps) {
        List<Fetch> fetches = new ArrayList<>();
        for (Output map : maps) {
            fetches.add(new Fetch(new Block(map, reducer, reducer + 1), 1) {
                @Override
                protected List<Fetch> followers() {
                    return fetches.subList(1, fetches.size());
                }
            });
        }
        requested.addAll(fetches);
        fetches.forEach(fetch -> scheduler.requested(fetch, nowNanos));
        scheduler.ready(fetches.get(0), nowNanos);
        scheduler.advance(nowNanos);
        return fetches;
    }

    private void finishRead(boolean complete) {
        nowNanos += SECOND / 2;
        scheduler.readAheadEnded(reading.remove(0), complete, nowNanos);
        scheduler.advance(nowNanos);
    }

    private int finishReads() {
        int reads = 0;
        for (; !reading.isEmpty(); reads++) {
            finishRead(true);
        }
        return reads;
    }

    /** The reducer takes this many blocks, and closes its connection. */
    private void send(List<Fetch> request, int blocks) {
        for (Fetch fetch : request.subList(0, blocks)) {
            scheduler.started(fetch, nowNanos);
            scheduler.progressed(fetch, fetch.block().sizeBytes(), nowNanos);
            scheduler.ended(fetch, true, nowNanos);
        }
        request.subList(blocks, request.size()).forEach(fetch -> scheduler.ended(fetch, false, nowNanos));
        scheduler.advance(nowNanos);
    }
}
