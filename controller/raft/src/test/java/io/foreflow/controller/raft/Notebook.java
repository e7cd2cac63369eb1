package io.foreflow.controller.raft;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A state machine that remembers the number at the start of each entry. */
public final class Notebook implements StateMachine {
    private final List<Integer> numbers = new ArrayList<>();
    private volatile long ledTerm;
    private volatile boolean restored;

    public static byte[] entry(int number, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).putInt(number).array();
    }

    public synchronized List<Integer> numbers() {
        return List.copyOf(numbers);
    }

    /** Zero unless leading. */
    public long ledTerm() {
        return ledTerm;
    }

    public boolean wasRestored() {
        return restored;
    }

    @Override
    public synchronized void apply(byte[] entry) {
        numbers.add(ByteBuffer.wrap(entry).getInt());
    }

    @Override
    public Snapshot snapshot() {
        List<Integer> copy = numbers();
        return out -> {
            DataOutputStream data = new DataOutputStream(out);
            data.writeInt(copy.size());
            for (int number : copy) {
                data.writeInt(number);
            }
        };
    }

    @Override
    public synchronized void restore(InputStream in) throws IOException {
        DataInputStream data = new DataInputStream(in);
        numbers.clear();
        for (int left = data.readInt(); left > 0; left--) {
            numbers.add(data.readInt());
        }
        restored = true;
    }

    @Override
    public void startLeading(long term) {
        ledTerm = term;
    }

    @Override
    public void stopLeading() {
        ledTerm = 0;
    }
}
