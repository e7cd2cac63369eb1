package io.foreflow.controller.raft.logic;

import io.microraft.RaftEndpoint;

/** A replica's number, as MicroRaft wants it. */
record ReplicaEndpoint(int number) implements RaftEndpoint {
    static int numberOf(RaftEndpoint endpoint) {
        return ((ReplicaEndpoint) endpoint).number();
    }

    @Override
    public Object getId() {
        return number;
    }
}
