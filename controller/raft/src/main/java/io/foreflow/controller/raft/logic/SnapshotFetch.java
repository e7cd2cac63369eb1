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

    private final ReplicaLogic.Parts parts;
    private final Consumer<Offer> onFetched;
    private @Nullable Offer offer;
    private long offset;
    private boolean writing;
    private int pausedTicks;

    /** Since it last asked for a piece or got one. */
    private long quietTicks;

    SnapshotFetch(ReplicaLogic.Parts parts, Consumer<Offer> onFetched) {
        this.parts = parts;
        this.onFetched = onFetched;
    }

    void tick() {
        pausedTicks = Math.max(0, pausedTicks - 1);
        quietTicks++;
    }

    /**
     * Starts over for a new offer. For a repeated one it asks again, in case a message was lost, but not while a piece is
     * likely to be on its way: on a slow link, each copy would delay the next piece and so cause more.
     */
    void accept(Offer latest) {
        if (writing || pausedTicks > 0) {
            return;
        }
        if (offer == null || offer.term() != latest.term() || offer.index() != latest.index()) {
            offset = 0;
        } else if (quietTicks < RaftTiming.TICKS_PER_TIMEOUT) {
            return;
        }
        offer = latest;
        request(latest);
    }

    void onPiece(int from, Piece piece) {
        quietTicks = 0;
        Offer current = offer;
        if (writing
                || current == null
                || from != current.leader()
                || piece.getIndex() != current.index()
                || piece.getOffset() != offset) {
            return;
        }
        writing = true;
        parts.loop().when(parts.storage().writePiece(piece), sound -> {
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
                parts.incarnations().send(from, PeerMessage.newBuilder().setDamagedSnapshot(current.index()));
                pausedTicks = PAUSE_TICKS;
            }
        });
    }

    private void request(Offer from) {
        quietTicks = 0;
        PieceRequest.Builder next =
                PieceRequest.newBuilder().setIndex(from.index()).setOffset(offset);
        parts.incarnations().send(from.leader(), PeerMessage.newBuilder().setPieceRequest(next));
    }
}
