package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Conversation;
import io.foreflow.agent.frameworks.Request;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one connection to a block server. A reducer opens a stream with a call that lists its blocks, and then asks
 * for each by number. Only the second step reads the disk, so only it becomes a {@link Request}.
 *
 * <p>Blocks that are too large for memory are downloaded to files instead. Spark's client gives each download's reply
 * to its oldest open download without looking at the reply's name, so no download may overtake another, of whatever
 * stream: their tasks would silently get each other's blocks.
 *
 * <p>Bytes are changed in one case: see {@link ChunkRequest}.
 */
final class SparkConversation implements Conversation {
    /** Blocks that one connection may have open. Streams beyond it pass unlabelled. */
    private static final int OPEN_BLOCKS_MAX = 256 * 1024;

    private static final int OPEN_CALLS_MAX = 4096;

    /** Of requests that wait for lookups: about 50,000 of them. */
    private static final int DEFERRED_BYTES_MAX = 1 << 20;

    /** The {@link Request#stream} of every download. The server's own numbers are not negative. */
    private static final long DOWNLOADS = -1;

    /** What the host has. It is told only what the server has accepted, and so has authenticated. */
    interface Blocks {
        void registered(ExecutorId executor, List<String> directories, int subdirectories);

        /** Gives all of the call's blocks or none, at once or after looking for their files. */
        void resolve(Call.Open open, Consumer<List<Block>> then);

        boolean wasDeleted(MapOutput output);

        /** Whether the call names an output that was deleted lately. */
        boolean namesDeleted(Call.Open open);
    }

    /** What all of an adapter's conversations could not label. */
    static final class Misses {
        long blocks;
        long connections;
    }

    private record Asked(int chunk, Request request) {}

    private static final class OpenStream {
        final List<Block> blocks;
        final Deque<Asked> asked = new ArrayDeque<>(2);
        int nextChunk;
        /** Its requests now go under an id that the server does not know. */
        boolean voided;

        OpenStream(List<Block> blocks) {
            this.blocks = blocks;
        }
    }

    private final Blocks host;
    private final Consumer<String> coalescing;
    private final Misses misses;
    private final Listener listener;
    private final FrameReader client = new FrameReader(true, new FromClient());
    private final FrameReader server = new FrameReader(false, new FromServer());
    private final Long2ObjectMap<Call> calls = new Long2ObjectOpenHashMap<>(2);
    private final Long2ObjectMap<OpenStream> streams = new Long2ObjectOpenHashMap<>(2);

    /** The streams whose files are being looked for. */
    private final LongSet resolving = new LongOpenHashSet(2);

    /** A request of such a stream, and every request since, so that none overtakes another. */
    private final Deque<ByteBuf> deferred = new ArrayDeque<>(2);

    /** By stream, for those opened after their files had gone. They are renamed as a {@link ChunkRequest} is. */
    private final Long2IntOpenHashMap refusalsDue = new Long2IntOpenHashMap(0);

    private int deferredBytes;
    private int openBlocks;
    private @Nullable Request answering;
    private boolean opaque;
    private boolean closed;

    /** {@code coalescing} hears of applications whose tasks read several partitions each. */
    SparkConversation(Blocks host, Consumer<String> coalescing, Misses misses, Listener listener) {
        this.coalescing = coalescing;
        this.host = host;
        this.misses = misses;
        this.listener = listener;
    }

    @Override
    public void fromClient(ByteBuf bytes) {
        read(client, bytes);
    }

    @Override
    public void fromServer(ByteBuf bytes) {
        read(server, bytes);
    }

    @Override
    public void clientEnded() {
        if (!deferred.isEmpty()) {
            becomeOpaque();
        }
    }

    @Override
    public void close() {
        closed = true;
        becomeOpaque();
    }

    private static void read(FrameReader reader, ByteBuf bytes) {
        try {
            reader.read(bytes);
        } finally {
            bytes.release();
        }
    }

    private void becomeOpaque() {
        if (opaque) {
            return;
        }
        opaque = true;
        answering = null;
        calls.clear();
        streams.clear();
        if (!closed) {
            misses.connections++;
            listener.becameOpaque();
        }
        resolving.clear();
        refusalsDue.clear();
        askDeferred();
        client.giveUp();
        server.giveUp();
    }

    private void toServer(ByteBuf bytes) {
        if (!closed) {
            listener.toServer(bytes.retain());
        }
    }

    private void toClient(ByteBuf bytes) {
        if (!closed) {
            listener.toClient(bytes.retain());
        }
    }

