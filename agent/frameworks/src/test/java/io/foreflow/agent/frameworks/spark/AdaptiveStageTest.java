package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.spark.TaskRanges.Range;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;

/** Plays SQL stages as one host sees them: its own tasks' log lines, and the other hosts' requests. */
class AdaptiveStageTest implements Reducers.Sink {
    private static final int HOSTS = 6;
    private static final int SLOTS = 12;
    private static final int PARTITIONS = 400;

    private record Read(int shuffle, Range range) {}

    private record Output(long[] offsets) implements MapOutput {
        @Override
        public Shuffle shuffle() {
            return Shuffle.of("app", 0);
        }

        @Override
        public long attempt() {
            return 0;
        }

        @Override
        public int disk() {
            return 0;
        }

        @Override
        public int partitions() {
            return offsets.length - 1;
        }

        @Override
        public long offsetOf(int partition) {
            return offsets[partition];
        }
    }

    private final List<Read> predicted = new ArrayList<>();
    private final List<Read> ended = new ArrayList<>();
    private final List<Read> truth = new ArrayList<>();
    private final List<Integer> readAgain = new ArrayList<>();
    private final long[] totals = new long[PARTITIONS];
    private Reducers reducers = new Reducers(new Profiles(), this);
    private Random random = new Random(1);
    private long nowNanos;
    private int stage;

    @BeforeTry
    void forget() {
        List.of(predicted, ended, truth).forEach(List::clear);
        Arrays.fill(totals, 0);
        reducers = new Reducers(new Profiles(), this);
    }

    @Override
    public void lacksProfile() {
        throw new AssertionError("no room for a profile");
    }

    @Override
    public void readAgain(int shuffle, long nowNanos) {
        readAgain.add(shuffle);
    }

    @Override
    public void started(int shuffle, int firstPartition, int endPartition, long nowNanos) {
        predicted.add(new Read(shuffle, new Range(firstPartition, endPartition)));
    }

    @Override
    public void ended(int shuffle, int firstPartition, int endPartition, long nowNanos) {
        ended.add(new Read(shuffle, new Range(firstPartition, endPartition)));
    }

    @Property(seed = "4", tries = 30)
    void findsTheRangesOfBothSidesOfAJoinOfEvenPartitions(@ForAll long seed) {
        random = new Random(seed);
        write(0, 0.1, partition -> 100_000);
        write(1, 0.1, partition -> 20_000);
        play(coalesce(1 + random.nextInt(8)), true, 0, 1);
        assertThat(predicted).containsExactlyInAnyOrderElementsOf(truth);
        assertThat(ended).containsExactlyInAnyOrderElementsOf(truth);
    }

    @Example
    void followsUnevenPartitionsByThisHostsShareOfThem() {
        long[] sizes = random.longs(PARTITIONS, 50_000, 150_000).toArray();
        write(0, 0.01, partition -> sizes[partition]);
        play(coalesce(4), true, 0);
        assertThat(predicted).hasSameSizeAs(truth);
        assertThat(predicted.stream().filter(truth::contains).count()).isGreaterThan(truth.size() * 8L / 10);
    }

    @Example
    void knowsASortsSecondReadFromItsFirst() {
        long[] sizes = random.longs(PARTITIONS, 50_000, 150_000).toArray();
        write(0, 0.3, partition -> sizes[partition]);
        List<Range> ranges = coalesce(5);
        play(ranges, true, 0);
        List<Read> neverAskedFor = List.copyOf(truth);
        predicted.clear();
        truth.clear();
        play(ranges, false, 0);
        assertThat(readAgain).containsExactly(0);
        assertThat(predicted).hasSameSizeAs(truth);
        truth.removeAll(neverAskedFor);
        assertThat(predicted).containsAll(truth);
    }

    @Example
    void saysNothingJustAfterASplitPartitionAndThenFindsItsPlaceAgain() {
        playSplitJoin();
        assertThat(predicted)
                .isSubsetOf(truth)
                .containsAll(truth.stream()
                        .filter(read -> read.range.first() < 100 || read.range.first() > 170)
                        .toList());
    }

