package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.Position;

/** Raft's order of logs: by the last entry's term, then by its index. */
public final class Positions {
    /** The end of an empty log. */
    public static final Position START = Position.getDefaultInstance();

    private Positions() {}

    public static Position of(int term, long index) {
        return Position.newBuilder().setTerm(term).setIndex(index).build();
    }

    static boolean reaches(Position position, Position mark) {
        return position.getTerm() != mark.getTerm()
                ? position.getTerm() > mark.getTerm()
                : position.getIndex() >= mark.getIndex();
    }

    static Position later(Position one, Position other) {
        return reaches(one, other) ? one : other;
    }
}
