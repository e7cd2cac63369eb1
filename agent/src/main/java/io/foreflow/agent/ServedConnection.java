package io.foreflow.agent;

import io.foreflow.adapters.Conversation;
import io.foreflow.adapters.Request;
import io.foreflow.agent.ServedFetch.Stage;
import io.foreflow.core.model.Block;
import io.foreflow.core.model.Steering;
import io.foreflow.scheduler.HostScheduler;
import io.foreflow.tunnel.Duplex;
import io.foreflow.tunnel.Relay;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One connection to the shuffle server. It holds requests, in each stream's order, until the scheduler releases them,
 * and never holds anything else.
 *
 * <p>The server answers one request at a time, so a request is offered to the scheduler only once those before it have
 * less than a chunk left to send. Large fetches therefore take one disk slot between them, and small ones pipeline.
 */
final class ServedConnection extends Relay implements Conversation.Listener {
    /** Beyond this, the client is not read. */
    static final int REQUESTS_MAX = 20_000;

    /** How far back in the queue a more urgent stream is looked for. */
    private static final int OVERTAKING_REACH = 64;

    private final Dispatcher dispatcher;
    private final HostScheduler scheduler;
    private final int clientHost;
    private final Conversation conversation;
    private final ArrayDeque<Ticket> held = new ArrayDeque<>(2);
    private final ArrayDeque<Ticket> unanswered = new ArrayDeque<>(2);
    private final Pacer pacer = new Pacer();
    private final BackPressure backPressure;

    /** What the server has yet to send for the unanswered requests. */
    private long owedBytes;

    private @Nullable ServedFetch streaming;
    private OpaqueTurns.@Nullable Pass opaque;
    private boolean paused;
    private boolean mayReorder;

    ServedConnection(Duplex client, int clientHost, Duplex server, Dispatcher dispatcher) {
        super(client, server);
        this.dispatcher = dispatcher;
        this.scheduler = dispatcher.scheduler();
        this.clientHost = clientHost;
        this.backPressure = new BackPressure(dispatcher.nowNanos());
        this.conversation = dispatcher.converse(this);
    }

    @Override
    public void toServer(ByteBuf bytes) {
        server.write(bytes);
    }

    @Override
    public void requested(Request request) {
        List<ServedFetch> fetches = new ArrayList<>(request.blocks().size());
        for (Block block : request.blocks()) {
            fetches.add(new ServedFetch(block, clientHost, this));
        }
        fetches.get(0).followers = fetches.subList(1, fetches.size());
        held.add(new Ticket(request, fetches));
        mayReorder = true;
        if (streaming != null && streaming.steering.rateCapBytesPerSecond() > 0) {
            setCap(0);
        }
        dispatcher.counts().requested += fetches.size();
        for (ServedFetch fetch : fetches) {
            scheduler.requested(fetch, dispatcher.nowNanos());
        }
        dispatcher.wantsTurn(this);
    }

    @Override
    public void toClient(ByteBuf bytes) {
        if (opaque != null && dispatcher.isActive()) {
            opaque.read(bytes.readableBytes(), dispatcher.nowNanos());
        }
        client.write(bytes);
    }

    @Override
    public void blockStarted(Request request, int block) {
        endStreaming(true);
        Ticket ticket = find(request);
        if (ticket == null) {
            return;
        }
        ServedFetch fetch = ticket.fetches().get(block);
        streaming = fetch;
        run(fetch);
        client.rehash();
        applySteering();
    }

    @Override
    public void payload(ByteBuf bytes) {
        int size = bytes.readableBytes();
        client.writePayload(bytes);
        pacer.read(size, dispatcher.nowNanos());
        dispatcher.counts().servedBytes += size;
        if (streaming != null) {
            streaming.receivedBytes += size;
            owedBytes -= size;
            scheduler.progressed(streaming, size, dispatcher.nowNanos());
            dispatcher.wantsTurn(this);
        }
    }

    @Override
    public void answered(Request request, boolean complete) {
        Ticket ticket = find(request);
        if (ticket != null) {
            unanswered.remove(ticket);
            ticket.fetches().forEach(fetch -> end(fetch, complete));
        }
    }

    @Override
    public void becameOpaque() {
        opaque = dispatcher.opaqueTurns().join(() -> dispatcher.wantsTurn(this));
        passOnAndForget();
    }

    /** Offers the scheduler whatever the server could start on next. */
    void takeTurn() {
        if (mayReorder && owedBytes <= dispatcher.pipelineBytes()) {
            bringMostUrgentForward();
        }
        while (!held.isEmpty()) {
            ServedFetch next = held.getFirst().first();
            if (!dispatcher.isActive()) {
                send();
            } else if (next.stage == Stage.QUEUED && hasRoomForNext()) {
                next.stage = Stage.READY;
                scheduler.ready(next, dispatcher.nowNanos());
            } else {
                break;
            }
        }
        regulate();
    }

    void release(ServedFetch fetch) {
        if (fetch.stage == Stage.READY) {
            fetch.stage = Stage.RUNNING;
            if (!held.isEmpty() && held.getFirst().first() == fetch) {
                send();
            }
            dispatcher.wantsTurn(this);
        }
    }

    void steer(ServedFetch fetch, Steering steering) {
        fetch.steering = steering;
        if (fetch == streaming) {
            applySteering();
        }
    }

    /** Puts into effect what the scheduler last said of the running fetch, if the mode allows. */
    void applySteering() {
        if (streaming != null) {
            Steering steering = dispatcher.isActive() ? streaming.steering : Steering.DEFAULT;
            client.steer(steering, dispatcher.isLarge(streaming));
            // A cap would also slow whatever waits behind it on this connection, which may be more urgent.
            setCap(held.isEmpty() && unanswered.size() == 1 ? steering.rateCapBytesPerSecond() : 0);
        }
    }

