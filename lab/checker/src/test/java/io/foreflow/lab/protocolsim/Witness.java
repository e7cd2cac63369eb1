package io.foreflow.lab.protocolsim;

import io.foreflow.controller.raft.StateMachine;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Keeps a digest of all that a replica has applied, snapshots included, so that replicas can be compared. */
final class Witness implements StateMachine {
    private final StateMachine machine;
    private final Promises promises;
    private int count;
    private long digest;

    Witness(StateMachine machine, Promises promises) {
        this.machine = machine;
        this.promises = promises;
    }

    @Override
    public void apply(byte[] entry) {
        digest = digest * 1_000_003 + Arrays.hashCode(entry);
        promises.applied(++count, digest);
        machine.apply(entry);
    }

    @Override
    public Snapshot snapshot() {
        int frozenCount = count;
        long frozenDigest = digest;
        Snapshot snapshot = machine.snapshot();
        return out -> {
            DataOutputStream data = new DataOutputStream(out);
            data.writeInt(frozenCount);
            data.writeLong(frozenDigest);
            snapshot.writeTo(out);
        };
    }

    @Override
    public void restore(InputStream in) throws IOException {
        DataInputStream data = new DataInputStream(in);
        count = data.readInt();
        digest = data.readLong();
        promises.restored(count, digest);
        machine.restore(in);
    }

    @Override
    public void startLeading(long term) {
        machine.startLeading(term);
    }

    @Override
    public void stopLeading() {
        machine.stopLeading();
    }
}