    private void called(long id, @Nullable Call call) {
        if (call != null && calls.size() < OPEN_CALLS_MAX && openBlocks + blocksOf(call) <= OPEN_BLOCKS_MAX) {
            calls.put(id, call);
            openBlocks += blocksOf(call);
        } else {
            misses.blocks += blocksOf(call);
        }
    }

    private @Nullable Call takeCall(long id) {
        Call call = calls.remove(id);
        openBlocks -= blocksOf(call);
        return call;
    }

    private static int blocksOf(@Nullable Call call) {
        return call instanceof Call.Open open ? open.chunks().size() : 0;
    }

    private void accepted(@Nullable Call call, ByteBuf answer) {
        if (call instanceof Call.Register register) {
            host.registered(register.executor(), register.directories(), register.subdirectories());
        } else if (call instanceof Call.Open open) {
            if (open.spansPartitions()) {
                coalescing.accept(open.writer().application());
            }
            Messages.StreamHandle handle = Messages.streamHandle(answer);
            if (handle == null
                    || handle.chunks() != open.chunks().size()
                    || streams.containsKey(handle.stream())
                    || !resolving.add(handle.stream())) {
                misses.blocks += open.chunks().size();
                return;
            }
            openBlocks += handle.chunks();
            host.resolve(open, blocks -> resolved(open, handle, blocks));
        }
    }

    /** A stream is labelled whole or not at all: a chunk that overtook a held one would fail the fetch. */
    private void resolved(Call.Open open, Messages.StreamHandle handle, List<Block> blocks) {
        if (!resolving.remove(handle.stream())) {
            return;
        }
        if (blocks.isEmpty()) {
            openBlocks -= handle.chunks();
            if (host.namesDeleted(open) && refusalsDue.size() < OPEN_CALLS_MAX) {
                refusalsDue.put(handle.stream(), handle.chunks());
            } else {
                misses.blocks += handle.chunks();
            }
        } else {
            streams.put(handle.stream(), new OpenStream(blocks));
        }
        askDeferred();
    }

    private void askOrDefer(ByteBuf frame) {
        if (deferred.isEmpty() && !awaitsLookup(frame)) {
            ask(frame);
            return;
        }
        deferred.add(copyOf(frame));
        deferredBytes += frame.readableBytes();
        if (deferredBytes > DEFERRED_BYTES_MAX) {
            becomeOpaque();
        }
    }

    private void askDeferred() {
        while (!deferred.isEmpty() && !awaitsLookup(deferred.getFirst())) {
            ByteBuf frame = deferred.removeFirst();
            deferredBytes -= frame.readableBytes();
            ask(frame);
            frame.release();
        }
    }

    private boolean awaitsLookup(ByteBuf frame) {
        Messages.ChunkName name = resolving.isEmpty() ? null : nameOf(frame);
        return name != null && resolving.contains(name.stream());
    }

    /** Null for a download that is no block, such as a jar. */
    private static Messages.@Nullable ChunkName nameOf(ByteBuf frame) {
        return isDownload(frame)
                ? Messages.chunkName(Frame.from(frame, Frame.FIELDS))
                : new Messages.ChunkName(Frame.id(frame), Frame.chunk(frame));
    }

