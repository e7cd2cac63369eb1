package io.foreflow.agent.scheduler.readahead;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.ListedOutput;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A host for a {@link ReadAhead}, which fails if told to serve what it does not hold, or to hold more than it may. */
final class TestCache implements ReadAhead.Host {
    static final long SEEK_BYTES = 1000;
    static final long SECOND = 1_000_000_000;

    final Memory memory;
    final ReadAhead readAhead;
    final List<MapOutput> files = new ArrayList<>();
    final List<Block> reading = new ArrayList<>();
    final Set<Block> cached = new HashSet<>();
    final List<Fetch> held = new ArrayList<>();
    final List<Fetch> sending = new ArrayList<>();
    boolean contended;
    long readNanos = SECOND / 20;
    long nowNanos;
    int reads;
    int hits;
    int misses;

    TestCache(long memoryBytes, Function<TestCache, ReadAhead> design) {
        memory = new Memory(memoryBytes, () -> 0);
        readAhead = design.apply(this);
    }

    static TestCache waves(long memoryBytes) {
        return new TestCache(memoryBytes, host -> new WaveReadAhead(host.memory, SEEK_BYTES, host));
    }

    private static Stream<Block> blocksOf(Block range) {
        return IntStream.range(range.firstPartition(), range.endPartition())
                .mapToObj(partition -> new Block(range.output(), partition, partition + 1))
                .filter(block -> block.sizeBytes() > 0);
    }

    MapOutput write(int shuffle, int partitions, IntToLongFunction sizes) {
        MapOutput file = new ListedOutput(Shuffle.of("job", shuffle), 0, 0, partitions, sizes);
        files.add(file);
        readAhead.outputWritten(file);
        return file;
    }

    void remove(MapOutput file) {
        readAhead.outputRemoved(file);
        files.remove(file);
    }

    void launch(MapOutput file, int firstPartition, int endPartition) {
        for (int partition = firstPartition; partition < endPartition; partition++) {
            readAhead.reducerSeen(file.shuffle().key(), partition, partition + 1, nowNanos);
        }
        readAhead.advance(nowNanos);
    }

    Fetch request(MapOutput file, int firstPartition, int endPartition) {
        Fetch fetch = new Fetch(new Block(file, firstPartition, endPartition), 1);
        if (fetch.block().sizeBytes() > 0 && fetch.block().sizeBytes() < readAhead.blockBytesMax()) {
            held.add(fetch);
            readAhead.reducerSeen(file.shuffle().key(), firstPartition, endPartition, nowNanos);
            if (!readAhead.hold(fetch, nowNanos)) {
                serveFromDisk(fetch);
            }
            readAhead.advance(nowNanos);
        }
        return fetch;
    }

    void end(Fetch fetch, boolean complete) {
        assertThat(held.remove(fetch) || sending.remove(fetch)).isTrue();
        readAhead.fetchEnded(fetch, complete);
        readAhead.advance(nowNanos);
    }

    void endRead(boolean complete) {
        Block range = reading.remove(0);
        if (complete) {
            blocksOf(range).forEach(cached::add);
        }
        nowNanos += readNanos;
        readAhead.readEnded(range, complete, readNanos, nowNanos);
        readAhead.advance(nowNanos);
    }

    /** Ends reads and fetches until there are none. */
    void settle() {
        while (!reading.isEmpty() || !sending.isEmpty()) {
            if (sending.isEmpty()) {
                endRead(true);
            } else {
                end(sending.get(0), true);
            }
        }
    }

    void pass(long nanos) {
        nowNanos += nanos;
        readAhead.advance(nowNanos);
    }

    @Override
    public void serveFromDisk(Fetch fetch) {
        assertThat(held.remove(fetch)).isTrue();
        sending.add(fetch);
        misses++;
    }

    @Override
    public void serveFromCache(Fetch fetch) {
        assertThat(held.remove(fetch)).isTrue();
        assertThat(blocksOf(fetch.block()).allMatch(cached::remove)).isTrue();
        sending.add(fetch);
        hits++;
    }

    @Override
    public void read(Block range, long startNanos) {
        assertThat(reading).doesNotContain(range);
        reading.add(range);
        reads++;
        assertThat(Stream.concat(cached.stream(), reading.stream())
                        .mapToLong(Block::sizeBytes)
                        .sum())
                .isLessThanOrEqualTo(memory.capacityBytes());
    }

    @Override
    public void drop(Block range) {
        blocksOf(range).forEach(cached::remove);
    }

    @Override
    public List<MapOutput> outputsOf(long shuffle) {
        return files.stream().filter(file -> file.shuffle().key() == shuffle).toList();
    }

    @Override
    public int tierOf(long shuffle) {
        return 0;
    }

    @Override
    public boolean isContended(int disk) {
        return contended;
    }
}
