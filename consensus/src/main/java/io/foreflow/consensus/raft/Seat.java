package io.foreflow.consensus.raft;

import io.microraft.RaftEndpoint;

/** A replica's number, as MicroRaft wants it. */
record Seat(int number) implements RaftEndpoint {
    static int numberOf(RaftEndpoint endpoint) {
        return ((Seat) endpoint).number();
    }

    @Override
    public Object getId() {
        return number;
    }
}
