package io.foreflow.controller.node;

import io.foreflow.controller.raft.StateMachine;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Writing or reading a snapshot makes garbage faster than anything else does, and nobody is in a hurry for it. This lets
 * {@code pause} hold that work up, after each piece.
 */
record PacedSnapshots(StateMachine machine, Runnable pause) implements StateMachine {
    /** About 10 MB of garbage. */
    private static final int PIECE_BYTES = 512 << 10;

    @Override
    public Snapshot snapshot() {
        Snapshot snapshot = machine.snapshot();
        return file -> {
            OutputStream paced = new FilterOutputStream(file) {
                @Override
                public void write(byte[] piece, int offset, int length) throws IOException {
                    pause.run();
                    out.write(piece, offset, length);
                }
            };
            OutputStream pieces = new BufferedOutputStream(paced, PIECE_BYTES);
            snapshot.writeTo(pieces);
            pieces.flush();
        };
    }

    @Override
    public void restore(InputStream file) throws IOException {
        InputStream paced = new FilterInputStream(file) {
            @Override
            public int read(byte[] piece, int offset, int length) throws IOException {
                pause.run();
                return in.read(piece, offset, length);
            }
        };
        machine.restore(new BufferedInputStream(paced, PIECE_BYTES));
    }

    @Override
    public void apply(byte[] entry) {
        machine.apply(entry);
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