    /** On a busy host, seconds pass between a task's asking for the two sides. */
    @Example
    void saysNothingAfterAHotPartitionWhileTheStageMayYetTurnOutToBeAJoin() {
        write(0, 0.1, partition -> partition == 2 ? 3_000_000 : 100_000);
        TaskLine.StageId id = new TaskLine.StageId(1, 0);
        reducers.logged(new TaskLine.RunsSql(), nowNanos);
        reducers.logged(new TaskLine.Started(id, 1, 1), nowNanos);
        reducers.logged(new TaskLine.Started(id, 5, 5), nowNanos);
        reducers.logged(new TaskLine.NeedsShuffle(0, false), nowNanos);
        for (int partition : new int[] {0, 2, 3}) {
            nowNanos += 1_000_000_000;
            reducers.served("", 0, new Range(partition, partition + 1), true, nowNanos);
        }
        assertThat(predicted).containsExactly(new Read(0, new Range(1, 2)));

        // A task that has ended has asked for all that the stage reads.
        reducers.logged(new TaskLine.Ended(id, 1), nowNanos);
        reducers.logged(new TaskLine.Started(id, 6, 6), nowNanos);
        assertThat(predicted).contains(new Read(0, new Range(5, 6)), new Read(0, new Range(6, 7)));
    }

    /** Three tasks can fall into the wrong gaps by chance. */
    @Example
    void isSeldomWrongAfterASplitPartition() {
        long right = 0;
        long said = 0;
        long all = 0;
        for (int seed = 0; seed < 50; seed++) {
            forget();
            random = new Random(seed);
            playSplitJoin();
            right += predicted.stream().filter(truth::contains).count();
            said += predicted.size();
            all += truth.size();
        }
        assertThat(right).isGreaterThan(said * 98 / 100).isGreaterThan(all * 85 / 100);
    }

    private void playSplitJoin() {
        write(0, 0.1, partition -> partition == 100 ? 3_000_000 : 100_000);
        write(1, 0.1, partition -> 20_000);
        List<Range> tasks = new ArrayList<>();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            for (int piece = 0; piece < (partition == 100 ? 7 : 1); piece++) {
                tasks.add(new Range(partition, partition + 1));
            }
        }
        play(tasks, true, 0, 1);
    }

    /** Four maps on each host, whose blocks stray from their partition's size by up to this part. */
    private void write(int shuffle, double noise, IntToLongFunction blockBytes) {
        for (int map = 0; map < 4 * HOSTS; map++) {
            long[] offsets = new long[PARTITIONS + 1];
            for (int partition = 0; partition < PARTITIONS; partition++) {
                long size = (long) (blockBytes.applyAsLong(partition) * random.nextDouble(1 - noise, 1 + noise));
                offsets[partition + 1] = offsets[partition] + size;
                totals[partition] += size;
            }
            if (map % HOSTS == 0) {
                reducers.written(shuffle, new Output(offsets));
            }
        }
    }

    /** Cuts them as Spark does, with room for about this many to a task. */
    private List<Range> coalesce(int width) {
        double target = (width + 0.5) * Arrays.stream(totals).sum() / PARTITIONS;
        List<Range> ranges = new ArrayList<>();
        for (int first = 0, end; first < PARTITIONS; first = end) {
            long bytes = totals[first];
            for (end = first + 1; end < PARTITIONS && bytes + totals[end] <= target; end++) {
                bytes += totals[end];
            }
            ranges.add(new Range(first, end));
        }
        return ranges;
    }

    /** Tasks are launched in order, and each ends when a wave of later ones has started. */
    private void play(List<Range> tasks, boolean asksForOutputs, int... shuffles) {
        nowNanos += 10_000_000_000L;
        TaskLine.StageId id = new TaskLine.StageId(++stage, 0);
        reducers.logged(new TaskLine.RunsSql(), nowNanos);
        Deque<Integer> running = new ArrayDeque<>();
        for (int index = 0; index < tasks.size() + SLOTS; index++) {
            nowNanos += 1_000_000;
            if (!running.isEmpty() && running.getFirst() + SLOTS <= index) {
                reducers.logged(new TaskLine.Ended(id, running.removeFirst()), nowNanos);
            }
            if (index >= tasks.size()) {
                continue;
            }
            Range range = tasks.get(index);
            boolean ours = index == 0 || random.nextInt(HOSTS) == 0;
            if (ours) {
                running.add(index);
                reducers.logged(new TaskLine.Started(id, index, index), nowNanos);
            }
            for (int shuffle : shuffles) {
                if (ours) {
                    truth.add(new Read(shuffle, range));
                    reducers.logged(
                            index == 0 && asksForOutputs
                                    ? new TaskLine.NeedsShuffle(shuffle, false)
                                    : new TaskLine.Fetches(),
                            nowNanos);
                } else {
                    // Its first call often names only the end of one map's blocks.
                    reducers.served(
                            "",
                            shuffle,
                            new Range(random.nextInt(range.first(), range.end()), range.end()),
                            false,
                            nowNanos);
                    reducers.served("", shuffle, range, true, nowNanos);
                }
            }
        }
    }
}