    /** So that a request that waits does not pin the large buffer that it was read into. */
    private static ByteBuf copyOf(ByteBuf frame) {
        return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame));
    }

    private void ask(ByteBuf frame) {
        Messages.ChunkName name = nameOf(frame);
        OpenStream stream = name == null ? null : streams.get(name.stream());
        if (name == null || stream == null) {
            if (!isDownload(frame) && refusalsDue.containsKey(Frame.id(frame))) {
                Frame.setId(frame, ~Frame.id(frame));
            }
            passUnlabelled(frame);
        } else if (name.chunk() != stream.nextChunk || name.chunk() == stream.blocks.size()) {
            // Spark's client never does this, and only the server can say what it means.
            deferred.addFirst(copyOf(frame));
            becomeOpaque();
        } else {
            List<Block> block = List.of(stream.blocks.get(stream.nextChunk++));
            Request request = isDownload(frame)
                    ? new Request(copyOf(frame), DOWNLOADS, block)
                    : new ChunkRequest(copyOf(frame), stream, block);
            stream.asked.add(new Asked(name.chunk(), request));
            listener.requested(request);
        }
    }

    private void passUnlabelled(ByteBuf frame) {
        if (isDownload(frame) && awaitsDownload()) {
            listener.releaseHeld();
        }
        toServer(frame);
    }

    private static boolean isDownload(ByteBuf frame) {
        return Frame.type(frame) == Frame.STREAM_REQUEST;
    }

    private boolean awaitsDownload() {
        return streams.values().stream()
                .flatMap(stream -> stream.asked.stream())
                .anyMatch(asked -> asked.request().stream() == DOWNLOADS);
    }

    private @Nullable Request takeAsked(long streamId, int chunk) {
        OpenStream stream = streams.get(streamId);
        if (stream == null) {
            return null;
        }
        for (Iterator<Asked> waiting = stream.asked.iterator(); waiting.hasNext(); ) {
            Asked asked = waiting.next();
            if (asked.chunk() == chunk) {
                waiting.remove();
                if (stream.asked.isEmpty() && stream.nextChunk == stream.blocks.size()) {
                    streams.remove(streamId);
                    openBlocks -= stream.blocks.size();
                }
                return asked.request();
            }
        }
        return null;
    }

    /** Whether this stream's requests went under another id. Counts one of them as answered. */
    private boolean takeRenamed(long streamId) {
        if (!refusalsDue.containsKey(streamId)) {
            OpenStream stream = streams.get(streamId);
            return stream != null && stream.voided;
        } else if (refusalsDue.addTo(streamId, -1) == 1) {
            refusalsDue.remove(streamId);
        }
        return true;
    }

    private void finishAnswer(boolean complete) {
        Request request = answering;
        answering = null;
        if (request != null) {
            listener.answered(request, complete);
        }
    }

    /**
     * A task may end with fetches unread, and its shuffle be deleted while those are held. A server that then finds no file
     * closes the connection, which other tasks share, and the dead task's retries close it again each time that theirs
     * come. So such a request is sent for a stream that does not exist. The server refuses just that, and Spark does not
     * retry a refusal.
     */
    private final class ChunkRequest extends Request {
        private final OpenStream open;

        ChunkRequest(ByteBuf frame, OpenStream open, List<Block> block) {
            super(frame, Frame.id(frame), block);
            this.open = open;
        }

        @Override
        public ByteBuf bytes() {
            // The refusal needs its id put back, which cannot be done once the connection is opaque.
            open.voided |= host.wasDeleted(blocks().get(0).output());
            if (open.voided && !opaque) {
                Frame.setId(super.bytes(), ~stream());
            }
            return super.bytes();
        }
    }

    private final class FromClient implements FrameReader.Sink {
        @Override
        public void head(ByteBuf frame, long bodyBytes) {
            int type = Frame.type(frame);
            if (type == Frame.CHUNK_REQUEST || isDownload(frame)) {
                askOrDefer(frame);
            } else {
                if (type == Frame.RPC_REQUEST) {
                    called(Frame.id(frame), Messages.call(Frame.from(frame, Frame.BODY)));
                }
                toServer(frame);
            }
        }

        @Override
        public void body(ByteBuf bytes, boolean last) {
            throw new IllegalStateException("a client's frames are read whole");
        }

        @Override
        public void unparsed(ByteBuf bytes) {
            becomeOpaque();
            toServer(bytes);
        }
    }

    private final class FromServer implements FrameReader.Sink {
        @Override
        public void head(ByteBuf head, long bodyBytes) {
            int type = Frame.type(head);
            switch (type) {
                case Frame.RPC_RESPONSE -> accepted(takeCall(Frame.id(head)), Frame.from(head, Frame.BODY));
                case Frame.RPC_FAILURE -> takeCall(Frame.id(head));
                case Frame.CHUNK_SUCCESS, Frame.CHUNK_FAILURE -> {
                    if (Frame.id(head) < 0 && takeRenamed(~Frame.id(head))) {
                        Frame.setId(head, ~Frame.id(head));
                    }
                    answering = takeAsked(Frame.id(head), Frame.chunk(head));
                }
                case Frame.STREAM_RESPONSE, Frame.STREAM_FAILURE -> {
                    Messages.ChunkName name = Messages.chunkName(Frame.from(head, Frame.FIELDS));
                    answering = name == null ? null : takeAsked(name.stream(), name.chunk());
                }
                default -> {}
            }
            boolean refused = type == Frame.CHUNK_FAILURE || type == Frame.STREAM_FAILURE;
            toClient(head);
            if (answering != null && !refused) {
                listener.blockStarted(answering, 0);
            }
            if (refused || bodyBytes == 0) {
                finishAnswer(!refused);
            }
        }

        @Override
        public void body(ByteBuf bytes, boolean last) {
            if (answering == null) {
                toClient(bytes);
                return;
            }
            listener.payload(bytes.retain());
            if (last) {
                finishAnswer(true);
            }
        }

        @Override
        public void unparsed(ByteBuf bytes) {
            becomeOpaque();
            toClient(bytes);
        }
    }
}
