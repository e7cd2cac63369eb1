package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.PeerMessage;
import io.foreflow.wire.replica.Piece;
import io.foreflow.wire.replica.PieceRequest;
import io.foreflow.wire.replica.SnapshotOffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pulls the snapshot that a leader offers onto this replica's disk, a piece at a time. Owned by the loop. */
final class SnapshotFetch {
    /** The leader repeats its offer until the snapshot is installed. */
    record Offer(int leader, int term, SnapshotOffer snapshot) {
        long index() {
            return snapshot.getPosition().getIndex();
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetch.class);

    /** After a damaged snapshot, so that fetching it over and over does not occupy both disks. */
    private static final int PAUSE_TICKS = 10 * RaftTiming.TICKS_PER_TIMEOUT;

    private final ReplicaIncarnations incarnations;
    private final Storage storage;
    private final GuardedLoop loop;
    private final Consumer<Offer> onFetched;
    private @Nullable Offer offer;
    private long offset;
    private boolean writing;
    private int pausedTicks;

    SnapshotFetch(ReplicaIncarnations incarnations, Storage storage, GuardedLoop loop, Consumer<Offer> onFetched) {
        this.incarnations = incarnations;
        this.storage = storage;
        this.loop = loop;
        this.onFetched = onFetched;
    }

    void tick() {
        pausedTicks = Math.max(0, pausedTicks - 1);
    }

    /** Starts over for a new offer. For a repeated one it asks again, in case a message was lost. */
    void accept(Offer latest) {
        if (writing || pausedTicks > 0) {
            return;
        }
        if (offer == null || offer.term() != latest.term() || offer.index() != latest.index()) {
            offset = 0;
        }
        offer = latest;
        request(latest);
    }

    void onPiece(int from, Piece piece) {
        Offer current = offer;
        if (writing
                || current == null
                || from != current.leader()
                || piece.getIndex() != current.index()
                || piece.getOffset() != offset) {
            return;
        }
        writing = true;
        loop.when(storage.writePiece(piece), sound -> {
            writing = false;
            offset += piece.getData().size();
            if (!piece.getLast()) {
                request(current);
                return;
            }
            offer = null;
            if (sound) {
                onFetched.accept(current);
            } else {
                LOG.warn("snapshot-{} from replica {} fails its checksum; asking for a new one", current.index(), from);
                incarnations.send(from, PeerMessage.newBuilder().setDamagedSnapshot(current.index()));
                pausedTicks = PAUSE_TICKS;
            }
        });
    }

    private void request(Offer from) {
        incarnations.send(
                from.leader(),
                PeerMessage.newBuilder()
                        .setPieceRequest(
                                PieceRequest.newBuilder().setIndex(from.index()).setOffset(offset)));
    }
}