    void rehash(ServedFetch fetch) {
        if (fetch == streaming && dispatcher.isActive()) {
            client.rehash();
        }
    }

    /** Voids the steering of running and waiting fetches alike. */
    void unsteer() {
        for (ArrayDeque<Ticket> tickets : List.of(unanswered, held)) {
            tickets.forEach(ticket -> ticket.fetches().forEach(fetch -> steer(fetch, Steering.DEFAULT)));
        }
    }

    void sampleBackPressure() {
        boolean heldBack = backPressure.sample(dispatcher.nowNanos());
        ServedFetch fetch = streaming;
        if (fetch != null && fetch.heldBack != heldBack) {
            fetch.heldBack = heldBack;
            scheduler.heldBack(fetch, heldBack, dispatcher.nowNanos());
        }
    }

    int heldRequests() {
        return held.size();
    }

    @Override
    protected void fromClient(ByteBuf bytes) {
        dispatcher.readClock();
        conversation.fromClient(bytes);
    }

    @Override
    protected void fromServer(ByteBuf bytes) {
        dispatcher.readClock();
        conversation.fromServer(bytes);
    }

    /** A reducer that closes has gone, so its slots are freed now. The server still gets every byte it sent. */
    @Override
    protected void clientEnding() {
        dispatcher.readClock();
        passOnAndForget();
    }

    @Override
    protected void serverEnding() {
        dispatcher.readClock();
        passOnAndForget();
    }

    @Override
    protected void closed() {
        dispatcher.readClock();
        conversation.close();
        passOnAndForget();
        if (opaque != null) {
            opaque.leave(dispatcher.nowNanos());
        }
        dispatcher.closed(this);
    }

    @Override
    protected boolean wantsFromClient() {
        return super.wantsFromClient() && held.size() + unanswered.size() < REQUESTS_MAX;
    }

    @Override
    protected boolean wantsFromServer() {
        long nowNanos = dispatcher.readClock();
        boolean room = super.wantsFromServer();
        backPressure.set(!room, nowNanos);
        long waitNanos = pacer.waitNanos(nowNanos);
        if (waitNanos > 0 && !paused) {
            paused = true;
            dispatcher.after(waitNanos, this::resume);
        }
        return (room || isFinishingPipelined()) && waitNanos == 0 && (opaque == null || opaque.mayRead());
    }

    private boolean hasRoomForNext() {
        return unanswered.isEmpty() || (owedBytes <= dispatcher.pipelineBytes() && client.isWritable());
    }

    /** These few bytes are read even if the client has stalled, which would otherwise keep a slot for each fetch. */
    private boolean isFinishingPipelined() {
        return unanswered.size() > 1 && owedBytes - unanswered.getLast().sizeBytes() <= dispatcher.pipelineBytes();
    }

    private void resume() {
        paused = false;
        regulate();
    }

    private void setCap(long bytesPerSecond) {
        pacer.setCap(bytesPerSecond, dispatcher.nowNanos());
        if (paused) {
            // The timer that is set was for the old cap, and may be too late.
            paused = false;
            dispatcher.wantsTurn(this);
        }
    }

    /** All the tasks of a Spark executor share a connection, so one job's large block can stand before another's. */
    private void bringMostUrgentForward() {
        mayReorder = false;
        Ticket best = held.peekFirst();
        if (held.size() < 2 || best == null || !dispatcher.isActive() || !dispatcher.isLarge(best.first())) {
            return;
        }
        Set<Long> streams = new HashSet<>();
        Iterator<Ticket> queue = held.iterator();
        for (int seen = 0; seen < OVERTAKING_REACH && queue.hasNext(); seen++) {
            Ticket ticket = queue.next();
            if (streams.add(ticket.request().stream())
                    && seen > 0
                    && scheduler.givesWay(best.first(), ticket.first())) {
                best.first().stage = Stage.QUEUED;
                best = ticket;
            }
        }
        held.remove(best);
        held.addFirst(best);
    }

    private void send() {
        mayReorder = true;
        Ticket ticket = held.removeFirst();
        unanswered.add(ticket);
        owedBytes += ticket.sizeBytes();
        server.write(ticket.request().bytes());
    }

    /** Accounts for a fetch that the server has begun unasked, as it does a request's later blocks. */
    private void run(ServedFetch fetch) {
        if (fetch.stage == Stage.QUEUED || fetch.stage == Stage.READY) {
            fetch.stage = Stage.RUNNING;
            scheduler.started(fetch, dispatcher.nowNanos());
        }
    }

    private void endStreaming(boolean complete) {
        if (streaming != null) {
            end(streaming, complete);
        }
    }

    private void end(ServedFetch fetch, boolean complete) {
        if (fetch.stage == Stage.ENDED) {
            return;
        }
        fetch.stage = Stage.ENDED;
        owedBytes -= fetch.sizeBytes - fetch.receivedBytes;
        if (fetch == streaming) {
            streaming = null;
            setCap(0);
        }
        dispatcher.counts().ended(complete);
        scheduler.ended(fetch, complete, dispatcher.nowNanos());
        dispatcher.wantsTurn(this);
    }

    private void passOnAndForget() {
        while (!held.isEmpty()) {
            send();
        }
        unanswered.forEach(ticket -> ticket.fetches().forEach(fetch -> end(fetch, false)));
        unanswered.clear();
    }

    /** Answers come in order, so it is nearly always the first. */
    private @Nullable Ticket find(Request request) {
        for (Ticket ticket : unanswered) {
            if (ticket.request() == request) {
                return ticket;
            }
        }
        return null;
    }
}
