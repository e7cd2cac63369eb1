package io.foreflow.protocol.transfers;

import java.util.ArrayList;
import java.util.List;

/** Sequence numbers as histories write them: pairs of a first number and one past the last. */
public final class SequenceRanges {
    private final List<long[]> pairs = new ArrayList<>();

    public static SequenceRanges of(Iterable<Long> sequences) {
        SequenceRanges runs = new SequenceRanges();
        sequences.forEach(runs::add);
        return runs;
    }

    public void add(long sequence) {
        if (!pairs.isEmpty() && pairs.get(pairs.size() - 1)[1] == sequence) {
            pairs.get(pairs.size() - 1)[1]++;
        } else {
            pairs.add(new long[] {sequence, sequence + 1});
        }
    }

    public List<List<Long>> pairs() {
        return pairs.stream().map(pair -> List.of(pair[0], pair[1])).toList();
    }
}
