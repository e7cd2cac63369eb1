package io.foreflow.common.model;

/** Orders everything that leaders issue: by the leader's term, then by its own count. */
public record Epoch(long term, long sequence) implements Comparable<Epoch> {
    /** Older than anything issued. */
    public static final Epoch NONE = new Epoch(0, 0);

    @Override
    public int compareTo(Epoch other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(sequence, other.sequence);
    }

    public boolean isOlderThan(Epoch other) {
        return compareTo(other) < 0;
    }
}
