package io.foreflow.agent.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.agent.scheduler.cost.DiskCost;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The agent keeps a second's runs wanted of a disk of 50 MB/s, which serves its reads in order. */
class PausesTest implements Pauses.Watch {
    private static final long MB = 1_000_000;
    private static final long SECOND = 1_000_000_000;

    private record Event(long nanos, Runnable action) {}

    private final Queue<Event> events = new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
    private final DiskQueue order = new DiskQueue(new DiskCost(), MB, this);
    private long nowNanos;
    private long freeNanos;
    private long readBytes;
    private long ownBytes;
    private boolean isCounted = true;
    private boolean isAnotherDiskRead;
    private boolean areScans;

    private final class Run extends Transfer {
        boolean isBegun;
        boolean isEnded;

        @Override
        public long beginSlice(long bytes) {
            isBegun = true;
            read(5 * MB, 0, () -> {
                ownBytes += 5 * MB;
                isEnded = true;
                order.sliceEnded(this, 5 * MB, Outcome.FROM_DISK, nowNanos);
                order.add(new Run(), 2 * SECOND, nowNanos);
            });
            return 5 * MB;
        }

        /** As a long scan's, so that the queue tries whether the device has several disks. */
        @Override
        public long leftBytes() {
            return areScans ? 1000 * MB : 0;
        }

        @Override
        public boolean hasMore() {
            return !isBegun;
        }
    }

    @BeforeEach
    void fillTheQueue() {
        for (int run = 0; run < 10; run++) {
            order.add(new Run(), 0, nowNanos);
        }
        pass(5);
        ownBytes = readBytes = 0;
    }

    @Test
    void aDiskThatNobodyElseReadsKeepsItsRate() {
        pass(20);

        assertThat(ownBytes).isGreaterThanOrEqualTo(990 * MB);
    }

    @Test
    void aReaderOfOneShortPieceAfterAnotherGetsHalfOfTheDisk() {
        readForEver(128_000, 0);
        pass(20);

        assertThat(readBytes - ownBytes).isBetween(450 * MB, 550 * MB);
    }

    @Test
    void whatManyScansCouldTakeFromAnotherReaderIsNotMistakenForMoreDisks() {
        areScans = true;
        pass(5);
        ownBytes = readBytes = 0;

        aReaderOfOneShortPieceAfterAnotherGetsHalfOfTheDisk();
    }

    @Test
    void anotherReaderGetsAFifthOfADiskThatLinuxDoesNotCount() {
        isCounted = false;
        readForEver(128_000, 0);
        pass(20);

        assertThat(readBytes - ownBytes).isBetween(170 * MB, 230 * MB);
    }

    @Test
    void aDiskThatLinuxDoesNotCountKeepsItsRateIfNobodyElseReadsIt() {
        isCounted = false;
        aDiskThatNobodyElseReadsKeepsItsRate();
    }

    @Test
    @ExpectedToFail(value = "the agent cannot tell which disk is read", withExceptions = AssertionError.class)
    void aDiskThatLinuxDoesNotCountKeepsItsRateWhileAnotherDiskIsRead() {
        isAnotherDiskRead = true;
        aDiskThatLinuxDoesNotCountKeepsItsRateIfNobodyElseReadsIt();
    }

    @Test
    void anotherReaderThatOnlySeeksGetsATenthOfTheDisk() {
        readForEver(4000, SECOND / 100);
        pass(20);

        assertThat((readBytes - ownBytes) / 4000).isBetween(150L, 250L);
    }

    @Test
    void aSmallJobsTableWaitsForAFractionOfASecondWhereverTheTurnIs() {
        for (int second = 0; second < 8; second++) {

            pass(1);
            Run small = new Run();
            order.add(small, 0, nowNanos);
            long askedNanos = nowNanos;
            while (!small.isEnded) {
                step();
            }

            assertThat(nowNanos - askedNanos).isLessThan(SECOND / 2);
        }
    }

    @Test
    void whatSeemsCachedWaitsForNoPause() {
        readForEver(128_000, 0);
        while (order.reads() > 0) {
            step();
        }
        DiskQueue.Claim shuffles = order.newClaim(() -> {}, () -> 0);

        assertThat(order.ask(shuffles, 0, nowNanos)).isFalse();
        assertThat(order.ask(shuffles, DiskQueue.SEEMS_CACHED, nowNanos)).isTrue();
    }

    private void readForEver(long bytes, long seekNanos) {
        read(bytes, seekNanos, () -> readForEver(bytes, seekNanos));
    }

    private void read(long bytes, long seekNanos, Runnable ended) {
        freeNanos = Math.max(freeNanos, nowNanos) + seekNanos + bytes * SECOND / (50 * MB);
        events.add(new Event(freeNanos, () -> {
            readBytes += bytes;
            ended.run();
        }));
    }

    private void pass(int seconds) {
        long endNanos = nowNanos + seconds * SECOND;
        while (events.element().nanos <= endNanos) {
            step();
        }
    }

    private void step() {
        nowNanos = events.element().nanos;
        events.remove().action.run();
    }

    @Override
    public long readBytes() {
        return readBytes;
    }

    @Override
    public boolean isCounted() {
        return isCounted;
    }

    @Override
    public boolean isReading() {
        return isAnotherDiskRead || freeNanos > nowNanos;
    }

    @Override
    public void after(long nanos, LongConsumer look) {
        events.add(new Event(nowNanos + nanos, () -> look.accept(nowNanos)));
    }
}
