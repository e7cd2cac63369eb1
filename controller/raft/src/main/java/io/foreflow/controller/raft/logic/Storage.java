package io.foreflow.controller.raft.logic;

import io.foreflow.controller.raft.StateMachine;
import io.foreflow.wire.replica.LogRecord;
import io.foreflow.wire.replica.Piece;
import io.foreflow.wire.replica.PieceRequest;
import io.foreflow.wire.replica.Position;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A replica's disk. Futures complete on any thread, and one that fails stops the replica. */
public interface Storage {
    /** Completes when the records, and all before them, would survive a power cut. */
    CompletableFuture<Void> write(List<LogRecord> records);

    /** Completes with the snapshot's size in bytes, when it would survive a power cut. */
    CompletableFuture<Long> saveSnapshot(Position position, StateMachine.Snapshot snapshot);

    /** What the state machine wrote. This alone may block. */
    InputStream openSnapshot(long index) throws IOException;

    /** Empty if that snapshot is gone. */
    CompletableFuture<Optional<Piece>> readPiece(PieceRequest request);

    /** Pieces come in order. The last makes a saved snapshot of them, or gives false if they do not add up to one. */
    CompletableFuture<Boolean> writePiece(Piece piece);

    /** Frees older snapshots, and the part of the log that the snapshot at this index covers. */
    CompletableFuture<Void> trim(long index);

    long storedBytes();
}
